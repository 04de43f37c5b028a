package clustertime

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
)

// learnTime returns when the keeper has a time or ctx has ended.
func (k *Keeper) learnTime(ctx context.Context) {
	// readTime is zero until the checkpoint has been read after a poll of a majority.
	for readTime := (time.Time{}); ctx.Err() == nil; clock.Sleep(ctx, startInterval) {
		replies := k.raiseLowerBounds(k.pollClocks(ctx))
		walls, hasMajority := k.combineWallClocks(replies)
		learned := adoptRunningTime(replies, walls, hasMajority)
		if learned == nil {
			if !hasMajority || readTime.IsZero() && !k.tryReadCheckpoint(ctx) {
				readTime = time.Time{}
				continue
			}
			// The read may have waited for a coordinator that replies lacks.
			readTime = cmp.Or(readTime, time.Now())
			if k.needsTieBreak(replies, walls) && time.Since(readTime) < tieBreakTimeout {
				continue
			}
			if learned = k.resumeFromCheckpoint(replies, walls); learned == nil {
				continue
			}
			if addUptime(walls.upper) < k.checkpointTime { // The last time before the stop was up to one interval after the checkpoint.
				lastOffset := learned.offset + checkpointInterval.Microseconds()
				k.steps.addStep(newStep(&estimate{offset: lastOffset}, learned.offset), addUptime(lastOffset))
			}
		}
		if learned.isExpiryFrozen {
			k.config.Logger.Warn("expiry is frozen until `regiondb clock confirm`: the clocks are far past the last checkpoint of cluster time")
		}
		k.current.Store(learned)
		k.steps.lastPollTime = addUptime(learned.offset)
		return
	}
}

// raiseLowerBounds returns a copy of replies in which each clock that agrees with the local wall clock
// has its time as the lower bound. A start takes a lower bound, and the servers regard that time as exact.
func (k *Keeper) raiseLowerBounds(replies pollResult) pollResult {
	replies, wallOffset := slices.Clone(replies), k.config.Wall.GetMicroseconds()-addUptime(0)
	for index := range replies {
		reply := &replies[index]
		reply.wall.lower, reply.cluster.lower = reply.wall.selectOffset(wallOffset), reply.cluster.selectOffset(wallOffset)
	}
	return replies
}

// needsTieBreak reports whether another poll may find another median. If a coordinator is absent,
// any two clocks that differ by over wallTolerance beyond their round trips suffice.
func (k *Keeper) needsTieBreak(replies pollResult, walls offsetBounds) bool {
	overlap := replies[0].wall
	for _, reply := range replies {
		overlap = offsetBounds{max(overlap.lower, reply.wall.lower), min(overlap.upper, reply.wall.upper)}
	}
	isIncomplete := len(replies) < len(k.config.CoordinatorDirectory.GetCoordinators())
	return !isWithin(walls.lower, walls.upper, agreementTolerance) || isIncomplete && overlap.lower-overlap.upper > wallTolerance.Microseconds()
}

func (k *Keeper) tryReadCheckpoint(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, tieBreakTimeout)
	defer cancel()
	_, err := k.readCheckpoint(ctx)
	return err == nil
}

// adoptRunningTime returns the time of the coordinators that have one, or nil. If they
// disagree, walls decides.
func adoptRunningTime(replies pollResult, walls offsetBounds, hasMajority bool) *estimate {
	var measurements []offsetBounds
	adopted := &estimate{}
	for _, reply := range replies {
		if reply.reading.ClusterMicroseconds != 0 {
			measurements = append(measurements, reply.cluster)
			adopted.addFreeze(reply.reading)
		}
	}
	if len(measurements) == 0 {
		return nil
	}
	running := combineBounds(measurements, getMajority(len(measurements)))
	adopted.offset = running.lower
	if hasMajority && !isWithin(running.lower, running.upper, agreementTolerance) {
		adopted.offset = running.clampOffset(walls.lower)
	}
	return adopted
}

// resumeFromCheckpoint chooses the time after all coordinators were stopped, among the clocks that can be
// the median and that the checkpoint does not refute. If those disagree, a wrong earlier one would give cells
// late timestamps, and a wrong later one would expire cells. It then returns nil until the servers' clocks
// agree with the earliest, or with a later one by which nothing expires.
func (k *Keeper) resumeFromCheckpoint(replies pollResult, walls offsetBounds) *estimate {
	checkpointOffset := k.checkpointTime - addUptime(0)
	var candidates []int64
	for _, reply := range replies {
		if candidate := walls.clampOffset(reply.wall.lower); candidate >= checkpointOffset {
			candidates = append(candidates, candidate)
		}
	}
	if len(candidates) == 0 {
		candidates = []int64{max(walls.upper, checkpointOffset)}
	}
	slices.Sort(candidates)
	isTied := !isWithin(candidates[0], candidates[len(candidates)-1], agreementTolerance)
	for _, candidate := range candidates {
		isFrozen := k.checkpointTime != 0 && !isWithin(candidate, checkpointOffset, MaxStep)
		if isTied && (candidate != candidates[0] && !isFrozen || !k.serverClocks.isSupported(candidate)) {
			continue
		}
		if isFrozen {
			return &estimate{candidate, true, k.checkpointTime}
		}
		return &estimate{offset: candidate}
	}
	if !k.hasTiedClocks.Swap(true) {
		k.config.Logger.Warn(TiedClocksWarning)
	}
	return nil
}

// TiedClocksWarning describes the state in which HasTiedClocks is true.
const TiedClocksWarning = "writes wait for cluster time, because the running coordinators' clocks disagree and the servers' clocks do not decide; " +
	"correct the wrong clock, or start the absent coordinator"

// HasTiedClocks reports whether the keeper has no time because the clocks disagree.
func (k *Keeper) HasTiedClocks() bool { return k.hasTiedClocks.Load() && k.current.Load() == nil }
