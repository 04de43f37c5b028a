package bulk

import (
	"bytes"
	"context"
	"errors"
	"math"
	"sort"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/frontend/bulk/spool"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// baseline is the state of a key range of one region before a bulk import wrote to it.
type baseline struct {
	Keys client.Range `json:"keys"`
	// Timestamp is the region's clock. A resumed run gives it to cells without one, so later writes stay newer.
	Timestamp int64 `json:"timestamp"`
	clientrpc.IngestBaseline

	// needsServerTimestamp is set if the user has accepted that the remaining cells replace later writes.
	needsServerTimestamp bool
}

// readBaselines returns the current state of each region that has staged rows of keys, in key order.
func (s *stager) readBaselines(ctx context.Context, table *client.Table, keys client.Range) (baselines []baseline, _ error) {
	for {
		var firstKey []byte
		err := s.rows.VisitRange(keys, func(record []byte, _ spool.Origin) error {
			firstKey = bytes.Clone(row.GetRecordKey(record))
			return errStopped
		})
		if !errors.Is(err, errStopped) {
			return baselines, err
		}
		upload, state, err := extension.ReadIngestBaseline(ctx, extension.WithUnboundedUploadWait(table), firstKey)
		if err != nil {
			return nil, err
		}
		next := baseline{Keys: upload.Keys.Intersect(keys), Timestamp: upload.Timestamp, IngestBaseline: state}
		if baselines = append(baselines, next); bytes.Equal(next.Keys.End, keys.End) {
			return baselines, nil
		}
		keys.Start = next.Keys.End
	}
}

// narrowStoredTimestamp replaces the unknown bound of a region that has not read its files yet, unless it has a newer cell.
func (b *baseline) narrowStoredTimestamp(ctx context.Context, table *client.Table) error {
	if b.MaxStoredTimestamp != math.MaxInt64 {
		return nil
	}
	selection := &client.Selection{TimeRange: client.TimeRange{Start: b.Timestamp + 1}, KeysOnly: true}
	for _, err := range table.Scan(ctx, b.Keys, client.ScanOptions{Selection: selection, Limit: 1}) {
		if errors.Is(err, client.ErrInvalid) { // The row exceeds a reply.
			return nil
		}
		return err
	}
	b.MaxStoredTimestamp = b.Timestamp
	return nil
}

// findBaseline returns the one of baselines, which are those of a part, that contains a staged key.
func findBaseline(baselines []baseline, key []byte) *baseline {
	return &baselines[sort.Search(len(baselines)-1, func(index int) bool { return baselines[index].Keys.EndsAfter(key) })]
}
