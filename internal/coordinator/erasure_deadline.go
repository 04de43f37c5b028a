package coordinator

import (
	"time"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const maxErasureDeadline = 10 * 366 * 24 * time.Hour

// checkErasureDeadline accepts zero, which selects the default.
func (a *admin) checkErasureDeadline(microseconds int64) error {
	switch defaultMicroseconds := pb.DefaultErasureDeadline.Microseconds(); {
	case microseconds == 0 || microseconds == defaultMicroseconds:
		return nil
	case microseconds < defaultMicroseconds || microseconds > maxErasureDeadline.Microseconds():
		return rpc.Errorf(rpc.CodeInvalid, "the erasure deadline is %d microseconds, expected 7 days to 10 years", microseconds)
	case a.tracker.getClusterVersion() < clusterversion.V4:
		return rpc.Errorf(rpc.CodeInvalid, "an erasure deadline above 7 days needs cluster version 4: run `regiondb upgrade finalize`")
	}
	return nil
}

// setErasureDeadline stores the default as zero, which is all that release 0.5.0 knows.
func setErasureDeadline(schema *pb.Schema, microseconds int64) {
	if microseconds == pb.DefaultErasureDeadline.Microseconds() {
		microseconds = 0
	}
	schema.ErasureDeadlineMicroseconds = microseconds
}
