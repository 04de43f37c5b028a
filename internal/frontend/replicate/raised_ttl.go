package replicate

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/bulk"
	"github.com/kobalt-grid/regiondb/internal/frontend/consumer"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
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

// recordRaisedTTLs precedes the change of families at changes[0], after which the earlier TTLs are unknown.
func (w *copyWriter) recordRaisedTTLs(ctx context.Context, changes []client.Change) error {
	info, err := w.table.Describe(ctx)
	if err != nil {
		return err
	}
	earlierTTLs := map[string]time.Duration{}
	for _, family := range info.Families {
		if _, isRaised := consumer.FindRaisedTTL([]client.Family{family}, changes[0].Families); isRaised {
			earlierTTLs[family.Name] = family.TTL
		}
	}
	if len(earlierTTLs) > 0 {
		raiseTime, err := w.findLastExpiryTime(ctx, changes)
		if err == nil {
			err = w.expireCells(ctx, raiseTime)
		}
		if err != nil {
			return err
		}
	}
	maps.Copy(earlierTTLs, w.progress.EarlierTTLs)
	w.progress.EarlierTTLs = earlierTTLs
	return w.store.storeProgress(ctx, w.progress)
}

// findLastExpiryTime returns the highest TTL clock at which a region of the source applied the
// change of families at changes[0]. Some regions may report it after the pending round.
func (w *copyWriter) findLastExpiryTime(ctx context.Context, changes []client.Change) (expiryTime int64, _ error) {
	schemaVersion, reports := changes[0].SchemaVersion, consumer.FamilyReports{}
	if reports.AddChanges(changes); !reports.CoversKeys(schemaVersion, client.Range{}) {
		for batch, err := range w.source.ReadChanges(ctx, *w.progress.Pending, client.ChangeOptions{IgnoresRetention: true}) {
			if err != nil {
				return 0, err
			}
			if reports.AddChanges(batch.Changes); reports.CoversKeys(schemaVersion, client.Range{}) {
				break
			}
		}
	}
	for _, report := range reports[schemaVersion] {
		expiryTime = max(expiryTime, report.ExpiryTime)
	}
	return expiryTime, nil
}

// expireCells expires the cells of the copy that had expired in the source at raiseTime. The
// copy's cluster may freeze expiry or be behind, and the raised TTL would keep them.
func (w *copyWriter) expireCells(ctx context.Context, raiseTime int64) error {
	sourceNow, err := consumer.GetClusterTime(ctx, w.sourceCluster, "")
	if err != nil {
		return err
	}
	raiseTime = min(raiseTime, sourceNow.UnixMicroseconds) // Change times stay ahead after a backward step.
	now, err := consumer.GetClusterTime(ctx, w.store.cluster, "")
	if err != nil {
		return err
	}
	if now.UnixMicroseconds < raiseTime {
		return fmt.Errorf("the source raised a TTL at %s, but the destination's cluster time is only %s: %w",
			consumer.FormatTime(raiseTime), consumer.FormatTime(now.UnixMicroseconds), client.ErrUnavailable)
	}
	return consumer.AdvanceClocks(ctx, w.store.cluster, w.tableName, &pb.ClockAdvance{MinExpiryTime: raiseTime})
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
	info, err := w.describeSource(ctx)
	if err != nil {
		return err
	}
	for _, family := range info.Families {
		earlierTTL, isRaised := w.progress.EarlierTTLs[family.Name]
		if endTime := raiseTime.Add(expiryMargin - earlierTTL).UnixMicro(); isRaised && endTime > 0 {
			w.logger.Info("scanning the source for the cells that a raised TTL keeps", "family", family.Name, "earlier_ttl", earlierTTL.String())
			if err := w.recopyCells(ctx, family, endTime); errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrTableNotFound) {
				return fmt.Errorf("family %q was dropped during its scan: %w: %w", family.Name, err, client.ErrConflict) // The repeated round omits it.
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *copyWriter) recopyCells(ctx context.Context, family client.Family, endTime int64) error {
	var rows []client.Row
	sizeBytes := 0
	selection := client.Selection{Families: [][]byte{[]byte(family.Name)}, TimeRange: client.TimeRange{End: endTime}}
	err := bulk.ScanRows(ctx, w.source, client.Range{}, selection, func(scanned client.Row) error {
		if last := len(rows) - 1; last >= 0 && bytes.Equal(rows[last].Key, scanned.Key) {
			rows[last].Cells, sizeBytes = append(rows[last].Cells, scanned.Clone().Cells...), recopyBatchBytes
			return nil
		}
		if sizeBytes >= recopyBatchBytes {
			if err := w.writeUnchangedCells(ctx, rows); err != nil {
				return err
			}
			rows, sizeBytes = nil, 0
		}
		rows, sizeBytes = append(rows, scanned.Clone()), sizeBytes+len(scanned.Key)
		for _, cell := range scanned.Cells {
			sizeBytes += cellOverheadBytes + len(cell.Qualifier) + len(cell.Value)
		}
		return nil
	})
	if err != nil {
		return err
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
	if err := w.checkSourceHistory(ctx); err != nil {
		return err
	}
	changes := make([]client.Change, len(rows))
	for index, scanned := range rows {
		cells := slices.DeleteFunc(scanned.Cells, func(cell client.Cell) bool { return !isUnchanged[getAddress(scanned.Key, cell)] })
		changes[index] = client.Change{Kind: client.ChangePut, Key: scanned.Key, Cells: cells}
	}
	return w.writeRows(ctx, changes)
}
