package security

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"

	"github.com/kobalt-grid/regiondb/internal/network/transport"
)

// NodeServerName is a DNS name of every node certificate and of no other.
// Dialing verifies it in place of the host name, so nodes can change addresses.
const NodeServerName = "regiondb-node"

// Files are the paths of the PEM files in a certificate directory.
type Files struct {
	Authority, Certificate, Key string
}

func locateFiles(directory string) Files {
	return Files{filepath.Join(directory, "ca.crt"), filepath.Join(directory, "tls.crt"), filepath.Join(directory, "tls.key")}
}

// Credentials are a certificate, its key and its authority. A nil *Credentials
// selects plaintext, and every method accepts it.
type Credentials struct {
	files       Files
	certificate tls.Certificate
	authorities *x509.CertPool
}

// Load reads and verifies a certificate directory. An empty directory name returns nil.
func Load(directory string) (*Credentials, error) {
	if directory == "" {
		return nil, nil
	}
	c := &Credentials{files: locateFiles(directory), authorities: x509.NewCertPool()}
	authority, err := os.ReadFile(c.files.Authority)
	if err != nil {
		return nil, fmt.Errorf("load certificate directory, which must contain ca.crt, tls.crt and tls.key: %w", err)
	}
	if !c.authorities.AppendCertsFromPEM(authority) {
		return nil, fmt.Errorf("load %s: no PEM certificate", c.files.Authority)
	}
	if c.certificate, err = tls.LoadX509KeyPair(c.files.Certificate, c.files.Key); err != nil {
		return nil, fmt.Errorf("load %s and its key: %w", c.files.Certificate, err)
	}
	options := x509.VerifyOptions{Roots: c.authorities, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	if _, err := c.certificate.Leaf.Verify(options); err != nil {
		return nil, fmt.Errorf("verify %s: %w", c.files.Certificate, err)
	}
	if c.GetIdentity().Role == transport.RoleNone {
		return nil, fmt.Errorf("load %s: organizational unit is %q, expected node, admin or client",
			c.files.Certificate, c.certificate.Leaf.Subject.OrganizationalUnit)
	}
	return c, nil
}

// GetIdentity returns the identity that peers see.
func (c *Credentials) GetIdentity() transport.Identity {
	if c == nil {
		return transport.GetTLSIdentity(nil)
	}
	return transport.GetCertificateIdentity(c.certificate.Leaf)
}

// GetFiles returns the paths that c was loaded from, for libraries that read them themselves.
func (c *Credentials) GetFiles() Files {
	if c == nil {
		return Files{}
	}
	return c.files
}

// NewPeerNetwork returns a network whose listeners accept only nodes.
func (c *Credentials) NewPeerNetwork(base transport.Network) transport.Network {
	if c == nil {
		return base
	}
	listenConfig := c.NewListenConfig()
	listenConfig.VerifyConnection = requireNode
	return transport.TLS{Base: base, DialConfig: c.NewDialConfig(), ListenConfig: listenConfig}
}

// NewClientNetwork returns a network whose listeners accept every certificate of the cluster.
func (c *Credentials) NewClientNetwork(base transport.Network) transport.Network {
	if c == nil {
		return base
	}
	return transport.TLS{Base: base, DialConfig: c.NewDialConfig(), ListenConfig: c.NewListenConfig()}
}

// NewDialConfig returns the configuration for calling a node, or nil.
func (c *Credentials) NewDialConfig() *tls.Config {
	config := c.newConfig(tls.NoClientCert)
	if config != nil {
		config.ServerName, config.VerifyConnection = NodeServerName, requireNode
	}
	return config
}

// NewListenConfig returns the configuration of a port that requires a certificate, or nil.
func (c *Credentials) NewListenConfig() *tls.Config {
	return c.newConfig(tls.RequireAndVerifyClientCert)
}

// NewHTTPConfig returns the configuration of the HTTP port, or nil. A caller
// without a certificate, such as a health check, has transport.RoleNone.
func (c *Credentials) NewHTTPConfig() *tls.Config {
	return c.newConfig(tls.VerifyClientCertIfGiven)
}

func (c *Credentials) newConfig(clientAuth tls.ClientAuthType) *tls.Config {
	if c == nil {
		return nil
	}
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{c.certificate},
		RootCAs:                     c.authorities,
		ClientCAs:                   c.authorities,
		ClientAuth:                  clientAuth,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

func requireNode(state tls.ConnectionState) error {
	if identity := transport.GetTLSIdentity(&state); identity.Role != transport.RoleNode {
		return fmt.Errorf("certificate %q has role %v, expected node", identity.Name, identity.Role)
	}
	return nil
}
