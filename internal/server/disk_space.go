package server

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
)

const (
	// A memtable is about as large as its log records, and half full on average. So with a cap of
	// logMemoryPercent of the engine's memory, the log causes about as many flushes as the memory would.
	logMemoryPercent = 40
	// Three logs of smallLogBytes fit a disk's reserve. largeLogBytes bounds a replay without
	// standbys, and the journal that a server reads at its start.
	smallLogBytes, largeLogBytes = 256 << 20, 2 << 30
	// A processor replays logBytesPerProcessor of small rows in about 5 s, and a restart may take 30 s.
	logBytesPerProcessor = 128 << 20
	// Each region flushes once per cap. Flushes above logBytesPerRegion would save few commits, and prolong a replay.
	logBytesPerRegion = 1 << 20
	// A disk holds about three logs, in a journal of up to twice their size. On a small disk
	// each log is limited to 1/logCapacityDivisor of it, so that they fit its reserve.
	logCapacityDivisor = 64
	minLogBytes        = 1 << 20

	diskFailureCheckInterval = time.Second
)

// setLogLimits fills in the sizes of the log that config lacks.
func (config *Config) setLogLimits(processorCount int) {
	machineBytes := min(config.EngineBytes*logMemoryPercent/100, int64(processorCount)*logBytesPerProcessor)
	config.MaxLogBytes = cmp.Or(config.MaxLogBytes, uint64(min(max(machineBytes, smallLogBytes), largeLogBytes)))
	// An error leaves the defaults: a server with a failing disk must start.
	space, _ := config.FS.GetSpace(config.getJournalDirectory())
	if limitBytes := uint64(max(space.CapacityBytes/logCapacityDivisor, minLogBytes)); space.CapacityBytes > 0 && limitBytes < config.MaxLogBytes {
		config.MaxLogBytes = limitBytes
		config.LogSegmentBytes = cmp.Or(config.LogSegmentBytes, min(limitBytes, smallLogBytes)/32)
		config.JournalFileBytes = cmp.Or(config.JournalFileBytes, int64(min(limitBytes, smallLogBytes)/16))
	}
}

// getMaxMemtableBytes bounds a replay while the log's cap has no effect, because flushes wait for the coordinators.
// Small rows take 1.4 times their size in the log, so the log then has under twice the cap for processorCount.
func getMaxMemtableBytes(processorCount int) int64 {
	return min(max(int64(processorCount)*logBytesPerProcessor, smallLogBytes), largeLogBytes) * 5 / 2
}

// getMaxLogBytes returns the cap that is in force. It is small while full disks refuse writes,
// because the log then uses their reserves.
func (s *Server) getMaxLogBytes() uint64 {
	neededBytes := uint64(smallLogBytes)
	if !s.engine.IsOutOfSpace() {
		neededBytes = max(neededBytes, uint64(s.engine.GetRegionCount())*logBytesPerRegion)
	}
	return min(s.config.MaxLogBytes, neededBytes)
}

// checkSpace returns an error if full disks leave fewer than three machines for new files, or
// only one of several live racks.
func checkSpace(servers []*pb.Server) error {
	if shortage := describeSpaceShortage(servers); shortage != "" {
		return rpc.Errorf(rpc.CodeNoSpace, "%s; only deletions are accepted until space is freed or servers are added", shortage)
	}
	return nil
}

// checkLogSpace returns an error if the log needs a disk whose reserve is exhausted.
func (n *incarnation) checkLogSpace() error {
	if n.server.journalProbe.IsFull() && n.log.GetHealth().Impairment != "" {
		return rpc.Errorf(rpc.CodeNoSpace, "the disk of --journal-dir is full on %s, and too few other machines take its log; free space on those disks", n.server.config.Record.Name)
	}
	if !n.log.IsStalledByFullDisk() {
		return nil
	}
	if shortage := describeSpaceShortage(n.server.directory.ListServers()); shortage != "" {
		return rpc.Errorf(rpc.CodeNoSpace, "%s; the reserve is exhausted, so deletions fail too until space is freed or servers are added", shortage)
	}
	return nil
}

// describeSpaceShortage returns the cause of the error of checkSpace, or "".
func describeSpaceShortage(servers []*pb.Server) string {
	return cmp.Or(
		describeFullDisks(servers, "the disk of --journal-dir", (*pb.Server).GetHasFullJournal),
		describeFullDisks(servers, "the disk", func(server *pb.Server) bool { return server.DiskState == pb.DiskState_DISK_STATE_FULL }))
}

// describeFullDisks says why the servers for which isFull is false cannot store three copies, or returns "".
func describeFullDisks(servers []*pb.Server, diskName string, isFull func(*pb.Server) bool) string {
	var fullIDs []uint64
	var fullServer *pb.Server
	for _, server := range servers {
		if server.Live && isFull(server) {
			fullIDs, fullServer = append(fullIDs, server.Id), cmp.Or(fullServer, server)
		}
	}
	if fullServer == nil {
		return ""
	}
	best := placement.NewRing(servers).PlaceReplicas(placement.Request{IsExcluded: func(serverID uint64) bool { return slices.Contains(fullIDs, serverID) }})
	cause := fmt.Sprintf("fewer than %d machines have space", placement.ReplicaCount)
	if best.IsConfinedToOneRack {
		cause = "only one rack has space, whose loss would take every copy"
	} else if best.IsComplete() {
		return ""
	}
	return fmt.Sprintf("%s is full on %s, and %s", diskName, fullServer.Name, cause)
}

// getFreeBytes is no limit for a full disk, because new files then go to others.
func (s *Server) getFreeBytes() (freeBytes int64, isLimit bool) {
	space := s.files.GetSpace()
	return space.FreeBytes, space.CapacityBytes > 0 && s.files.GetDiskState() != pb.DiskState_DISK_STATE_FULL
}

// publishDiskState keeps the disk's state in the server's record, from which every node
// chooses replicas and every owner admits writes.
func (s *Server) publishDiskState(ctx context.Context) {
	for {
		changed := s.changed.WatchNext()
		state, record := s.files.GetDiskState(), s.GetCatalog().GetServer(s.serverID)
		hasFailedDisk, hasFullJournal := s.getDiskFailure() != "", s.journalProbe.IsFull()
		if record.GetProcessId() == s.processID && (record.GetDiskState() != state || record.GetHasFailedDisk() != hasFailedDisk || record.GetHasFullJournal() != hasFullJournal) {
			err := s.metastore.UpdateServer(ctx, s.serverID, func(stored *pb.Server) error {
				if stored.ProcessId != s.processID {
					return metastore.ErrSuperseded
				}
				stored.DiskState, stored.HasFailedDisk, stored.HasFullJournal = state, hasFailedDisk, hasFullJournal
				return nil
			})
			s.logger.Info("publishing the disk's state", "state", state, "has_failed_disk", hasFailedDisk, "has_full_journal", hasFullJournal, "free_bytes", s.files.GetSpace().FreeBytes, "error", err)
			clock.Sleep(ctx, retryInterval)
			if err != nil && ctx.Err() == nil {
				continue
			}
		}
		select {
		case <-changed:
		case <-s.files.WatchDiskState():
		case <-time.After(diskFailureCheckInterval):
		case <-ctx.Done():
			return
		}
	}
}
