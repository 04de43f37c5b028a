package protection

import (
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// CheckWriter refuses a write to a follower without its current token or after a data loss, and
// a write with a token to any other table. table may be nil.
func CheckWriter(table *pb.Table, writerToken uint64) error {
	switch writerToken {
	case table.GetFollower().GetWriterToken():
		if table.GetFollower().GetMayHaveLostData() {
			return rpc.Errorf(rpc.CodeInvalid, "the copy %q may lack changes, because its cluster has accepted a data loss; drop it, and replicate again", table.Name)
		}
		return nil
	case 0:
		return rpc.Errorf(rpc.CodeInvalid, "table %q is a copy that only `regiondb replicate` writes; to switch to it, run: regiondb table promote %[1]s", table.Name)
	default:
		return rpc.Errorf(rpc.CodeInvalid, "table %q was promoted or dropped, or a later `regiondb replicate` writes it", table.GetName())
	}
}
