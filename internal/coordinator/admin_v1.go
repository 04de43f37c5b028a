package coordinator

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// requireV2 refuses feature at cluster version 1.
func (a *admin) requireV2(feature string) error {
	if a.tracker.getClusterVersion() < clusterversion.V2 {
		return rpc.Errorf(rpc.CodeInvalid, "%s needs cluster version 2; run `regiondb upgrade finalize` first", feature)
	}
	return nil
}

// checkRestorableRange is checkRestorable that at V1 also requires equal limits, because a
// server of release 0.3.0 restores a range under no others.
func (a *admin) checkRestorableRange(snapshot metastore.Snapshot, table *pb.Table) error {
	if err := checkRestorable(snapshot, table); err != nil {
		return err
	}
	for _, family := range snapshot.Table.Schema.Families {
		if !proto.Equal(family, table.Schema.FindFamily([]byte(family.Name))) {
			return a.requireV2(fmt.Sprintf("a restore under other limits than those of family %q in snapshot %q", family.Name, snapshot.Name))
		}
	}
	return nil
}
