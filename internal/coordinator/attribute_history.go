package coordinator

import (
	"bytes"
	"context"
	"maps"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// The limits of pb.Table.AttributeChanges. A change without its values takes at most 23 bytes.
const maxAttributeChangeCount, maxAttributeHistoryBytes = 1000, 32 << 10

func getHistoryBytes(changes []*pb.AttributeChange) int {
	return proto.Size(&pb.Table{AttributeChanges: changes})
}

// recordAttributeChange precedes the application of setAttributes to table, in the same update.
func (a *admin) recordAttributeChange(table *pb.Table, setAttributes map[string][]byte) error {
	added := &pb.AttributeChange{Sequence: getAttributeSequence(table) + 1, SetAttributes: maps.Clone(setAttributes)}
	maps.DeleteFunc(added.SetAttributes, func(name string, value []byte) bool { return bytes.Equal(value, table.Attributes[name]) })
	if len(added.SetAttributes) == 0 || !keepsChanges(table) {
		return nil
	}
	now, err := readClusterTime(a.timeKeeper)
	if err != nil {
		return err
	}
	added.UnixMicroseconds = now.ClusterMicroseconds
	table.AttributeChanges = append(table.AttributeChanges, added)
	table.AttributeChanges = table.AttributeChanges[max(len(table.AttributeChanges)-maxAttributeChangeCount, 0):]
	excessBytes := getHistoryBytes(table.AttributeChanges) - maxAttributeHistoryBytes
	for _, change := range table.AttributeChanges {
		if excessBytes <= 0 {
			break
		}
		excessBytes -= proto.Size(&pb.AttributeChange{SetAttributes: change.SetAttributes})
		change.SetAttributes = nil
	}
	return nil
}

func getAttributeSequence(table *pb.Table) uint64 {
	if count := len(table.AttributeChanges); count > 0 {
		return table.AttributeChanges[count-1].Sequence
	}
	return 0
}

// replayAttributeChanges gives definition, a copy of a snapshot's, the attributes of its table at instant.
func (a *admin) replayAttributeChanges(ctx context.Context, definition *pb.Table, instant int64) error {
	if err := a.tracker.mirror.Sync(ctx); err != nil {
		return err
	}
	table, appliedSequence := a.tracker.getCatalog().GetTable(definition.Id), getAttributeSequence(definition)
	for index, change := range table.GetAttributeChanges() {
		followsGap := index == 0 && change.Sequence > appliedSequence+1
		if !followsGap && (change.Sequence <= appliedSequence || change.UnixMicroseconds > instant) {
			continue
		}
		if followsGap || len(change.SetAttributes) == 0 {
			return rpc.Errorf(rpc.CodeInvalid,
				"the attributes of table %q at that time are unknown, because their history is limited to %d changes and %d bytes; restore into an existing table with --all, or choose a time from a snapshot after %s on, which `regiondb snapshot list --bases` shows",
				table.Name, maxAttributeChangeCount, maxAttributeHistoryBytes, time.UnixMicro(change.UnixMicroseconds).UTC().Format(time.RFC3339Nano))
		}
		for name, value := range change.SetAttributes {
			definition.Attributes = setEntry(definition.Attributes, name, value, len(value) > 0)
		}
	}
	return nil
}
