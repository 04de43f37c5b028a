package security

import (
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// AuthorizeAdmin checks an administrative request. table is the table that the
// request names, or nil. Cluster operations, snapshots and the creation of a table
// need an admin certificate, whatever table the request names.
func AuthorizeAdmin(identity transport.Identity, request *pb.AdminRequest, table *pb.Table) error {
	switch request.Operation.(type) {
	case *pb.AdminRequest_ListRegions:
		return Authorize(identity, pb.Right_RIGHT_READ, table)
	case *pb.AdminRequest_RecordRangeDeletion:
		return Authorize(identity, pb.Right_RIGHT_WRITE, table)
	case *pb.AdminRequest_AlterTable, *pb.AdminRequest_DropTable, *pb.AdminRequest_PurgeTable, *pb.AdminRequest_SetGrant,
		*pb.AdminRequest_MoveRegion, *pb.AdminRequest_SplitRegion, *pb.AdminRequest_MergeRegion,
		*pb.AdminRequest_MaintainRegions:
		return Authorize(identity, pb.Right_RIGHT_ADMIN, table)
	}
	return Authorize(identity, pb.Right_RIGHT_ADMIN, nil)
}
