package replicate

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/consumer"
)

// The copy raises a TTL later than the source did, and meanwhile expires cells that the source
// keeps. No change describes those cells, so the round that raises the TTL reads them from the source.

const (
	// expiryMargin exceeds the difference between the cluster times of two servers.
	expiryMargin = time.Second
	// recopyBatchBytes is the memory of the scanned rows that are written together.
	recopyBatchBytes = 8 << 20
	// cellOverheadBytes is the memory of a client.Cell.
	cellOverheadBytes = 80
)

// recordRaisedTTLs precedes the change of families, after which the earlier TTLs are unknown.
func (w *copyWriter) recordRaisedTTLs(ctx context.Context, next []client.Family) error {
	info, err := w.table.Describe(ctx)
	if err != nil {
		return err
	}
	earlierTTLs := map[string]time.Duration{}
	for _, family := range info.Families {
		if _, isRaised := consumer.FindRaisedTTL([]client.Family{family}, next); isRaised {
			earlierTTLs[family.Name] = family.TTL
		}
	}
	maps.Copy(earlierTTLs, w.progress.EarlierTTLs)
	w.progress.EarlierTTLs = earlierTTLs
	return w.store.storeProgress(ctx, w.progress)
}

// recopyExpiredCells follows the other writes of the pending round.
func (w *copyWriter) recopyExpiredCells(ctx context.Context) error {
	if len(w.progress.EarlierTTLs) == 0 {
		return nil
	}
	raiseTime, err := w.store.getStoreTime(ctx)
	if err != nil {
		return err
	}
	info, err := w.source.Describe(ctx)
	if err != nil {
		return err
	}
	for _, family := range info.Families {
		earlierTTL, isRaised := w.progress.EarlierTTLs[family.Name]
		if endTime := raiseTime.Add(expiryMargin - earlierTTL).UnixMicro(); isRaised && endTime > 0 {
			w.logger.Info("scanning the source for the cells that a raised TTL keeps", "family", family.Name, "earlier_ttl", earlierTTL.String())
			if err := w.recopyCells(ctx, &client.Selection{Families: [][]byte{[]byte(family.Name)}, TimeRange: client.TimeRange{End: endTime}}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *copyWriter) recopyCells(ctx context.Context, selection *client.Selection) error {
	var rows []client.Row
	sizeBytes := 0
	for scanned, err := range w.source.Scan(ctx, client.Range{}, client.ScanOptions{Selection: selection}) {
		if err != nil {
			return err
		}
		rows, sizeBytes = append(rows, scanned.Clone()), sizeBytes+len(scanned.Key)
		for _, cell := range scanned.Cells {
			sizeBytes += cellOverheadBytes + len(cell.Qualifier) + len(cell.Value)
		}
		if sizeBytes >= recopyBatchBytes {
			if err := w.writeUnchangedCells(ctx, rows); err != nil {
				return err
			}
			rows, sizeBytes = nil, 0
		}
	}
	return w.writeUnchangedCells(ctx, rows)
}

// writeUnchangedCells leaves the cells that were written after the pending round to their own
// rounds. The others of rows, which ascend by key, were in the source at the end of this one.
func (w *copyWriter) writeUnchangedCells(ctx context.Context, rows []client.Row) error {
	if len(rows) == 0 {
		return nil
	}
	type address struct {
		key, family, qualifier string
		timestamp              int64
	}
	getAddress := func(key []byte, cell client.Cell) address {
		return address{string(key), string(cell.Family), string(cell.Qualifier), cell.Timestamp}
	}
	isUnchanged := map[address]bool{}
	for _, scanned := range rows {
		for _, cell := range scanned.Cells {
			isUnchanged[getAddress(scanned.Key, cell)] = true
		}
	}
	cursor := w.progress.Pending.Clip(newKeyRange(rows[0].Key, rows[len(rows)-1].Key))
	for batch, err := range w.source.ReadChanges(ctx, cursor, client.ChangeOptions{}) {
		if err != nil {
			return err
		}
		for _, later := range batch.Changes {
			for _, cell := range later.Cells {
				delete(isUnchanged, getAddress(later.Key, cell))
			}
		}
	}
	changes := make([]client.Change, len(rows))
	for index, scanned := range rows {
		cells := slices.DeleteFunc(scanned.Cells, func(cell client.Cell) bool { return !isUnchanged[getAddress(scanned.Key, cell)] })
		changes[index] = client.Change{Kind: client.ChangePut, Key: scanned.Key, Cells: cells}
	}
	return w.table.ApplyChanges(ctx, changes)
}
