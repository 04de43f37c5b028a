package generator

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/dataset"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/oracle"
)

// minRowDelaySleep is the accumulated row delay at which a scan sleeps. Shorter
// sleeps would overshoot by more than they last.
const minRowDelaySleep = 2 * time.Millisecond

// rowsPerYield scanned rows take about 50 µs to decode and check.
const rowsPerYield = 256

// neverWritten stands for the row of a key from AppendAbsentKey.
var neverWritten = dataset.Row{Meter: -1}

// reader is the part of a worker's state that only reads use.
type reader struct {
	checker *oracle.Checker
	// The visitors are method values, bound once to avoid an allocation per read.
	visitGetRow, visitScanRow driver.RowVisitor
	qualifiers                [][]byte
	bytes                     []byte

	// For a get: the requested keys, their rows, and how many are checked.
	keys         [][]byte
	rows         []dataset.Row
	checkedCount int

	// For a scan.
	scanChecker         oracle.ScanChecker
	rowDelay, delayDebt time.Duration
}

// beginRead starts the checker and returns the qualifiers to request.
func (w *worker) beginRead() [][]byte {
	r, columns := &w.reader, w.sampleColumns()
	r.checker.BeginRead(columns)
	if int(columns.Count) == w.dataset.Columns {
		return nil
	}
	r.qualifiers = r.qualifiers[:0]
	for column, qualifier := range w.dataset.Qualifiers {
		if columns.Contains(column, w.dataset.Columns) {
			r.qualifiers = append(r.qualifiers, qualifier)
		}
	}
	return r.qualifiers
}

// recordViolation keeps the first violation of the request.
func (w *worker) recordViolation(err error) {
	if err != nil && w.outcome.Violation == nil {
		w.outcome.Violation = err
	}
}

func (w *worker) sampleIsAbsent() bool {
	return w.random.Float64() < w.sampler.Operation.AbsentFraction
}

// prepareGet draws the key of a get, or the keys of a multi-get.
func (w *worker) prepareGet() [][]byte {
	r := &w.reader
	r.keys, r.rows, r.bytes, r.checkedCount = r.keys[:0], r.rows[:0], r.bytes[:0], 0
	w.addGetKey(w.request.Meter)
	for len(r.keys) < w.request.RowCount {
		w.addGetKey(w.sampleOwnMeter())
	}
	return r.keys
}

func (w *worker) sendGet(ctx context.Context) error {
	keys := w.prepareGet()
	if len(keys) == 1 {
		return w.client.Get(ctx, keys[0], w.beginRead(), w.reader.visitGetRow)
	}
	return w.client.MultiGet(ctx, keys, w.beginRead(), w.reader.visitGetRow)
}

func (w *worker) addGetKey(meter int) {
	r, row, start := &w.reader, w.sampleRow(meter), len(w.reader.bytes)
	if w.sampleIsAbsent() {
		r.bytes, row = w.dataset.AppendAbsentKey(r.bytes, row), neverWritten
	} else {
		r.bytes = w.dataset.AppendKey(r.bytes, row)
	}
	r.keys, r.rows = append(r.keys, r.bytes[start:]), append(r.rows, row)
}

func (w *worker) checkGetRow(key []byte, cells []driver.Cell) {
	r := &w.reader
	w.outcome.RowCount++
	offset := slices.IndexFunc(r.keys[r.checkedCount:], func(requested []byte) bool { return bytes.Equal(requested, key) })
	if offset < 0 || r.rows[r.checkedCount+offset] == neverWritten {
		w.recordViolation(fmt.Errorf("key %q was not requested, was repeated or never existed: %w", key, oracle.ErrUnexpectedRow))
		return
	}
	w.checkAbsentRows(r.checkedCount + offset)
	w.recordViolation(r.checker.CheckRow(r.rows[r.checkedCount], cells))
	r.checkedCount++
}

// checkAbsentRows checks the unchecked rows below index end as absent.
func (w *worker) checkAbsentRows(end int) {
	for r := &w.reader; r.checkedCount < end; r.checkedCount++ {
		if row := r.rows[r.checkedCount]; row != neverWritten {
			w.recordViolation(r.checker.CheckAbsent(row))
		}
	}
}

