package filestore

import (
	"context"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/background"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
)

// roundTripTimeout is what the round trip to a silent peer counts as.
const roundTripTimeout = 100 * time.Millisecond

// maxRepairDuration leaves the grace period, and a margin for uneven shares, within two hours.
const maxRepairDuration = 100 * time.Minute

// computeMinRepairRate returns the bytes per second at which the peers of a lost server rebuild its copies within
// maxRepairDuration, if it stored as much as this one, which has files. Each peer sends its share, and may
// receive as much. See journal/repair-rate.md.
func computeMinRepairRate(files []*pb.StoredFile, servers []*pb.Server) float64 {
	var storedBytes uint64
	isCounted := make(map[fileID]bool, len(files))
	for _, file := range files {
		if id := getFileID(file); !isCounted[id] {
			storedBytes, isCounted[id] = storedBytes+file.SizeBytes, true
		}
	}
	liveCount := len(slices.DeleteFunc(slices.Clone(servers), func(server *pb.Server) bool { return !server.Live }))
	peerCount := min(max(liveCount, 1), (placement.ReplicaCount-1)*placement.CopysetCount)
	return 2 * float64(storedBytes) / float64(peerCount) / maxRepairDuration.Seconds()
}

// isThrottled reports whether the sender and the receiver charge a copy to their budgets.
// A new file is charged as its rows are written.
func isThrottled(purpose pb.FilePurpose) bool { return purpose >= pb.FilePurpose_FILE_PURPOSE_MOVE }

func (s *Store) acquireChunk(ctx context.Context, purpose pb.FilePurpose, byteCount int) error {
	class := background.ClassRepair
	switch purpose {
	case pb.FilePurpose_FILE_PURPOSE_MOVE:
		class = background.ClassMove
	case pb.FilePurpose_FILE_PURPOSE_LAST_COPY:
		class = background.ClassLastCopy
	}
	if err := s.config.Background.AcquireBytes(ctx, class, byteCount); err != nil {
		return rpc.Errorf(rpc.CodeOverloaded, "throttle copy: %w", err)
	}
	return nil
}

// NewProbe returns a probe of the peer that was last sent a chunk, on a connection without
// chunks. Without such a peer, it probes this server's own port.
func (s *Store) NewProbe() background.Probe {
	shortestDurations := map[uint64]time.Duration{}
	return func(ctx context.Context) (duration, calmDuration time.Duration) {
		peerID := s.lastTargetID.Load()
		if !s.isLive(peerID) || s.isAvoided(peerID) {
			peerID = s.config.ServerID
		}
		ctx, cancel := context.WithTimeout(ctx, roundTripTimeout)
		defer cancel()
		startTime, client := time.Now(), s.roundTripPool.GetClient(s.config.Membership.GetServer(peerID).GetPeerAddress())
		if _, err := checkCopies.remote.Call(ctx, client, &pb.CheckCopiesRequest{ServerId: peerID}); err != nil {
			return roundTripTimeout, 0
		}
		duration = time.Since(startTime)
		if shortest, isKnown := shortestDurations[peerID]; !isKnown || duration < shortest {
			shortestDurations[peerID] = duration
		}
		return duration, shortestDurations[peerID]
	}
}

// startingPollInterval separates the attempts to write to a server that is starting.
const startingPollInterval = 20 * time.Millisecond

// sendChunk writes to the local store or to a peer's. It waits for a peer that has registered
// and is opening its stores: a substitute would cost two copies of the file.
func (s *Store) sendChunk(ctx context.Context, request *pb.WriteChunkRequest) error {
	if request.ServerId != s.config.ServerID {
		s.lastTargetID.Store(request.ServerId)
	}
	ctx, cancel := context.WithTimeoutCause(ctx, writeTimeout, errTimeout)
	defer cancel()
	for {
		_, err := writeChunk.callWithTimeout(ctx, s, writeTimeout, request)
		if !rpc.IsStarting(err) {
			return err
		}
		clock.Sleep(ctx, startingPollInterval) // Once ctx has ended, the next call fails as one to a silent server does.
	}
}
