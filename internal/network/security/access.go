package security

import (
	"fmt"
	"net"
	"strings"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// Authorize returns an error with rpc.CodePermissionDenied unless identity has
// right on table. A nil table is the cluster as a whole, on which clients have
// no grants. RIGHT_NONE requires only a valid certificate.
func Authorize(identity transport.Identity, right pb.Right, table *pb.Table) error {
	if isRevoked(identity) {
		return rpc.Errorf(rpc.CodePermissionDenied, "this certificate of %q has been revoked", identity.Name)
	}
	switch identity.Role {
	case transport.RoleNode, transport.RoleAdmin, transport.RolePlaintext:
		return nil
	case transport.RoleClient:
		if table.GetGrants()[identity.Name] >= right {
			return nil
		}
		if table == nil {
			return rpc.Errorf(rpc.CodePermissionDenied, "client %q: this operation needs an admin certificate", identity.Name)
		}
		rightName := strings.ToLower(strings.TrimPrefix(right.String(), "RIGHT_"))
		return rpc.Errorf(rpc.CodePermissionDenied, "client %q lacks the %s right on table %q", identity.Name, rightName, table.Name)
	default:
		return rpc.Errorf(rpc.CodePermissionDenied, "this operation needs a client, admin or node certificate")
	}
}

// CheckListenAddresses fails unless a node may listen on addresses: with a
// node certificate, on loopback, or because insecure is set. It skips empty addresses.
func CheckListenAddresses(credentials *Credentials, insecure bool, addresses ...string) error {
	if credentials != nil {
		if role := credentials.GetIdentity().Role; role != transport.RoleNode {
			return fmt.Errorf("certificate %s has role %v, expected node", credentials.files.Certificate, role)
		}
		return nil
	}
	for _, address := range addresses {
		if insecure || address == "" {
			continue
		}
		host, _, err := net.SplitHostPort(address)
		if err != nil {
			return fmt.Errorf("listen address: %w", err)
		}
		if host != "localhost" && !net.ParseIP(host).IsLoopback() {
			return fmt.Errorf("listen address %q is not loopback: give a certificate directory, or --insecure to listen without TLS", address)
		}
	}
	return nil
}
