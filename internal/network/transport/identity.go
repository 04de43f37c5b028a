package transport

import (
	"crypto/tls"
	"crypto/x509"
	"net"
)

// Role is the kind of a peer's credential.
type Role uint8

// The roles. The zero value has no rights.
const (
	RoleNone Role = iota
	RoleClient
	RoleAdmin
	RoleNode
	// RolePlaintext is any peer of a listener that runs without TLS.
	RolePlaintext
)

// String returns the role's name, which certificates carry as their organizational unit.
func (r Role) String() string {
	return [...]string{"none", "client", "admin", "node", "plaintext"}[r]
}

// Identity is the authenticated peer of a connection.
type Identity struct {
	Name string
	Role Role
	// PublicKey is the key of the certificate in DER, or empty without one.
	PublicKey string
}

// String leaves out the key.
func (i Identity) String() string { return "{" + i.Name + " " + i.Role.String() + "}" }

// GetIdentity returns the peer of conn, which must have transferred data.
func GetIdentity(conn net.Conn) Identity {
	if wrapper, ok := conn.(interface{ UnwrapConn() net.Conn }); ok {
		return GetIdentity(wrapper.UnwrapConn())
	}
	if encrypted, ok := conn.(interface{ ConnectionState() tls.ConnectionState }); ok {
		return GetTLSIdentity(new(encrypted.ConnectionState()))
	}
	return GetTLSIdentity(nil)
}

// GetTLSIdentity returns the verified peer of a TLS session. A nil state means plaintext.
func GetTLSIdentity(state *tls.ConnectionState) Identity {
	if state == nil {
		return Identity{Role: RolePlaintext}
	}
	if len(state.VerifiedChains) == 0 {
		return Identity{}
	}
	return GetCertificateIdentity(state.VerifiedChains[0][0])
}

// GetCertificateIdentity returns the subject of certificate, without verifying it.
func GetCertificateIdentity(certificate *x509.Certificate) Identity {
	identity := Identity{Name: certificate.Subject.CommonName, PublicKey: string(certificate.RawSubjectPublicKeyInfo)}
	for _, role := range []Role{RoleClient, RoleAdmin, RoleNode} {
		if units := certificate.Subject.OrganizationalUnit; len(units) == 1 && units[0] == role.String() {
			identity.Role = role
		}
	}
	return identity
}