// prepareGetLatest scans one row backwards from just before the status row.
func (w *worker) prepareGetLatest() driver.Scan {
	r, meter := &w.reader, w.request.Meter
	status := dataset.Row{Meter: meter, Reading: dataset.Status}
	expected := oracle.Scan{First: dataset.Row{Meter: meter, Reading: dataset.Status - 1}, Last: dataset.Row{Meter: meter}, Reverse: true, Limit: 1}
	var startBytes int
	if w.sampleIsAbsent() {
		// The range between this meter's last row and the next meter is empty.
		r.bytes = w.dataset.AppendAbsentKey(r.bytes[:0], status)
		startBytes = len(r.bytes)
		r.bytes = dataset.AppendPrefix(r.bytes, meter+1)
		expected.First.Reading = -1
	} else {
		r.bytes = dataset.AppendPrefix(r.bytes[:0], meter)
		startBytes = len(r.bytes)
		r.bytes = w.dataset.AppendKey(r.bytes, status)
	}
	return w.beginScan(r.bytes[:startBytes], r.bytes[startBytes:], expected)
}

// prepareRangeScan scans from a reading toward either end of the table.
func (w *worker) prepareRangeScan() driver.Scan {
	r := &w.reader
	expected := oracle.Scan{First: w.sampleRow(w.request.Meter), Reverse: w.sampler.Operation.Reverse, Limit: w.request.RowCount}
	if expected.Reverse {
		r.bytes = w.dataset.AppendAbsentKey(r.bytes[:0], expected.First)
		return w.beginScan(nil, r.bytes, expected)
	}
	expected.Last = dataset.Row{Meter: w.dataset.Meters - 1, Reading: dataset.Status}
	r.bytes = w.dataset.AppendKey(r.bytes[:0], expected.First)
	return w.beginScan(r.bytes, nil, expected)
}

// scanMeters reads the same readings of consecutive meters, with one scan after another.
func (w *worker) scanMeters(ctx context.Context) error {
	r, rowCount, firstReading := &w.reader, w.request.RowCount, w.sampleFirstReading()
	for offset := range w.sampler.Operation.MeterCount {
		meter := (w.request.Meter + offset) % w.dataset.Meters
		expected := oracle.Scan{First: dataset.Row{Meter: meter, Reading: firstReading}, Last: dataset.Row{Meter: meter, Reading: firstReading + rowCount - 1}}
		r.bytes = w.dataset.AppendAbsentKey(w.dataset.AppendKey(r.bytes[:0], expected.First), expected.Last)
		if err := w.sendScan(ctx, w.beginScan(r.bytes[:dataset.KeyBytes], r.bytes[dataset.KeyBytes:], expected)); err != nil {
			return err
		}
		w.recordViolation(r.scanChecker.CheckEnd())
	}
	return nil
}

func (w *worker) beginScan(start, end []byte, expected oracle.Scan) driver.Scan {
	r := &w.reader
	scan := driver.Scan{Start: start, End: end, Reverse: expected.Reverse, Limit: expected.Limit, Columns: w.beginRead()}
	r.scanChecker = r.checker.BeginScan(expected)
	r.rowDelay, r.delayDebt = w.sampler.Operation.GetRowDelay().ToDuration(), 0
	return scan
}

func (w *worker) sendScan(ctx context.Context, scan driver.Scan) error {
	err := w.client.Scan(ctx, scan, w.reader.visitScanRow)
	time.Sleep(w.reader.delayDebt)
	return err
}

func (w *worker) checkScanRow(key []byte, cells []driver.Cell) {
	r := &w.reader
	w.outcome.RowCount++
	w.recordViolation(r.scanChecker.CheckNext(key, cells))
	if w.outcome.RowCount%rowsPerYield == 0 {
		w.yieldThread()
	}
	r.delayDebt += r.rowDelay
	if r.delayDebt >= minRowDelaySleep {
		sleepStart := time.Now()
		time.Sleep(r.delayDebt)
		r.delayDebt -= time.Since(sleepStart)
	}
}
