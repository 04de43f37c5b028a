package client

import (
	"context"
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// Region describes the region of the keys in [StartKey, EndKey). The sizes and
// counts are zero unless it is open, and the counts begin with its epoch.
type Region struct {
	ID       uint64 `json:"id"`
	StartKey []byte `json:"start_key"`
	// EndKey is empty for the last region.
	EndKey []byte `json:"end_key"`
	Server string `json:"server"`
	// Epoch increases with every change of owner.
	Epoch uint64 `json:"epoch"`
	Open  bool   `json:"open"`
	// Transition names an operation in progress, or why the region is not open.
	Transition             string `json:"transition"`
	TransitionMilliseconds int64  `json:"transition_milliseconds"`
	FileCount              uint64 `json:"file_count"`
	FileBytes              uint64 `json:"file_bytes"`
	MemtableBytes          uint64 `json:"memtable_bytes"`
	ReadCount              uint64 `json:"read_count"`
	WriteCount             uint64 `json:"write_count"`
	ScannedRowCount        uint64 `json:"scanned_row_count"`
	// UncompactedBytes is what a requested compaction has yet to rewrite.
	UncompactedBytes uint64 `json:"uncompacted_bytes"`
	// RequestRate is in requests per second.
	RequestRate float64 `json:"request_rate"`
	// Impairment says why an open region refuses some requests.
	Impairment string `json:"impairment"`
}

// ListRegions returns the table's regions in key order. It asks the coordinator
// leader, so it is for operators and not for routing.
func (t *Table) ListRegions(ctx context.Context) ([]Region, error) {
	request := &pb.AdminRequest{Table: t.name, Operation: &pb.AdminRequest_ListRegions{ListRegions: &pb.Empty{}}}
	response, err := callLookup(ctx, t.client, clientrpc.Admin, request)
	if err != nil {
		return nil, fmt.Errorf("list regions of table %q: %w", t.name, err)
	}
	regions := make([]Region, len(response.Regions))
	for index, status := range response.Regions {
		route, report := status.Route, status.Report
		regions[index] = Region{
			ID: route.GetRegionId(), Epoch: route.GetEpoch(), Server: status.Server, Open: report != nil,
			StartKey: append([]byte{}, route.GetStartKey()...), EndKey: append([]byte{}, route.GetEndKey()...),
			Transition: status.Transition, TransitionMilliseconds: status.TransitionMilliseconds, RequestRate: status.RequestRate,
			FileCount: report.GetFileCount(), FileBytes: report.GetFileBytes(), MemtableBytes: report.GetMemtableBytes(),
			ReadCount: report.GetReadCount(), WriteCount: report.GetWriteCount(), ScannedRowCount: report.GetScannedRowCount(),
			UncompactedBytes: report.GetMarkedBytes(), Impairment: status.Impairment,
		}
	}
	return regions, nil
}

// MoveRegion moves the region that contains key to the server named
// targetServer, or to one that the coordinator chooses if that is empty.
func (t *Table) MoveRegion(ctx context.Context, key []byte, targetServer string) error {
	move := &pb.AdminRequest_MoveRegion{MoveRegion: &pb.MoveRegion{Key: key, TargetServer: targetServer}}
	return t.applyChange(ctx, "move a region of", &pb.AdminRequest{Operation: move})
}

// SplitRegion makes key the start of a region.
func (t *Table) SplitRegion(ctx context.Context, key []byte) error {
	split := &pb.AdminRequest_SplitRegion{SplitRegion: &pb.RegionKey{Key: key}}
	return t.applyChange(ctx, "split a region of", &pb.AdminRequest{Operation: split})
}

// MergeRegion merges the region that contains key with the next one.
func (t *Table) MergeRegion(ctx context.Context, key []byte) error {
	merge := &pb.AdminRequest_MergeRegion{MergeRegion: &pb.RegionKey{Key: key}}
	return t.applyChange(ctx, "merge regions of", &pb.AdminRequest{Operation: merge})
}

// FlushRegion writes the memtable of the region that contains key to a file.
func (t *Table) FlushRegion(ctx context.Context, key []byte) error {
	return t.maintainRegions(ctx, "flush a region of", &pb.MaintainRegions{Key: append([]byte{}, key...)})
}

// CompactRegion rewrites all data of the region that contains key as one file. The
// compaction continues if ctx ends first; see [Region.UncompactedBytes].
func (t *Table) CompactRegion(ctx context.Context, key []byte) error {
	return t.maintainRegions(ctx, "compact a region of", &pb.MaintainRegions{Key: append([]byte{}, key...), Compact: true})
}

// Flush is FlushRegion for every region.
func (t *Table) Flush(ctx context.Context) error {
	return t.maintainRegions(ctx, "flush", &pb.MaintainRegions{})
}

// Compact is CompactRegion for every region.
func (t *Table) Compact(ctx context.Context) error {
	return t.maintainRegions(ctx, "compact", &pb.MaintainRegions{Compact: true})
}

// PurgeDeleted returns when the cells that were deleted in keys, or have expired, have left the
// table's files and every server's log. Snapshots, backups and the table's retained changes keep
// them. It flushes every table, and fails with [ErrConflict] if a server is down or its disk has failed.
func (t *Table) PurgeDeleted(ctx context.Context, keys Range) error {
	purge := &pb.AdminRequest_PurgeDeleted{PurgeDeleted: &pb.PurgeDeleted{StartKey: keys.Start, EndKey: keys.End}}
	return t.applyChange(ctx, "purge the deleted data of", &pb.AdminRequest{Operation: purge})
}

// maintainRegions selects every region if maintain.Key is nil, and not if it is empty.
func (t *Table) maintainRegions(ctx context.Context, action string, maintain *pb.MaintainRegions) error {
	return t.applyChange(ctx, action, &pb.AdminRequest{Operation: &pb.AdminRequest_MaintainRegions{MaintainRegions: maintain}})
}
