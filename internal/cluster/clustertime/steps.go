package clustertime

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	stepLogKey = "cluster/time-steps"
	// maxStepCount bounds the log, which drops its oldest steps.
	maxStepCount = 1000
	// Smaller corrections are no steps. A keeper with a wrong wall clock starts up to callTimeout late, and corrects that forwards.
	minBackwardStep, minForwardStep = 100 * time.Millisecond, callTimeout
)

// observedStep is a step of one keeper's estimate.
type observedStep struct {
	*pb.TimeStep
	// earliestFrom is the keeper's time at its previous poll of a majority. Another keeper
	// may have followed the same step from any time since.
	earliestFrom int64
}

// stepQueue holds the steps that a keeper has followed and not yet found in the log.
type stepQueue struct {
	mutex   sync.Mutex
	pending []observedStep
	// lastPollTime is cluster time after the last poll of a majority, and lastID that of the
	// last step of the log that the keeper has followed. Only Run uses them.
	lastPollTime int64
	lastID       uint64
}

// newStep returns nil if the offsets are too close for a step.
func newStep(from *estimate, toOffset int64) *pb.TimeStep {
	if size := toOffset - from.offset; size >= -minBackwardStep.Microseconds() && size <= minForwardStep.Microseconds() {
		return nil
	}
	return &pb.TimeStep{FromMicroseconds: addUptime(from.offset), ToMicroseconds: addUptime(toOffset), FreezeTime: from.getReading().GetFreezeTime()}
}

// addStep ignores nil.
func (q *stepQueue) addStep(step *pb.TimeStep, earliestFrom int64) {
	if step != nil {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.pending = append(q.pending, observedStep{step, earliestFrom})
	}
}

func (q *stepQueue) listPending() []observedStep {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.Clone(q.pending)
}

// isSameStep reports whether stored is another observation of s.
func (s observedStep) isSameStep(stored *pb.TimeStep) bool {
	tolerance := pb.TimeStepTolerance.Microseconds()
	return s.IsBackward() == stored.IsBackward() &&
		isWithin(s.ToMicroseconds-s.FromMicroseconds, stored.ToMicroseconds-stored.FromMicroseconds, callTimeout) &&
		s.earliestFrom-tolerance <= stored.FromMicroseconds && stored.FromMicroseconds <= s.FromMicroseconds+tolerance
}

// setEstimate replaces the estimate of a running keeper. The step is queued before any reading has it.
func (k *Keeper) setEstimate(next *estimate) {
	k.steps.addStep(newStep(k.current.Load(), next.offset), k.steps.lastPollTime)
	k.current.Store(next)
	k.steps.lastPollTime = addUptime(next.offset)
}

// storeSteps adds the pending steps to the log, except those that another keeper has added.
func (k *Keeper) storeSteps(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for _, observed := range k.steps.listPending() {
		if err := k.storeStep(ctx, observed); err != nil {
			return err
		}
		k.steps.mutex.Lock()
		k.steps.pending = k.steps.pending[1:]
		k.steps.mutex.Unlock()
	}
	return nil
}

func (k *Keeper) storeStep(ctx context.Context, observed observedStep) error {
	log := &pb.TimeStepLog{}
	revision, err := metastore.ReadRecord(ctx, k.config.Metastore, stepLogKey, log)
	for err == nil {
		if index := slices.IndexFunc(log.Steps, func(stored *pb.TimeStep) bool { return stored.Id > k.steps.lastID && observed.isSameStep(stored) }); index >= 0 {
			k.steps.lastID = log.Steps[index].Id
			return nil
		}
		added := proto.CloneOf(observed.TimeStep)
		if added.Id, err = metastore.NewStore(k.config.Metastore).AllocateID(ctx); err == nil {
			log.Steps = append(log.Steps[max(len(log.Steps)+1-maxStepCount, 0):], added)
			revision, err = metastore.SwapRecord(ctx, k.config.Metastore, stepLogKey, revision, log)
		}
	}
	return err
}

// ListSteps returns the steps of cluster time with ids above afterID, oldest first. Those that
// are not stored yet, and the one that this keeper is about to follow, come last. They have no
// id, and may repeat a stored one.
func (k *Keeper) ListSteps(ctx context.Context, afterID uint64) ([]*pb.TimeStep, error) {
	// A step moves from the wall clocks to the queue and then to the log, so they are read in that order.
	current := k.current.Load()
	walls, hasMajority := k.combineWallClocks(k.pollClocks(ctx))
	pending, log := k.steps.listPending(), &pb.TimeStepLog{}
	if _, err := metastore.ReadRecord(ctx, k.config.Metastore, stepLogKey, log); err != nil {
		return nil, err
	}
	steps := slices.DeleteFunc(log.Steps, func(step *pb.TimeStep) bool { return step.Id <= afterID })
	for _, observed := range pending {
		steps = append(steps, observed.TimeStep)
	}
	if current != nil && hasMajority {
		target := walls.clampOffset(current.offset)
		if step := newStep(current, target); step != nil && isWithin(current.offset, target, MaxStep) {
			steps = append(steps, step)
		}
	}
	return steps, nil
}
