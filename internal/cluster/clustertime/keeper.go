package clustertime

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// MaxStep is the largest step of cluster time that needs no confirmation.
const MaxStep = 15 * time.Minute

const (
	checkpointKey      = metastore.TimeCheckpointKey
	checkpointInterval = pb.TimeCheckpointInterval
	pollInterval       = 500 * time.Millisecond
	// startInterval replaces pollInterval until the keeper has a time.
	startInterval = 50 * time.Millisecond
	callTimeout   = time.Second
	// Wall clocks that differ by more than agreementTolerance disagree. A start
	// then waits up to tieBreakTimeout for the absent coordinators.
	agreementTolerance = 2 * callTimeout
	tieBreakTimeout    = 3 * time.Second
)

var readClockProcedure = rpc.Procedure[*pb.Empty, *pb.ClockReading]{Method: rpc.MethodReadClock}

// KeeperConfig configures a Keeper.
type KeeperConfig struct {
	// Slot is this coordinator's index in CoordinatorDirectory.
	Slot                 int
	CoordinatorDirectory *metastore.CoordinatorDirectory
	Wall                 clock.Clock
	Metastore            metastore.KV
	Pool                 *rpc.Pool
	Logger               *slog.Logger
}

// Keeper maintains cluster time on one coordinator.
type Keeper struct {
	config KeeperConfig
	// current is nil until the keeper has a time. Only Run stores it.
	current  atomic.Pointer[estimate]
	lastPoll atomic.Pointer[pollResult]
	// checkpointTime is that of the last checkpoint that Run read.
	checkpointTime int64
	// ownCheckpointTime is that of the last checkpoint that was current by this keeper's estimate.
	ownCheckpointTime int64
	steps             stepQueue
	serverClocks      serverClocks
	hasTiedClocks     atomic.Bool
}

// pollResult holds the replies of the coordinators that answered, this one included.
type pollResult []pollReply

type pollReply struct {
	slot          int
	reading       *pb.ClockReading
	wall, cluster offsetBounds
}

// NewKeeper returns a keeper that has no time until Run has learned it.
func NewKeeper(config KeeperConfig) *Keeper { return &Keeper{config: config} }

// Register adds the keeper's method to a coordinator's peer port.
func (k *Keeper) Register(server *rpc.Server) {
	readClockProcedure.Handle(server, func(context.Context, *pb.Empty) (*pb.ClockReading, error) { return k.ReadClock(), nil })
}

// ReadClock returns this coordinator's clocks. It does not block.
func (k *Keeper) ReadClock() *pb.ClockReading {
	reading := &pb.ClockReading{}
	if current := k.current.Load(); current != nil {
		reading = current.getReading()
	}
	reading.WallMicroseconds = k.config.Wall.GetMicroseconds()
	return reading
}

// GetWallClockErrors returns, by slot, each reachable coordinator's wall clock less
// cluster time, in microseconds.
func (k *Keeper) GetWallClockErrors() map[int]int64 {
	clockErrors := map[int]int64{}
	if current := k.current.Load(); current != nil {
		for _, reply := range *k.lastPoll.Load() {
			clockErrors[reply.slot] = reply.wall.clampOffset(current.offset) - current.offset
		}
	}
	return clockErrors
}

// Run maintains cluster time until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	k.learnTime(ctx)
	for clock.WaitForTick(ctx, pollInterval) {
		if walls, hasMajority := k.combineWallClocks(k.pollClocks(ctx)); hasMajority {
			if err := k.followWallClocks(ctx, walls); err != nil {
				k.config.Logger.Debug("checkpoint of cluster time failed", "error", err)
			}
			if err := k.storeSteps(ctx); err != nil {
				k.config.Logger.Debug("storing a step of cluster time failed", "error", err)
			}
		}
	}
}

