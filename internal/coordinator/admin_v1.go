package coordinator

import (
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
)

// requireV2 refuses feature at cluster version 1.
func (a *admin) requireV2(feature string) error {
	if a.tracker.getClusterVersion() < clusterversion.V2 {
		return rpc.Errorf(rpc.CodeInvalid, "%s needs cluster version 2; run `regiondb upgrade finalize` first", feature)
	}
	return nil
}
