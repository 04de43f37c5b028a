package client

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// maxConcurrentDeleteCount bounds the regions that a DeleteRange visits at once.
const maxConcurrentDeleteCount = 64

// DeleteRange deletes the rows in keys: those of the first region, and then the
// others concurrently. The zero Range deletes every row. An error after the first
// region matches [ErrOutcomeUnknown].
func (t *Table) DeleteRange(ctx context.Context, keys Range) error {
	if err := keys.Validate(); err != nil || keys.IsEmpty() {
		return t.wrapError("delete rows from", keys.Start, err)
	}
	rest, hasRest, err := t.deleteInFirstRegion(ctx, keys, false)
	if !hasRest {
		return err
	}
	// A failure cancels no other part, because a canceled write may apply later.
	var parts errgroup.Group
	for _, part := range t.divideAtRegions(ctx, rest) {
		parts.Go(func() (err error) {
			for hasRest := true; hasRest; {
				part, hasRest, err = t.deleteInFirstRegion(ctx, part, true)
			}
			return err
		})
	}
	return parts.Wait()
}

// deleteInFirstRegion deletes the part of keys in the region of keys.Start.
// isPartlyDeleted says whether the caller has deleted another range.
func (t *Table) deleteInFirstRegion(ctx context.Context, keys Range, isPartlyDeleted bool) (rest Range, hasRest bool, err error) {
	var write writeState
	deletedEnd, _, err := t.sendRouted(ctx, rpc.MethodDeleteRange, clientrpc.Target{Key: keys.Start}, &write, nil,
		func(payload []byte, target clientrpc.Target) []byte {
			request := clientrpc.DeleteRangeRequest{Target: target, ID: write.getID(&t.client.requestIDs), Range: row.Range(keys), WriterToken: t.writerToken}
			return request.Append(payload)
		})
	if err == nil && len(deletedEnd) > 0 && bytes.Compare(deletedEnd, keys.Start) <= 0 {
		err = fmt.Errorf("%w: the reply ends at %.64q", ErrOutcomeUnknown, deletedEnd)
	}
	if err != nil {
		progress := writeState{mayHaveApplied: isPartlyDeleted}
		return rest, false, t.wrapError("delete rows from", keys.Start, progress.markOutcome(err))
	}
	rest = Range{Start: deletedEnd, End: keys.End}
	return rest, len(deletedEnd) > 0 && !rest.IsEmpty(), nil
}

// divideAtRegions returns at most maxConcurrentDeleteCount ranges that cover keys.
// An owner confirms each boundary, because a stale one would make two writes of
// one region's part.
func (t *Table) divideAtRegions(ctx context.Context, keys Range) (parts []Range) {
	var boundaries [][]byte
	for rest, found := t.skipRegion(keys, false); found; rest, found = t.skipRegion(rest, false) {
		boundaries = append(boundaries, rest.Start)
	}
	regionsPerPart := len(boundaries)/maxConcurrentDeleteCount + 1
	confirmed := make([][]byte, len(boundaries)/regionsPerPart)
	// The deletion waits for an unreachable owner, so a probe must not.
	ctx, cancel := context.WithTimeout(ctx, min(lookupAttemptTimeout, t.client.timeout/10))
	defer cancel()
	var probes sync.WaitGroup
	for index := range confirmed {
		probes.Go(func() {
			if key := boundaries[(index+1)*regionsPerPart-1]; t.isRegionStart(ctx, key) {
				confirmed[index] = key
			}
		})
	}
	probes.Wait()
	for _, boundary := range slices.DeleteFunc(confirmed, func(key []byte) bool { return key == nil }) {
		parts, keys.Start = append(parts, Range{Start: keys.Start, End: boundary}), boundary
	}
	return append(parts, keys)
}

// isRegionStart reports whether the owner of key serves the cached route that
// starts at key.
func (t *Table) isRegionStart(ctx context.Context, key []byte) bool {
	page := t.requestPage(ctx, clientrpc.ScanRequest{
		Target: clientrpc.Target{Key: key}, Range: row.Range{Start: key, End: row.AppendSuccessor(nil, key)},
		Selection: row.Selection{KeysOnly: true}, MaxRows: 1, MaxBytes: firstPageBytes,
	})
	defer pageBuffers.Put(page.buffer)
	region, found := t.findCachedRegion(clientrpc.Target{Key: key})
	return page.err == nil && found && bytes.Equal(region.Start, key) && region.Value.GetVersion() == page.trailer.RouteVersion
}