// ConfirmTime declares the time of a majority of the wall clocks correct. It
// returns when every reachable coordinator has that time and lets cells expire.
// If the marker of markedStore exists, it only waits for the time of the stored checkpoint.
func (k *Keeper) ConfirmTime(ctx context.Context, markedStore *metastore.Store) error {
	replies := k.pollClocks(ctx)
	if _, hasMajority := k.combineWallClocks(replies); !hasMajority {
		return rpc.Errorf(rpc.CodeUnavailable, "no majority of the coordinators answers")
	}
	agreedOffset, isAgreed := k.findAgreedOffset(replies)
	if !isAgreed {
		return rpc.Errorf(rpc.CodeInvalid, "no majority of the coordinators' clocks agrees within %v; correct them first", agreementTolerance)
	}
	checkpoint := &pb.TimeCheckpoint{UnixMicroseconds: addUptime(agreedOffset)}
	freezeLog, err := k.readFreezeLog(ctx, checkpoint.UnixMicroseconds)
	if err != nil {
		return err
	}
	puts := []*metastore.Entry{metastore.NewPut(checkpointKey, checkpoint), metastore.NewPut(freezeLogKey, freezeLog)}
	result, err := markedStore.CommitMarked(ctx, &metastore.Txn{Puts: puts, Reads: []string{checkpointKey}})
	if err != nil {
		return err
	}
	if err := metastore.DecodeValue(result.Entries[0], checkpoint); err != nil {
		return err
	}
	confirmedOffset := checkpoint.UnixMicroseconds - addUptime(0)
	isUnconfirmed := func(reply pollReply) bool {
		return reply.reading.IsExpiryFrozen || !isWithin(reply.cluster.lower, confirmedOffset, MaxStep)
	}
	for ctx.Err() == nil && slices.ContainsFunc(k.pollClocks(ctx), isUnconfirmed) {
		clock.Sleep(ctx, pollInterval)
	}
	return ctx.Err()
}

// findAgreedOffset returns the median of the wall clocks, if a majority is within agreementTolerance of it.
func (k *Keeper) findAgreedOffset(replies pollResult) (offset int64, isAgreed bool) {
	walls, hasMajority := k.combineWallClocks(replies)
	agreeingCount := 0
	for _, reply := range replies {
		if isWithin(reply.wall.lower, walls.lower, agreementTolerance) {
			agreeingCount++
		}
	}
	return walls.lower, hasMajority && agreeingCount >= getMajority(len(k.config.CoordinatorDirectory.GetCoordinators()))
}

// GetAgreedTime returns the time that ConfirmTime would adopt, or false if it would fail.
func (k *Keeper) GetAgreedTime() (unixMicroseconds int64, isAgreed bool) {
	if k.current.Load() == nil {
		return 0, false
	}
	offset, isAgreed := k.findAgreedOffset(*k.lastPoll.Load())
	return addUptime(offset), isAgreed
}

// GetLatestMedianTime returns the latest time that the median of the wall clocks can have, or zero if that is unknown.
func (k *Keeper) GetLatestMedianTime() (unixMicroseconds int64) {
	if k.current.Load() == nil {
		return 0
	}
	if walls, hasMajority := k.combineWallClocks(*k.lastPoll.Load()); hasMajority {
		return addUptime(walls.upper)
	}
	return 0
}

func (k *Keeper) pollClocks(ctx context.Context) pollResult {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	coordinators := k.config.CoordinatorDirectory.GetCoordinators()
	results, _ := syncutil.CallEach(coordinators, syncutil.Unlimited, func(coordinator *pb.Coordinator) (pollReply, error) {
		slot, sendUptime := slices.Index(coordinators, coordinator), clock.GetUptime()
		reading, err := k.fetchReading(ctx, slot, coordinator.PeerAddress)
		if err != nil {
			return pollReply{}, err
		}
		return pollReply{slot, reading, measureOffset(reading.WallMicroseconds, sendUptime), measureOffset(reading.ClusterMicroseconds, sendUptime)}, nil
	})
	replies := slices.DeleteFunc(pollResult(results), func(reply pollReply) bool { return reply.reading == nil })
	k.lastPoll.Store(&replies)
	return replies
}

