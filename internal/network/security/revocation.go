package security

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"github.com/kobalt-grid/regiondb/internal/network/transport"
)

// revokedKeys is the set of transport.Identity.PublicKey values that IsRevoked reports.
// A key, unlike a serial number, also covers a certificate's renewals. The set only
// grows, so a file that is being replaced restores no rights.
var revokedKeys sync.Map

// hasRevokedKeys saves each request the hash of its key while revokedKeys is empty.
var hasRevokedKeys atomic.Bool

// RevokeCertificate adds every admin and client certificate in certificatePath to the
// revocation file of the node certificate in directory, and returns that file's path.
func RevokeCertificate(directory, certificatePath string) (string, error) {
	certificates, err := readCertificates(certificatePath)
	if err != nil {
		return "", err
	} else if len(certificates) == 0 {
		return "", fmt.Errorf("load %s: no PEM certificate", certificatePath)
	}
	var added []byte
	for _, certificate := range certificates {
		if transport.GetCertificateIdentity(certificate).Role == transport.RoleNone {
			continue // It is an authority of another certificate's chain.
		} else if err := checkRevocable(certificate); err != nil {
			return "", err
		}
		added = appendUniqueCertificate(added, certificate)
	}
	if len(added) == 0 {
		return "", checkRevocable(certificates[0])
	}
	return locateFiles(filepath.Join(directory, "node")).Revoked, mergeRevocations(directory, added)
}

func appendUniqueCertificate(content []byte, certificate *x509.Certificate) []byte {
	if encoded := encodeCertificate(certificate.Raw); !bytes.Contains(content, encoded) {
		return append(content, encoded...)
	}
	return content
}

// mergeRevocations writes added, and the revocations of both the authority's and the node's
// directory, to each of the two that exists. The first outlasts a reissue of the second.
func mergeRevocations(directory string, added []byte) error {
	lock, err := os.Open(directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", directory, err)
	}
	paths := []string{locateFiles(filepath.Join(directory, "ca")).Revoked, locateFiles(filepath.Join(directory, "node")).Revoked}
	if isAbsent(filepath.Dir(paths[0])) { // An own authority has no directory here.
		paths = paths[1:]
	}
	merged := added
	for _, path := range paths {
		certificates, err := readRevocations(path)
		if err != nil {
			return err
		}
		for _, certificate := range certificates {
			merged = appendUniqueCertificate(merged, certificate)
		}
	}
	for _, path := range paths {
		if len(merged) > 0 && err == nil {
			err = renameio.WriteFile(path, merged, 0o644)
		}
	}
	return err
}

// checkRevocable excludes nodes and authorities, because etcd would still accept them.
func checkRevocable(certificate *x509.Certificate) error {
	identity := transport.GetCertificateIdentity(certificate)
	if identity.Role != transport.RoleAdmin && identity.Role != transport.RoleClient {
		return fmt.Errorf("certificate %q is no admin or client certificate: only a new authority withdraws it", identity.Name)
	}
	return nil
}

// loadRevokedKeys adds the certificates in path, if it exists, to revokedKeys.
func loadRevokedKeys(path string) error {
	certificates, err := readRevocations(path)
	for _, certificate := range certificates {
		revokedKeys.Store(transport.GetCertificateIdentity(certificate).PublicKey, true)
		hasRevokedKeys.Store(true)
	}
	return err
}

// readRevocations returns the certificates in path, if it exists; with an error, those that precede it.
func readRevocations(path string) ([]*x509.Certificate, error) {
	certificates, err := readCertificates(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for index, certificate := range certificates {
		if err := checkRevocable(certificate); err != nil {
			return certificates[:index], fmt.Errorf("load %s: %w", path, err)
		}
	}
	return certificates, err
}

var (
	pemBlockPattern = regexp.MustCompile(`(?s)-----BEGIN.*?-----END`)
	// base64DERPattern matches the start of an ASN.1 sequence of 256 bytes or more, such as a certificate.
	base64DERPattern = regexp.MustCompile(`MII[A-Za-z0-9+/]{40}`)
	// base64PEMPattern matches the base64 encoding of "-----BEGIN " at each offset modulo 3.
	base64PEMPattern = regexp.MustCompile(`LS0tLS1CRUdJTi|0tLS0tQkVHSU4g|tLS0tLUJFR0lOI`)
)

// readCertificates returns the certificates in path; with an error, those that precede it. It skips keys.
func readCertificates(path string) (certificates []*x509.Certificate, _ error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	// Concatenated files can have a byte order mark, or no line end, before a block.
	const blockStart = "-----BEGIN"
	content = bytes.ReplaceAll(bytes.ReplaceAll(content, []byte("\ufeff"), nil), []byte(blockStart), []byte("\n"+blockStart))
	blockCount := 0
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if blockCount++; strings.HasSuffix(block.Type, "PRIVATE KEY") || block.Type == "EC PARAMETERS" {
			continue
		}
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return certificates, fmt.Errorf("load %s: %w", path, err)
		}
		certificates = append(certificates, certificate)
	}
	// pem.Decode skips a damaged block, and a certificate in UTF-16 or DER, which has a zero byte.
	markerCount := max(bytes.Count(content, []byte(blockStart)), bytes.Count(content, []byte("-----END")))
	outsideBlocks := pemBlockPattern.ReplaceAll(content, nil)
	hasUnmarkedBlock := base64DERPattern.Match(outsideBlocks) || base64PEMPattern.Match(bytes.Join(bytes.Fields(outsideBlocks), nil))
	if len(content) > 0 && len(certificates) == 0 || blockCount < markerCount || hasUnmarkedBlock || bytes.IndexByte(content, 0) >= 0 {
		return certificates, fmt.Errorf("load %s: expected only intact PEM certificates in UTF-8", path)
	}
	return certificates, nil
}

// IsRevoked reports whether the process has loaded a revocation of the identity's key.
func IsRevoked(identity transport.Identity) bool {
	if !hasRevokedKeys.Load() {
		return false
	}
	_, isFound := revokedKeys.Load(identity.PublicKey)
	return isFound
}
