package coordinator

import (
	"cmp"
	"context"
	"maps"
	"math"
	"path"
	"slices"
	"strconv"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// A table's record has only its last changes of attributes. So each change is also stored
// under a key of its own, until no restore base precedes it.
const (
	attributeRecordPrefix = "attribute-change/"
	// maxAttributeRecordBytes bounds the keys and values of all tables together.
	maxAttributeRecordBytes = 32 << 20
	// maxUntrimmedAttributeBytes of new records start a trim before recordTrimInterval has passed.
	maxUntrimmedAttributeBytes = maxAttributeRecordBytes / 4
)

func formatAttributePrefix(tableID uint64) string {
	return metastore.FormatKey(attributeRecordPrefix, tableID) + "/"
}

func newAttributeRecord(tableID uint64, change *pb.AttributeChange) *metastore.Entry {
	return metastore.NewPut(metastore.FormatKey(formatAttributePrefix(tableID), change.Sequence), change)
}

// loadAttributeChanges returns the consecutive changes of table up to its last. A leader of release 0.6.0 stores no
// record, so some may lack their values.
func (a *admin) loadAttributeChanges(ctx context.Context, table *pb.Table) (changes []*pb.AttributeChange, _ error) {
	entries, _, err := metastore.ListEntries(ctx, a.kv, formatAttributePrefix(table.GetId()))
	if err != nil {
		return nil, err
	}
	bySequence := map[uint64]*pb.AttributeChange{}
	for _, change := range table.GetAttributeChanges() {
		bySequence[change.Sequence] = change
	}
	for _, entry := range entries {
		change := &pb.AttributeChange{}
		if err := metastore.DecodeValue(entry, change); err != nil {
			return nil, err
		}
		bySequence[change.Sequence] = change
	}
	for sequence := table.GetLastAttributeChange().GetSequence(); bySequence[sequence] != nil; sequence-- {
		changes = append(changes, bySequence[sequence])
	}
	slices.Reverse(changes)
	return changes, nil
}

func (a *admin) countAttributeRecord(record *metastore.Entry) {
	if a.untrimmedAttributeBytes.Add(int64(len(record.Key)+len(record.Value))) >= maxUntrimmedAttributeBytes {
		syncutil.SendSignal(a.attributeTrimRequests)
	}
}

// runAttributeTrims returns when the term ends.
func (a *admin) runAttributeTrims() {
	for {
		select {
		case <-a.attributeTrimRequests:
		case <-time.After(recordTrimInterval):
		case <-a.termCtx.Done():
			return
		}
		a.untrimmedAttributeBytes.Store(0)
		a.trimAttributeRecords()
	}
}

func (a *admin) trimAttributeRecords() {
	entries, _, err := metastore.ListEntries(a.termCtx, a.kv, attributeRecordPrefix)
	if len(entries) == 0 || cmp.Or(err, a.tracker.mirror.Sync(a.termCtx)) != nil {
		return // The next pass deletes them.
	}
	var appliedSequences map[uint64]uint64
	a.tracker.viewCluster(func(c clusterView) { appliedSequences = c.findAppliedSequences() })
	if isExpired := selectExpiredAttributeRecords(entries, appliedSequences); len(isExpired) > 0 {
		a.deleteRecords(attributeRecordPrefix, func(entry *metastore.Entry, _ int) bool { return isExpired[entry.Key] })
	}
}

// findAppliedSequences returns, for each table with a change retention, the last change of attributes that all its bases have.
func (c clusterView) findAppliedSequences() map[uint64]uint64 {
	oldestBases := map[uint64]*pb.Snapshot{}
	for _, base := range c.Snapshots {
		if tableID := base.Table.GetId(); base.IsRestoreBase && base.State == pb.Snapshot_STATE_READY && base.Id < cmp.Or(oldestBases[tableID].GetId(), math.MaxUint64) {
			oldestBases[tableID] = base.Snapshot
		}
	}
	sequences := map[uint64]uint64{}
	for id, table := range c.Tables {
		if keepsChanges(table.Table) {
			sequences[id] = oldestBases[id].GetTable().GetLastAttributeChange().GetSequence()
		}
	}
	return sequences
}

// selectExpiredAttributeRecords returns the keys of the entries, which ascend, that no base needs. Beyond
// maxAttributeRecordBytes it adds the oldest ones of the tables that have most, so one table cannot displace the others.
func selectExpiredAttributeRecords(entries []*metastore.Entry, appliedSequences map[uint64]uint64) (isExpired map[string]bool) {
	// newerBytes is the size of a needed record and of the later ones of its table.
	isExpired, newerBytes, tableBytes := map[string]bool{}, map[string]int{}, map[uint64]int{}
	for _, entry := range slices.Backward(entries) {
		tableID, _ := strconv.ParseUint(path.Base(path.Dir(entry.Key)), 16, 64)
		sequence, _ := strconv.ParseUint(path.Base(entry.Key), 16, 64)
		if appliedSequence, hasRetention := appliedSequences[tableID]; !hasRetention || sequence <= appliedSequence {
			isExpired[entry.Key] = true
		} else {
			tableBytes[tableID] += len(entry.Key) + len(entry.Value)
			newerBytes[entry.Key] = tableBytes[tableID]
		}
	}
	sizes, remainingBytes, maxTableRecordBytes := slices.Sorted(maps.Values(tableBytes)), maxAttributeRecordBytes, 0
	for index, sizeBytes := range sizes {
		maxTableRecordBytes = min(sizeBytes, remainingBytes/(len(sizes)-index))
		remainingBytes -= maxTableRecordBytes
	}
	for key, sizeBytes := range newerBytes {
		if sizeBytes > maxTableRecordBytes {
			isExpired[key] = true
		}
	}
	return isExpired
}
