// Package access decides who may do what. docs/deployment.md lists the rights.
//
// An identity without a role, or with a revoked certificate, has none.
package access

import (
	"strings"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/network/security"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// Authorize returns an error with rpc.CodePermissionDenied unless identity has
// right on table. A nil table is the cluster as a whole, on which clients have
// no grants. RIGHT_NONE requires only a valid certificate.
func Authorize(identity transport.Identity, right pb.Right, table *pb.Table) error {
	if security.IsRevoked(identity) {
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
		if table.Grants[identity.Name] < pb.Right_RIGHT_READ { // A request can name a table by its id.
			return rpc.Errorf(rpc.CodePermissionDenied, "client %q lacks the %s right on the table", identity.Name, rightName)
		}
		return rpc.Errorf(rpc.CodePermissionDenied, "client %q lacks the %s right on table %q", identity.Name, rightName, table.Name)
	default:
		return rpc.Errorf(rpc.CodePermissionDenied, "this operation needs a client, admin or node certificate")
	}
}

// AuthorizeAdmin checks an administrative request. table is the table that the
// request names, or nil. Cluster operations, snapshots and the creation of a table
// need an admin certificate, whatever table the request names.
func AuthorizeAdmin(identity transport.Identity, request *pb.AdminRequest, table *pb.Table) error {
	switch request.Operation.(type) {
	case *pb.AdminRequest_GetClusterTime:
		if request.Table == "" {
			return Authorize(identity, pb.Right_RIGHT_NONE, nil)
		}
		return Authorize(identity, pb.Right_RIGHT_READ, table)
	case *pb.AdminRequest_ListRegions, *pb.AdminRequest_GetSnapshotCursor:
		return Authorize(identity, pb.Right_RIGHT_READ, table)
	case *pb.AdminRequest_RecordRangeDeletion, *pb.AdminRequest_RecordImport:
		return Authorize(identity, pb.Right_RIGHT_WRITE, table)
	case *pb.AdminRequest_AlterTable, *pb.AdminRequest_DropTable, *pb.AdminRequest_PurgeTable, *pb.AdminRequest_SetGrant,
		*pb.AdminRequest_MoveRegion, *pb.AdminRequest_SplitRegion, *pb.AdminRequest_MergeRegion,
		*pb.AdminRequest_MaintainRegions, *pb.AdminRequest_ForgetConsumer:
		return Authorize(identity, pb.Right_RIGHT_ADMIN, table)
	}
	return Authorize(identity, pb.Right_RIGHT_ADMIN, nil)
}
