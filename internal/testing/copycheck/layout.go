package copycheck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const copyCount = 3

// layout holds the metastore's records at one revision, by id.
type layout struct {
	servers     map[uint64]*pb.Server
	tables      map[uint64]*pb.Table
	routes      map[uint64]*pb.Route
	manifests   map[uint64]*pb.Manifest
	activations map[uint64]*pb.Activation
	snapshots   map[uint64]*pb.Snapshot
	parts       map[uint64]*pb.SnapshotPart
	logs        map[uint64]*pb.LogState
}

func loadLayout(ctx context.Context, kv metastore.KV) (*layout, error) {
	entries, _, err := metastore.ListEntries(ctx, kv, "")
	if err != nil {
		return nil, err
	}
	l := &layout{}
	return l, errors.Join(
		decodeRecords(entries, "server/", &l.servers), decodeRecords(entries, "table/", &l.tables),
		decodeRecords(entries, "route/", &l.routes), decodeRecords(entries, "manifest/", &l.manifests),
		decodeRecords(entries, "snapshot/", &l.snapshots), decodeRecords(entries, "snapshot-part/", &l.parts),
		decodeRecords(entries, "log/", &l.logs), decodeRecords(entries, "activation/", &l.activations))
}

func decodeRecords[Record any](entries []*metastore.Entry, prefix string, records *map[uint64]*Record) (err error) {
	*records = map[uint64]*Record{}
	for _, entry := range entries {
		if suffix, hasPrefix := strings.CutPrefix(entry.Key, prefix); hasPrefix {
			id, parseErr := strconv.ParseUint(suffix, 16, 64)
			(*records)[id] = new(Record)
			err = errors.Join(err, parseErr, metastore.DecodeValue(entry, any((*records)[id]).(proto.Message)))
		}
	}
	return err
}

// defect is a file or a segment that lacks copies or racks.
type defect struct {
	subject, description string
	// incarnation and position are set for a closed segment.
	incarnation, position uint64
}

// listDefects covers the files and logs that a table or a snapshot needs.
func (l *layout) listDefects(disks map[uint64]*diskContents) (defects []defect) {
	rackCount := l.countRacks()
	checkCopies := func(found defect, serverIDs []uint64, hasCopy func(*diskContents) bool) {
		holderIDs := slices.DeleteFunc(slices.Clone(serverIDs), func(id uint64) bool { return !hasCopy(disks[id]) })
		found.description = l.describeDefect(holderIDs, rackCount)
		defects = append(defects, found)
	}
	checkFiles := func(user string, manifest *pb.Manifest) {
		for _, reference := range manifest.ListAllFiles() {
			file := reference.File
			checkCopies(defect{subject: fmt.Sprintf("file %d-%d of %s", file.Incarnation, file.Number, user)}, file.ReplicaServerIds,
				func(disk *diskContents) bool { return disk.hasFile(file) })
		}
	}
	neededLogs := map[uint64]*pb.LogState{}
	for id, manifest := range l.manifests {
		if table := l.tables[l.routes[id].GetTableId()]; table.GetState() == pb.Table_STATE_READY {
			checkFiles(fmt.Sprintf("region %d of table %s", id, table.Name), manifest)
			for _, log := range manifest.Logs {
				neededLogs[log.Incarnation] = l.logs[log.Incarnation]
			}
		}
	}
	// A manifest lacks the log of a successor until that has stored the route.
	for _, activation := range l.activations {
		for _, entry := range activation.Entries {
			if route := l.routes[entry.RegionId]; route.GetEpoch() < entry.Epoch && l.tables[route.GetTableId()].GetState() == pb.Table_STATE_READY {
				neededLogs[entry.Incarnation] = l.logs[entry.Incarnation]
			}
		}
	}
	for id, part := range l.parts {
		if snapshot := l.snapshots[part.SnapshotId]; snapshot.GetState() == pb.Snapshot_STATE_READY {
			checkFiles(fmt.Sprintf("part %d of snapshot %q of table %s", id, snapshot.Name, snapshot.Table.GetName()), part.Manifest)
		}
	}
	for incarnation, log := range neededLogs {
		for _, segment := range log.GetClosedSegments() {
			subject := fmt.Sprintf("the segment of log %d at position %d", incarnation, segment.StartPosition)
			checkCopies(defect{subject: subject, incarnation: incarnation, position: segment.StartPosition}, segment.ServerIds,
				func(disk *diskContents) bool { return disk.hasSegment(incarnation, segment) })
		}
		// The stored state does not say which open segment is active. A standby needs two racks.
		for _, segment := range log.GetOpenSegments() {
			var serverIDs []uint64
			for _, replica := range segment.Replicas {
				serverIDs = append(serverIDs, replica.ServerId)
			}
			subject := fmt.Sprintf("the open segment %v of log %d", serverIDs, incarnation)
			defects = append(defects, defect{subject: subject, description: l.describeDefect(serverIDs, min(rackCount, 2))})
		}
	}
	return slices.DeleteFunc(defects, func(found defect) bool { return found.description == "" })
}

// getRack counts a machine without a rack as a rack of its own.
func getRack(server *pb.Server) string { return cmp.Or(server.Rack, "machine "+server.MachineId) }

// countRacks returns the number of racks that the copies of one file must span.
func (l *layout) countRacks() int {
	racks := map[string]bool{}
	for _, server := range l.servers {
		if server.State != pb.Server_STATE_REMOVING {
			racks[getRack(server)] = true
		}
	}
	return min(len(racks), copyCount)
}

// describeDefect returns "" if holderIDs are on three machines in rackCount racks.
func (l *layout) describeDefect(holderIDs []uint64, rackCount int) string {
	var holders []string
	machineIDs, racks := map[string]bool{}, map[string]bool{}
	for _, id := range holderIDs {
		if server := l.servers[id]; server != nil {
			machineIDs[server.MachineId], racks[getRack(server)] = true, true
			holders = append(holders, server.Name+" in "+getRack(server))
		}
	}
	if len(machineIDs) >= copyCount && len(racks) >= rackCount {
		return ""
	}
	return fmt.Sprintf("is on %q, expected %d machines in %d racks", holders, copyCount, rackCount)
}
