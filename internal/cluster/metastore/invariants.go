package metastore

import (
	"slices"

	"github.com/kobalt-grid/regiondb/internal/base/invariants"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// assertChanges checks the state that changes have produced, and that they only advance it.
func (s *State) assertChanges(changes *Changes) {
	for _, change := range changes.Incarnations {
		invariants.Assert(change.New == nil || change.New.State >= change.Old.GetState(), "incarnation went from {%v} to {%v}", change.Old, change.New)
	}
	for _, change := range changes.Servers {
		invariants.Assert(change.New == nil || change.New.Incarnation >= change.Old.GetIncarnation(), "server went from {%v} to {%v}", change.Old, change.New)
	}
	for _, change := range changes.Regions {
		if change.New.Route != nil {
			assertRegion(change.Old, change.New)
		}
	}
	for _, change := range changes.Parts {
		assertReplicaLists(change.New.GetManifest())
	}
	if len(changes.Tables)+len(changes.Regions)+len(changes.Snapshots)+len(changes.Parts) > 0 {
		s.assertCoverage()
	}
}

func assertRegion(old, current Region) {
	route, logs := current.Route, current.Manifest.GetLogs()
	if old.Route != nil {
		invariants.Assert(route.Epoch > old.Route.Epoch || route.Epoch == old.Route.Epoch && route.Incarnation == old.Route.Incarnation,
			"route went from {%v} to {%v} without a higher epoch", old.Route, route)
		invariants.Assert(current.Manifest.FlushedSequence >= old.Manifest.FlushedSequence,
			"region %d: flushedSequence=%d, expected at least %d", route.RegionId, current.Manifest.FlushedSequence, old.Manifest.FlushedSequence)
	}
	invariants.Assert(len(logs) > 0 && logs[len(logs)-1].Incarnation == route.Incarnation && logs[len(logs)-1].Epoch == route.Epoch,
		"logs %v do not end with that of route {%v}", logs, route)
	for index := 1; index < len(logs); index++ {
		invariants.Assert(logs[index-1].Epoch < logs[index].Epoch, "region %d: logs %v are not in epoch order", route.RegionId, logs)
	}
	assertReplicaLists(current.Manifest)
}

func assertReplicaLists(manifest *pb.Manifest) {
	for _, reference := range manifest.ListAllFiles() {
		serverIDs := reference.File.GetReplicaServerIds()
		invariants.Assert(len(slices.Compact(slices.Sorted(slices.Values(serverIDs)))) == len(serverIDs), "file {%v} lists a server twice", reference.File)
	}
}

// assertCoverage requires each ready table and snapshot to cover every key exactly once.
func (s *State) assertCoverage() {
	tableRanges, snapshotRanges := map[uint64][]row.Range{}, map[uint64][]row.Range{}
	for _, region := range s.Regions {
		tableRanges[region.Route.TableId] = append(tableRanges[region.Route.TableId], row.Range{Start: region.Route.StartKey, End: region.Route.EndKey})
	}
	for _, part := range s.Parts {
		snapshotRanges[part.SnapshotId] = append(snapshotRanges[part.SnapshotId], part.GetKeys())
	}
	for id, table := range s.Tables {
		invariants.Assert(table.State != pb.Table_STATE_READY || row.IsPartition(tableRanges[id]), "regions of table %d cover %q", id, tableRanges[id])
	}
	for id, snapshot := range s.Snapshots {
		invariants.Assert(snapshot.State != pb.Snapshot_STATE_READY || !s.HasAllParts || row.IsPartition(snapshotRanges[id]), "parts of snapshot %d cover %q", id, snapshotRanges[id])
	}
}
