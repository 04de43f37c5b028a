package filestore

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
)

// inventory is what the replicas of the owned regions reported at one time. It is immutable.
type inventory struct {
	regionIDs map[uint64]bool
	servers   map[uint64]*serverInventory
	// hasMissingCopy is set if any server has an entry in isMissing.
	hasMissingCopy bool
}

type serverInventory struct {
	// processID is the process that answered. A later process may have another disk.
	processID   uint64
	hasAnswered bool
	isMissing   map[fileID]bool
	// storedBytes is the size of the owned files that list the server.
	storedBytes uint64
	// isUnavailable is set if the server cannot store new copies.
	isUnavailable bool
	// degradedSince is zero unless the server is unavailable or a slow peer.
	degradedSince time.Time
}

// collectInventory asks every live replica which of its copies it lacks.
func (r *Repairer) collectInventory(ctx context.Context, regions []Region, servers []*pb.Server) *inventory {
	previous := r.lastInventory.Load()
	result := &inventory{regionIDs: map[uint64]bool{}, servers: map[uint64]*serverInventory{}}
	expectedFiles, storedBytes := map[uint64][]*pb.FileKey{}, map[uint64]uint64{}
	holderIDs := map[fileID][]uint64{} // The parts of a split or of a snapshot share their files.
	for _, region := range regions {
		manifest := region.GetManifest()
		result.regionIDs[manifest.RegionId] = true
		for _, reference := range manifest.ListAllFiles() {
			file := reference.File
			knownIDs := holderIDs[getFileID(file)]
			if isSameSet(knownIDs, file.ReplicaServerIds) {
				continue
			}
			key := NewCopyKey(file)
			holderIDs[getFileID(file)] = joinServerIDs(knownIDs, file.ReplicaServerIds)
			for _, serverID := range holderIDs[getFileID(file)][len(knownIDs):] {
				expectedFiles[serverID] = append(expectedFiles[serverID], key)
				storedBytes[serverID] += file.SizeBytes
			}
		}
	}
	var calls sync.WaitGroup
	for _, server := range servers {
		reported := &serverInventory{processID: server.ProcessId, hasAnswered: server.Live, storedBytes: storedBytes[server.Id]}
		result.servers[server.Id] = reported
		earlier := previous.servers[server.Id]
		recordAvailability := func(isImpaired bool) {
			reported.isUnavailable = !reported.hasAnswered || isImpaired || server.IsProvisional() || r.store.isSuspected(server.Id)
			if !reported.isUnavailable && !r.store.isSlowPeer(server.Id) {
				return
			}
			reported.degradedSince = time.Now()
			if earlier != nil && !earlier.degradedSince.IsZero() {
				reported.degradedSince = earlier.degradedSince
			}
		}
		files := expectedFiles[server.Id]
		// Only an answer ends an unavailability. Otherwise each expiry of a suspicion would restart the grace period.
		wasUnavailable := earlier != nil && earlier.isUnavailable && earlier.processID == server.ProcessId
		if !server.Live || len(files) == 0 && !wasUnavailable {
			recordAvailability(false)
			continue
		}
		calls.Go(func() {
			response, err := checkCopies.callWithTimeout(ctx, r.store, readTimeout, &pb.CheckCopiesRequest{ServerId: server.Id, Files: files})
			reported.hasAnswered, reported.isMissing = err == nil, indexFiles(response.GetMissingFiles())
			if rpc.IsStarting(err) {
				syncutil.SendSignal(r.inventoryRequests)
			}
			recordAvailability(response.GetIsImpaired())
		})
	}
	calls.Wait()
	for _, reported := range result.servers {
		result.hasMissingCopy = result.hasMissingCopy || len(reported.isMissing) > 0
	}
	r.lastInventory.Store(result)
	return result
}

func (known *inventory) isUnavailable(serverID uint64) bool {
	server := known.servers[serverID]
	return server == nil || server.isUnavailable
}

func (known *inventory) isMissing(serverID uint64, file *pb.StoredFile) bool {
	if !known.hasMissingCopy {
		return false
	}
	server := known.servers[serverID]
	return server != nil && server.isMissing[getFileID(file)]
}

// countIntactCopies counts the machines with a copy on a live process that
// answered the inventory and did not report it missing.
func (r *Repairer) countIntactCopies(known *inventory, file *pb.StoredFile) int {
	var servers []*pb.Server
	for _, serverID := range file.ReplicaServerIds {
		if server := r.store.config.Membership.GetServer(serverID); server != nil {
			servers = append(servers, server)
		}
	}
	return placement.CountMachines(servers, func(server *pb.Server) bool {
		reported := known.servers[server.Id]
		return reported != nil && reported.hasAnswered && reported.processID == server.ProcessId && !known.isMissing(server.Id, file)
	})
}

// newCopyCounter returns countIntactCopies for consecutive files, most of which have the same holders.
func (r *Repairer) newCopyCounter(known *inventory) func(*pb.StoredFile) int {
	var holderIDs []uint64
	var copyCount int
	return func(file *pb.StoredFile) int {
		if slices.ContainsFunc(file.ReplicaServerIds, func(serverID uint64) bool { return known.isMissing(serverID, file) }) {
			return r.countIntactCopies(known, file)
		}
		if !slices.Equal(holderIDs, file.ReplicaServerIds) {
			holderIDs, copyCount = file.ReplicaServerIds, r.countIntactCopies(known, file)
		}
		return copyCount
	}
}

// CountUnderReplicatedFiles returns the number of files in manifest that are
// not known to be intact on three machines. It performs no I/O.
func (r *Repairer) CountUnderReplicatedFiles(manifest *pb.Manifest) (fileCount uint64) {
	known := r.lastInventory.Load()
	if !known.regionIDs[manifest.RegionId] {
		syncutil.SendSignal(r.inventoryRequests)
	}
	countCopies := r.newCopyCounter(known)
	for _, reference := range manifest.ListAllFiles() {
		if countCopies(reference.File) < placement.ReplicaCount {
			fileCount++
		}
	}
	return fileCount
}
