package region

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
	"github.com/kobalt-grid/regiondb/internal/storage/regionclock"
	"github.com/kobalt-grid/regiondb/internal/storage/resolve"
)

// resolution is a mutation evaluated against its row: operations that depend
// on nothing, and the result. A mutation that the row's content rejects has no
// operations, but is logged too, so that a late duplicate cannot succeed.
type resolution struct {
	time       regionclock.WriteTime
	operations []row.Operation
	result     dedup.Result
	// requested is the list of the mutation from which operations derive.
	requested []row.Operation
	// readExpiryTime is the lowest getFirstExpiryTime of the mutation's reads.
	readExpiryTime int64
}

// resolverInput is the state of a region against which a mutation is evaluated, also without the mutex.
type resolverInput struct {
	set *sourceSet
	// now is after every write in set.
	now                regionclock.WriteTime
	maxStoredTimestamp int64
	checkedTimes       row.TimeRange
	tableID            uint64
}

// getResolverInput requires the mutex.
func (r *Region) getResolverInput(set *sourceSet, now regionclock.WriteTime, mutation *row.Mutation) resolverInput {
	return resolverInput{set, now, set.getMaxCellTimestamp(), r.getCheckedTimes(mutation, &now), r.tableID}
}

func (e *Engine) resolveMutation(input resolverInput, key []byte, mutation *row.Mutation, memory *admission.Reservation, mayBlock bool) (*resolution, error) {
	set, now := input.set, input.now
	scratch := e.readScratches.Get().(*readScratch)
	defer e.releaseReadScratch(scratch)
	expiryTime, readExpiryTime := now.GetExpiryTime(), int64(noExpiry)
	prepareQuery := func(selection *row.Selection) {
		scratch.prepareQuery(set, now.Timestamp, expiryTime, selection, mayBlock)
		scratch.query.Memory = memory
		if !mayBlock { // The caller holds the region's mutex.
			scratch.query.MaxDeltaBytes = admission.MaxSmallBytes
		}
	}
	readers := resolve.Readers{ReadRow: func(selection *row.Selection) (*row.Row, error) {
		prepareQuery(selection)
		current, err := scratch.readRow(key)
		if len(current.Key) > 0 {
			readExpiryTime = min(readExpiryTime, getFirstExpiryTime(set.schema, selection, current))
		}
		return current, err
	}}
	readCellsAbove := func(timestamp int64, selection *row.Selection) (*row.Row, error) {
		prepareQuery(selection)
		scratch.omitFilesUpTo(set, timestamp)
		return scratch.readRow(key)
	}
	if resolve.MayFollowFutureVersion(mutation, now.CellTimestamp, input.maxStoredTimestamp) {
		readers.ReadFutureCells = func(selection *row.Selection) (*row.Row, error) { return readCellsAbove(now.CellTimestamp, selection) }
	}
	if input.checkedTimes.End != 0 {
		readers.ReadCheckedCells = func(selection *row.Selection) (*row.Row, error) {
			return readCellsAbove(input.checkedTimes.Start, selection)
		}
		readers.HasClientTimestamp = func(cell *row.Cell) bool { return e.clientCells.containsCell(input.tableID, key, cell) }
	}
	times := resolve.Times{CellTimestamp: now.CellTimestamp, Granularity: now.Granularity, ExpiryTime: expiryTime, MinRoundedTimestamp: now.MinRoundedTimestamp}
	times.CheckedTimes = input.checkedTimes
	outcome, err := resolve.EvaluateMutation(mutation, set.schema, times, memory, readers)
	switch {
	case err != nil:
		return nil, err
	case outcome.Rejection != nil:
		return &resolution{time: now, result: dedup.EncodeRejection(outcome.Rejection), readExpiryTime: readExpiryTime}, nil
	default:
		requested := mutation.Operations
		if mutation.Condition.Kind != row.ConditionNone && !outcome.Result.Matched {
			requested = mutation.ElseOperations
		}
		return &resolution{time: now, operations: outcome.Operations, requested: requested, result: dedup.EncodeResult(&outcome.Result), readExpiryTime: readExpiryTime}, nil
	}
}

// getFirstExpiryTime returns a TTL clock up to which no cell of selected, the result of selection, expires.
func getFirstExpiryTime(schema *pb.Schema, selection *row.Selection, selected *row.Row) int64 {
	expiryTime := int64(noExpiry)
	for _, family := range schema.Families {
		isFamily := func(name []byte) bool { return string(name) == family.Name }
		if family.TtlMicroseconds > 0 && (len(selection.Families)+len(selection.Columns) == 0 || slices.ContainsFunc(selection.Families, isFamily) ||
			slices.ContainsFunc(selection.Columns, func(column row.Column) bool { return isFamily(column.Family) })) {
			expiryTime = selected.MinTimestamp + min(expiryTime-selected.MinTimestamp, family.TtlMicroseconds)
		}
	}
	return expiryTime
}

// resolveWithMutex returns ErrWouldBlock if the row is large or needs a file.
func (r *Region) resolveWithMutex(scratch *writeScratch, set *sourceSet, now regionclock.WriteTime, executed *write) (*resolution, error) {
	scratch.allowance = admission.NewAllowance(admission.MaxSmallBytes)
	resolved, err := r.engine.resolveMutation(r.getResolverInput(set, now, executed.mutation), executed.key, executed.mutation, &scratch.allowance, false)
	if errors.Is(err, admission.ErrExhausted) {
		return nil, ErrWouldBlock
	}
	return resolved, err
}

// resolveWithoutMutex releases the mutex while it reads the row of deferred. It
// discards the resolution if the schema or the clock changed meanwhile.
func (r *Region) resolveWithoutMutex(deferred *write) error {
	set, _ := r.acquireSources()
	defer set.releaseReference()
	input, previousTime := r.getResolverInput(set, r.clock.GetWriteTime(), deferred.mutation), r.clock.GetLastTime()
	r.mutex.Unlock()
	var resolved *resolution
	deferred.memory.Release()
	err := deferred.memory.Run(r.lifetime, deferredMemoryTimeout, func() (err error) {
		resolved, err = r.engine.resolveMutation(input, deferred.key, deferred.mutation, deferred.memory, true)
		return err
	})
	r.mutex.Lock()
	if r.manifest.Schema.Version == set.manifest.Schema.Version && r.clock.CanUseTime(input.now, previousTime) {
		deferred.resolution = resolved
	}
	if err != nil && !errors.Is(err, ErrInvalid) {
		return fmt.Errorf("read a row of region %d: %w: %w", r.id, ErrUnavailable, err)
	}
	return err
}
