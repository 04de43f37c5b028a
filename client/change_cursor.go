package client

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// ChangeCursor says which changes a consumer has. It survives moves, splits, merges and
// failovers. Store it, for example as JSON, together with the effects of those changes.
type ChangeCursor struct {
	// ClusterID and TableID are zero until the first read, which binds the cursor to a table.
	ClusterID uint64 `json:"cluster_id,string"`
	TableID   uint64 `json:"table_id,string"`
	// Positions have disjoint keys, in ascending order.
	Positions []ChangePosition `json:"positions"`
}

// ChangePosition covers the changes of Keys up to Time, and the first Index of those at Time+1.
// A zero Time stands for the oldest retained change.
type ChangePosition struct {
	Keys  Range  `json:"keys"`
	Time  int64  `json:"time"`
	Index uint64 `json:"index,omitempty"`
	// IsResolvedStart is set from the replacement of a zero Time until the position advances. That
	// Time leaves the retention at once, so the position is accepted while its changes are stored.
	IsResolvedStart bool `json:"is_resolved_start,omitempty"`
}

// NewChangeCursor returns the cursor of the changes of keys after afterTime, in Unix
// microseconds. Zero selects every retained change.
func NewChangeCursor(keys Range, afterTime int64) ChangeCursor {
	return ChangeCursor{Positions: []ChangePosition{{Keys: keys, Time: afterTime}}}
}

// GetWatermark returns the change time up to which the cursor covers all its keys.
func (c ChangeCursor) GetWatermark() int64 {
	watermark := int64(math.MaxInt64)
	for _, position := range c.Positions {
		watermark = min(watermark, position.Time)
	}
	return watermark
}

// Clip returns the part of the cursor in keys. Consumers can read disjoint parts independently.
// If they apply them to one table, that has the families of the consumer which is furthest ahead. One that
// lags behind the drop of a family gets an error from [Table.ApplyChanges] if that family is added again.
func (c ChangeCursor) Clip(keys Range) ChangeCursor {
	clipped := ChangeCursor{ClusterID: c.ClusterID, TableID: c.TableID}
	for _, position := range c.Positions {
		if position.Keys = position.Keys.Intersect(keys); !position.Keys.IsEmpty() {
			clipped.Positions = append(clipped.Positions, position)
		}
	}
	return clipped
}

func (c ChangeCursor) validatePositions() error {
	if len(c.Positions) == 0 {
		return fmt.Errorf("the cursor has no position: %w", ErrInvalid)
	}
	for index, position := range c.Positions {
		isOrdered := index == 0 || len(c.Positions[index-1].Keys.End) > 0 && bytes.Compare(c.Positions[index-1].Keys.End, position.Keys.Start) <= 0
		if !isOrdered || position.Keys.IsEmpty() || position.Time < 0 || position.Time == math.MaxInt64 {
			return fmt.Errorf("position %d of the cursor has keys [%.64q, %.64q) and time=%d, expected ascending, disjoint ranges and Unix microseconds: %w",
				index, position.Keys.Start, position.Keys.End, position.Time, ErrInvalid)
		}
	}
	return nil
}

// GetSnapshotCursor returns the cursor of exactly the changes that a snapshot of the table lacks.
func (t *Table) GetSnapshotCursor(ctx context.Context, snapshotName string) (cursor ChangeCursor, err error) {
	request := &pb.AdminRequest{Table: t.name, Operation: &pb.AdminRequest_GetSnapshotCursor{GetSnapshotCursor: snapshotName}}
	response, err := callLookup(ctx, t.client, clientrpc.Admin, request)
	if err == nil {
		cursor.ClusterID, err = extensions{}.GetClusterID(t, ctx)
	}
	if err != nil {
		return ChangeCursor{}, fmt.Errorf("get the cursor of snapshot %q: %w", snapshotName, err)
	}
	stored := response.SnapshotCursor
	if len(stored.GetChangeTimes()) == 0 || len(stored.ChangeTimes) != len(stored.StartKeys) {
		return ChangeCursor{}, fmt.Errorf("table %q had no change retention at snapshot %q: %w", t.name, snapshotName, ErrChangesExpired)
	}
	cursor.TableID = stored.TableId
	for index, startKey := range stored.StartKeys {
		if index > 0 {
			cursor.Positions[index-1].Keys.End = startKey
		}
		cursor.Positions = append(cursor.Positions, ChangePosition{Keys: Range{Start: startKey}, Time: stored.ChangeTimes[index]})
	}
	return cursor, nil
}

// validateChangeRetention refuses a retention that truncates to zero microseconds, which discards
// the table's changes. It accepts nil. The coordinator checks the other values.
func validateChangeRetention(retention *time.Duration) error {
	if retention != nil && *retention != 0 && retention.Microseconds() == 0 {
		return fmt.Errorf("the change retention is %v, expected 0 or at least 1s: %w", *retention, ErrInvalid)
	}
	return nil
}
