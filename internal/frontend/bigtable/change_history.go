package bigtable

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/filter"
	"github.com/kobalt-grid/regiondb/internal/protocol/change"
)

// findCurrentCursor returns the cursor that follows the last write of each region of keys. For until, see change.ProbeTime.
// A region that cannot name that write, as with an undecided tail, starts after defaultTime.
func findCurrentCursor(ctx context.Context, table *client.Table, keys client.Range, defaultTime, until int64) (current client.ChangeCursor, _ error) {
	const unresolvedTime = change.ProbeTime - 1
	for probe := client.NewChangeCursor(keys, unresolvedTime); len(probe.Positions) > 0; {
		var err error
		if probe, err = readNextCursor(ctx, table, probe, until); err != nil {
			return current, err
		}
		positions := probe.Positions
		current.ClusterID, current.TableID = probe.ClusterID, probe.TableID
		hasProgress := slices.ContainsFunc(positions, func(position client.ChangePosition) bool { return position.Time != unresolvedTime })
		probe.Positions = nil
		for _, position := range positions {
			switch {
			case position.Time != unresolvedTime:
			case hasProgress:
				probe.Positions = append(probe.Positions, position)
				continue
			default:
				position.Time = defaultTime
			}
			current.Positions = append(current.Positions, position)
		}
	}
	slices.SortFunc(current.Positions, func(left, right client.ChangePosition) int { return bytes.Compare(left.Keys.Start, right.Keys.Start) })
	return current, nil
}

// rewindCursor moves current back to callTime. It subtracts the elapsed time from the regions' clocks, which
// needs no wall clock of the gateway. The result may precede callTime by the fastest reply of a region, and its clock's error.
// A region with change.SteppedClockTime keeps its position.
func rewindCursor(ctx context.Context, table *client.Table, current client.ChangeCursor, callTime time.Time, retention time.Duration) (client.ChangeCursor, error) {
	keys := client.Range{Start: current.Positions[0].Keys.Start, End: current.Positions[len(current.Positions)-1].Keys.End}
	clocks, err := findCurrentCursor(ctx, table, keys, change.ProbeTime, change.ProbeTime)
	if err != nil {
		return current, err
	}
	startTime := clocks.GetWatermark() - time.Since(callTime).Microseconds()
	stepped := slices.DeleteFunc(clocks.Positions, func(position client.ChangePosition) bool { return position.Time != change.SteppedClockTime-1 })
	lastWrites := slices.Clone(current.Positions)
	err = syncutil.RunEach(ctx, slices.All(lastWrites), maxPositionCount, func(ctx context.Context, index int, lastWrite client.ChangePosition) (err error) {
		if !slices.ContainsFunc(stepped, func(other client.ChangePosition) bool { return !other.Keys.Intersect(lastWrite.Keys).IsEmpty() }) {
			current.Positions[index].Time, err = refineStartTime(ctx, table, lastWrite, startTime, callTime)
		}
		return err
	})
	if err != nil || slices.EqualFunc(current.Positions, lastWrites, func(a, b client.ChangePosition) bool { return a.Time == b.Time }) {
		return current, err
	}
	if _, err = readNextCursor(ctx, table, current, 0); errors.Is(err, client.ErrChangesExpired) {
		for index := range current.Positions {
			current.Positions[index].Time = 0 // The retention has just begun, and the first batch resolves this time to its start.
		}
		current, err = readNextCursor(ctx, table, current, 0)
		if delay := time.Since(callTime); err == nil && delay >= retention {
			err = fmt.Errorf("the stream started %v after its call, expected less than the retention of %v: %w", delay, retention, client.ErrChangesExpired)
		}
	}
	return current, err
}

// clockSampleCount bounds the further probes of a region whose last write may follow the call.
const clockSampleCount = 4

// refineStartTime returns the earlier of lastWrite's time and a lower bound of its keys' clock at callTime. startTime is such
// a bound too, but lacks the time of the slowest region's reply, and so may precede a range deletion from before the call.
func refineStartTime(ctx context.Context, table *client.Table, lastWrite client.ChangePosition, startTime int64, callTime time.Time) (int64, error) {
	for count := 0; count < clockSampleCount && startTime < lastWrite.Time; count++ {
		clocks, err := findCurrentCursor(ctx, table, lastWrite.Keys, change.ProbeTime, change.ProbeTime)
		if err != nil {
			return 0, err
		}
		if !slices.ContainsFunc(clocks.Positions, func(position client.ChangePosition) bool { return position.Time >= change.SteppedClockTime-1 }) {
			startTime = max(startTime, clocks.GetWatermark()-time.Since(callTime).Microseconds())
		}
	}
	return min(startTime, lastWrite.Time), nil
}

// readNextCursor returns the cursor after one batch from cursor.
func readNextCursor(ctx context.Context, table *client.Table, cursor client.ChangeCursor, until int64) (client.ChangeCursor, error) {
	for batch, err := range table.ReadChanges(ctx, cursor, client.ChangeOptions{Follow: true, Until: until}) {
		if err != nil {
			return cursor, err
		}
		cursor = batch.Cursor
		break
	}
	return cursor, nil
}

// maxFamilyHistoryCount bounds familyHistories, which is emptied when it is full.
const maxFamilyHistoryCount = 4096

// familyHistories spares a resumed stream the part of its backlog that was already searched for dropped families.
type familyHistories struct {
	mutex sync.Mutex
	byKey map[familyHistoryKey]familyHistory
}

type familyHistoryKey struct {
	tableID uint64
	rowKey  string
}

// familyHistory has the drops of families after startTime and up to cursor.
type familyHistory struct {
	startTime int64
	cursor    client.ChangeCursor
	drops     []familyDrop
}

type familyDrop struct {
	position change.Position
	name     string
}

func (h *familyHistories) loadHistory(key familyHistoryKey) (familyHistory, bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	history, exists := h.byKey[key]
	return history, exists
}

func (h *familyHistories) storeHistory(key familyHistoryKey, history familyHistory) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.byKey == nil || len(h.byKey) >= maxFamilyHistoryCount {
		h.byKey = map[familyHistoryKey]familyHistory{}
	}
	h.byKey[key] = history
}

// listDroppedFamilies returns the families that were dropped after from. Every
// row has each change of families, so it reads the changes of one.
func (h *familyHistories) listDroppedFamilies(ctx context.Context, table *client.Table, tableID uint64, from client.ChangePosition) (dropped []client.Family, _ error) {
	rowKey := chooseProbeKey([]client.Range{from.Keys})
	key := familyHistoryKey{tableID, string(rowKey)}
	history, exists := h.loadHistory(key)
	if !exists || from.Time < history.startTime || from.Time > history.cursor.GetWatermark() {
		history = familyHistory{startTime: from.Time, cursor: client.NewChangeCursor(filter.NewPointRange(rowKey), from.Time)}
	}
	for batch, err := range table.ReadChanges(ctx, history.cursor, client.ChangeOptions{IgnoresRetention: true}) {
		if err != nil {
			return nil, err
		}
		for index := range batch.Changes {
			if source := &batch.Changes[index]; source.Kind == client.ChangeFamilies {
				for _, name := range source.DeletedFamilies {
					history.drops = append(slices.Clip(history.drops), familyDrop{getChangePosition(source), string(name)})
				}
			}
		}
		history.cursor = batch.Cursor
		h.storeHistory(key, history)
	}
	for _, drop := range history.drops {
		if drop.position.Compare(getNextPosition(from)) >= 0 {
			dropped = append(dropped, client.Family{Name: drop.name})
		}
	}
	return dropped, nil
}
