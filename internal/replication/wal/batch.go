package wal

import (
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/logstore"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
)

// fullBatchBytes is the size at which a batch accepts no more records.
const fullBatchBytes = 512 << 10

// batch is consecutive records that travel in one frame.
type batch struct {
	position      uint64
	frame         []byte // append header, then the records
	callbacks     []func(error)
	createdAt     time.Time
	fragmentCount int
	// isFrozen is set by the first attempt; only the sender writes to frame after it.
	isFrozen bool
	// attempt is the only one that counts. It is nil when the batch needs one.
	attempt *attempt
}

type replicaState uint8

const (
	replicaUnsent replicaState = iota // also after a failure
	replicaSent
	replicaSynced
)

// attempt is the progress of a batch on the replicas of one segment.
type attempt struct {
	segment *openSegment
	states  [placement.ReplicaCount]replicaState

	startedAt, firstSyncedAt, failedAt time.Time
}

func (b *batch) getSize() uint64   { return uint64(len(b.frame) - logstore.AppendHeaderBytes) }
func (b *batch) isAccepting() bool { return !b.isFrozen && len(b.frame) < fullBatchBytes }

func (b *batch) isDurable() bool {
	return b.attempt != nil && !slices.ContainsFunc(b.attempt.states[:], func(state replicaState) bool { return state != replicaSynced })
}

// startAttempt moves the batch to segment. A process that is in both segments
// and has synced the batch does not receive it again.
func (b *batch) startAttempt(segment *openSegment, now time.Time) {
	previous := b.attempt
	b.attempt, b.isFrozen = &attempt{segment: segment, startedAt: now}, true
	segment.sentBytes += b.getSize()
	for index, member := range segment.replicas {
		if previous != nil && previous.isSyncedBy(member) {
			b.attempt.markSynced(index, now)
		}
	}
}

func (a *attempt) isSyncedBy(process *pb.SegmentReplica) bool {
	index := slices.IndexFunc(a.segment.replicas, func(member *pb.SegmentReplica) bool { return isSameProcess(member, process) })
	return index >= 0 && a.states[index] == replicaSynced
}

func (a *attempt) markSynced(index int, now time.Time) {
	a.states[index] = replicaSynced
	if a.firstSyncedAt.IsZero() {
		a.firstSyncedAt = now
	}
}
