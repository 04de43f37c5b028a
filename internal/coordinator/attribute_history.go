package coordinator

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// The limits of pb.Table.AttributeChanges. A change without its values takes at most 23 bytes.
const maxAttributeChangeCount, maxAttributeHistoryBytes = 1000, 32 << 10

func getHistoryBytes(changes []*pb.AttributeChange) int {
	return proto.Size(&pb.Table{AttributeChanges: changes})
}

// recordAttributeChange precedes applyAlteration, which trims the history, in the same update. That must store the result too.
func (a *admin) recordAttributeChange(table *pb.Table, setAttributes map[string][]byte) ([]*metastore.Entry, error) {
	added := &pb.AttributeChange{Sequence: table.GetLastAttributeChange().GetSequence() + 1, SetAttributes: maps.Clone(setAttributes)}
	maps.DeleteFunc(added.SetAttributes, func(name string, value []byte) bool { return bytes.Equal(value, table.Attributes[name]) })
	if len(added.SetAttributes) == 0 || !keepsChanges(table) {
		return nil, nil
	}
	now, err := readClusterTime(a.timeKeeper)
	if err != nil {
		return nil, err
	}
	added.UnixMicroseconds = now.ClusterMicroseconds
	table.AttributeChanges = append(table.AttributeChanges, added)
	record := newAttributeRecord(table.Id, added)
	a.countAttributeRecord(record)
	return []*metastore.Entry{record}, nil
}

// recordPromotion sets pb.Table.UnprotectedCopyEndTime if alter promotes table.
func (a *admin) recordPromotion(table *pb.Table, alter *pb.AlterTable) error {
	if table.Follower == nil || alter.NewWriterToken == nil || *alter.NewWriterToken != 0 || !keepsChanges(table) {
		return nil
	}
	if len(table.Attributes[row.ProtectionAttribute]) > 0 {
		table.UnprotectedCopyEndTime = table.FindAttributeTime(row.ProtectionAttribute)
		return nil
	}
	now, err := readClusterTime(a.timeKeeper)
	table.UnprotectedCopyEndTime = now.ClusterMicroseconds
	return err
}

// trimAttributeChanges drops the oldest values, and then the oldest changes but the last, until the
// history is within its limits and table within maxTableBytes.
func trimAttributeChanges(table *pb.Table) {
	table.AttributeChanges = table.AttributeChanges[max(len(table.AttributeChanges)-maxAttributeChangeCount, 0):]
	excessBytes := max(getHistoryBytes(table.AttributeChanges)-maxAttributeHistoryBytes, proto.Size(table)-maxTableBytes)
	for _, change := range table.AttributeChanges {
		if excessBytes <= 0 {
			break
		}
		excessBytes -= proto.Size(&pb.AttributeChange{SetAttributes: change.SetAttributes})
		change.SetAttributes = nil
	}
	for ; excessBytes > 0 && len(table.AttributeChanges) > 1; table.AttributeChanges = table.AttributeChanges[1:] {
		excessBytes -= getHistoryBytes(table.AttributeChanges[:1])
	}
}

// replayAttributeChanges gives definition, a copy of base's, the attributes of its table at instant.
func (a *admin) replayAttributeChanges(ctx context.Context, base *pb.Snapshot, definition *pb.Table, instant int64) error {
	v3Revision, err := a.store.LoadV3Revision(ctx)
	if err := cmp.Or(err, a.tracker.mirror.Sync(ctx)); err != nil {
		return err
	}
	if base.Id <= v3Revision {
		return rpc.Errorf(rpc.CodeInvalid,
			"the attributes of table %q at that time are unknown, because snapshot %q precedes cluster version 3, and release 0.4.0 recorded no change of them; restore into an existing table with --all, or choose a time from a later snapshot on, which `regiondb snapshot list --bases` shows",
			base.Table.Name, base.Name)
	}
	changes, err := a.loadAttributeChanges(ctx, a.tracker.getCatalog().GetTable(definition.Id))
	if err != nil {
		return err
	}
	if incomplete := definition.ReplayAttributeChanges(&pb.Table{AttributeChanges: changes}, instant); incomplete != nil {
		return rpc.Errorf(rpc.CodeInvalid,
			"the attributes of table %q at that time are unknown, because their history is limited to %d MiB for all tables, and under release 0.6.0 to %d changes and %d bytes; restore into an existing table with --all, or choose a time from a snapshot after %s on, which `regiondb snapshot list --bases` shows",
			base.Table.Name, maxAttributeRecordBytes>>20, maxAttributeChangeCount, maxAttributeHistoryBytes, time.UnixMicro(incomplete.UnixMicroseconds).UTC().Format(time.RFC3339Nano))
	}
	return nil
}
