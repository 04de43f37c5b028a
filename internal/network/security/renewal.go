package security

import (
	"cmp"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
)

// RenewCertificates issues again each certificate of CreateCertificates that has
// expired or is in its RenewalWindow, and returns the directories that changed.
// Keys and names stay, so each change is the atomic replacement of one file.
func RenewCertificates(directory string) (renewedDirectories []string, err error) {
	authorityDirectory := filepath.Join(directory, "ca")
	if isAbsent(authorityDirectory) {
		return nil, nil
	}
	authority, err := loadAuthority(authorityDirectory)
	if err != nil {
		return nil, err
	}
	if needsRenewal(authority.Leaf) {
		authority.Leaf, err = renewCertificate(locateFiles(authorityDirectory).Authority, *authority.Leaf, authorityLifetime, authority)
		if err != nil {
			return nil, err
		}
		renewedDirectories = append(renewedDirectories, authorityDirectory)
	}
	clients, err := fs.Glob(os.DirFS(directory), "clients/[^.]*")
	for _, subdirectory := range append([]string{"node", "admin"}, clients...) {
		leafDirectory := filepath.Join(directory, subdirectory)
		if isAbsent(leafDirectory) {
			continue
		}
		isRenewed, leafErr := renewLeaf(locateFiles(leafDirectory), authority)
		if isRenewed {
			renewedDirectories = append(renewedDirectories, leafDirectory)
		}
		err = errors.Join(err, leafErr)
	}
	return renewedDirectories, err
}

func needsRenewal(certificate *x509.Certificate) bool {
	return time.Until(certificate.NotAfter) < RenewalWindow
}

// renewLeaf renews a certificate, and replaces its copy of the authority's if that
// needs renewal.
func renewLeaf(files Files, authority tls.Certificate) (isRenewed bool, err error) {
	for _, path := range []string{files.Authority, files.Certificate} {
		certificate, err := readCertificate(path)
		switch {
		case err != nil:
		case !needsRenewal(certificate):
			continue
		case certificate.CheckSignatureFrom(authority.Leaf) != nil:
			err = errors.New("another authority has issued it")
		case certificate.IsCA:
			err = renameio.WriteFile(path, encodeCertificate(authority.Leaf.Raw), 0o600)
		default:
			_, err = renewCertificate(path, *certificate, leafLifetime, authority)
		}
		if err != nil {
			return isRenewed, fmt.Errorf("renew %s: %w", path, err)
		}
		isRenewed = true
	}
	return isRenewed, nil
}

func readCertificate(path string) (*x509.Certificate, error) {
	content, err := os.ReadFile(path)
	block, _ := pem.Decode(content)
	if block == nil {
		return nil, cmp.Or(err, errors.New("no PEM certificate"))
	}
	return x509.ParseCertificate(block.Bytes)
}

func renewCertificate(path string, template x509.Certificate, lifetime time.Duration, authority tls.Certificate) (*x509.Certificate, error) {
	template.SerialNumber, template.NotBefore, template.NotAfter = nil, time.Now().Add(-clockSkewMargin), time.Now().Add(lifetime)
	encoded, err := x509.CreateCertificate(rand.Reader, &template, authority.Leaf, template.PublicKey, authority.PrivateKey)
	if err != nil {
		return nil, err
	}
	if err := renameio.WriteFile(path, encodeCertificate(encoded), 0o600); err != nil {
		return nil, err
	}
	return x509.ParseCertificate(encoded)
}
