package region

import (
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/regionclock"
	"github.com/kobalt-grid/regiondb/internal/storage/resolve"
)

const microsecondsPerMillisecond = int64(time.Millisecond / time.Microsecond)

// millisecondState keeps a server timestamp in microseconds from causing the refusal of a later write
// whose caller rounds its clock down to milliseconds. The region's mutex guards it.
type millisecondState struct {
	// hasRoundingCaller is set once a caller of the Bigtable API has written the current time in whole milliseconds.
	hasRoundingCaller bool
	// markedInterval is the number of the waitMarkInterval of the latest wait mark.
	markedInterval int64
}

// needsNewestVersions reports whether mutation has a rounded timestamp that a version could hide.
// A caller whose clock is ahead may have written a version of this millisecond at any earlier time.
func needsNewestVersions(mutation *row.Mutation, now regionclock.WriteTime) bool {
	return now.Granularity <= 1 && slices.ContainsFunc(mutation.Operations, func(operation row.Operation) bool {
		return resolve.IsRoundedSet(operation) || mutation.Flags&row.ReplacesFinerVersions != 0 && resolve.IsMillisecondSet(&operation)
	})
}

// observeCaller sets hasRoundingCaller if mutation has such a write. Only that API accepts expired cells by default.
func (m *millisecondState) observeCaller(mutation *row.Mutation, now regionclock.WriteTime) {
	for _, operations := range [...][]row.Operation{mutation.Operations, mutation.ElseOperations} {
		for index := 0; index < len(operations) && !m.hasRoundingCaller; index++ {
			operation := &operations[index]
			m.hasRoundingCaller = operation.Kind == row.SetCell && !operation.RefusesExpired && operation.Timestamp%microsecondsPerMillisecond == 0 &&
				max(operation.Timestamp-now.ClusterTime, now.ClusterTime-operation.Timestamp) < row.MaxCallerDelay.Microseconds()
		}
	}
}

// observeWrite notes a write that resolved to operations, and reports whether
// it must stay invisible and unacknowledged until the end of the millisecond.
func (m *millisecondState) observeWrite(executed *write, operations []row.Operation, now regionclock.WriteTime) (mustWait bool) {
	if now.Granularity > 1 {
		return false
	}
	m.observeCaller(executed.mutation, now)
	if now.CellTimestamp%microsecondsPerMillisecond == 0 {
		return false
	}
	for index := range operations {
		operation := &operations[index]
		if operation.Kind == row.SetCell && operation.GetTimestamp(now.CellTimestamp) == now.CellTimestamp {
			return m.hasRoundingCaller || operation.RoundsTimestamp
		}
	}
	return false
}

// getMillisecondEnd returns the uptime at which cluster time leaves the millisecond of timestamp,
// but at most a millisecond from now.
func (r *Region) getMillisecondEnd(timestamp int64) time.Duration {
	clusterTime, _ := r.engine.config.Clock.ReadTime()
	delay := min(max(row.RoundUp(timestamp, microsecondsPerMillisecond)-clusterTime, 1), microsecondsPerMillisecond)
	return clock.GetUptime() + time.Duration(delay)*time.Microsecond
}

// needsNextMillisecond reports whether a conditional write could not round its timestamp, and should try
// again. HBase's API cannot name a finer version. Unconditional writes do not wait, because
// a batch would stop the region for a millisecond for each version of a column.
func needsNextMillisecond(executed *write, resolved *resolution) bool {
	kind, now := executed.mutation.Condition.Kind, resolved.time
	if executed.hasAwaitedMillisecond || kind == row.ConditionNone ||
		now.CellTimestamp%microsecondsPerMillisecond == 0 || now.Timestamp-now.ClusterTime >= microsecondsPerMillisecond {
		return false
	}
	return slices.ContainsFunc(resolved.operations, func(operation row.Operation) bool {
		return operation.RoundsTimestamp && operation.Timestamp == now.CellTimestamp
	})
}

// awaitNextMillisecond releases the mutex until the retryUptime of deferred.
func (r *Region) awaitNextMillisecond(deferred *write) {
	r.mutex.Unlock()
	time.Sleep(deferred.retryUptime - clock.GetUptime())
	r.mutex.Lock()
	deferred.retryUptime, deferred.hasAwaitedMillisecond, deferred.resolution = 0, true, nil
}