func (k *Keeper) fetchReading(ctx context.Context, slot int, address string) (*pb.ClockReading, error) {
	if slot == k.config.Slot {
		return k.ReadClock(), nil
	}
	return readClockProcedure.Call(ctx, k.config.Pool.GetClient(address), &pb.Empty{})
}

// combineWallClocks returns the median if all coordinators replied, and otherwise
// the range of what the median can be.
func (k *Keeper) combineWallClocks(replies pollResult) (walls offsetBounds, hasMajority bool) {
	majority := getMajority(len(k.config.CoordinatorDirectory.GetCoordinators()))
	if len(replies) < majority {
		return offsetBounds{}, false
	}
	var measurements []offsetBounds
	for _, reply := range replies {
		measurements = append(measurements, reply.wall)
	}
	return combineBounds(measurements, majority), true
}

// followWallClocks corrects the estimate and renews the checkpoint.
func (k *Keeper) followWallClocks(ctx context.Context, walls offsetBounds) error {
	current := k.current.Load()
	target := walls.clampOffset(current.offset)
	if isWithin(target, current.offset, MaxStep) {
		current = &estimate{target, current.isExpiryFrozen, current.checkpointTime}
		k.setEstimate(current)
		if !current.isExpiryFrozen && isWithin(addUptime(target), k.checkpointTime, checkpointInterval) {
			return nil
		}
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	revision, err := k.readCheckpoint(ctx)
	if err != nil {
		return err
	}
	if k.isConfirmed(target, current) {
		// The checkpoint identifies a freeze, so the next one needs another. The next poll ends this one.
		if current.isExpiryFrozen && k.checkpointTime == current.checkpointTime {
			return k.writeCheckpoint(ctx, addUptime(target), metastore.RequireRevision(checkpointKey, revision))
		}
		current = &estimate{offset: target}
		k.setEstimate(current)
	} else if current.isExpiryFrozen {
		k.setEstimate(&estimate{current.offset, true, k.checkpointTime})
	}
	if now := addUptime(current.offset); !current.isExpiryFrozen && !isWithin(now, k.checkpointTime, checkpointInterval) {
		return k.writeCheckpoint(ctx, now, metastore.RequireRevision(checkpointKey, revision))
	}
	if !current.isExpiryFrozen {
		k.ownCheckpointTime = k.checkpointTime
	}
	return nil
}

// isConfirmed reports whether the checkpoint lets the estimate move from current to target. One that
// was written by the time of current confirms nothing, however old it is. During a freeze none is written.
func (k *Keeper) isConfirmed(target int64, current *estimate) bool {
	checkpointOffset := k.checkpointTime - addUptime(0)
	distance := time.Duration(max(target-checkpointOffset, checkpointOffset-target)) * time.Microsecond
	return isWithin(target, checkpointOffset, MaxStep) && (current.isExpiryFrozen || target == current.offset ||
		k.checkpointTime != k.ownCheckpointTime && !isWithin(current.offset, checkpointOffset, distance))
}

// readCheckpoint sets checkpointTime, to zero if there is no checkpoint.
func (k *Keeper) readCheckpoint(ctx context.Context) (revision int64, err error) {
	checkpoint := &pb.TimeCheckpoint{}
	revision, err = metastore.ReadRecord(ctx, k.config.Metastore, checkpointKey, checkpoint)
	k.checkpointTime = checkpoint.UnixMicroseconds
	return revision, err
}

func (k *Keeper) writeCheckpoint(ctx context.Context, microseconds int64, conditions ...*metastore.Condition) error {
	put := metastore.NewPut(checkpointKey, &pb.TimeCheckpoint{UnixMicroseconds: microseconds})
	_, err := metastore.CommitTxn(ctx, k.config.Metastore, &metastore.Txn{Conditions: conditions, Puts: []*metastore.Entry{put}})
	return err
}
