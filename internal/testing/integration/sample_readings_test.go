package integration

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/backup"
	"github.com/kobalt-grid/regiondb/internal/protocol/objectstore"
)

// This file writes and checks what the samples hold since release 0.6.0.

const (
	readingsTableName, readingsBackupName = "readings", "readings-backup"
	// Each window has sampleReadingCount readings of each meter.
	sampleWindowCount, sampleMeterCount, sampleReadingCount = 2, 12, 400
	// This meter's large rows need row blocks, and give the first window the 1 MiB that it needs to close.
	imageMeter, imageCount, imageBytes = 9, 260, 4096
	sampleErasureDeadline              = 90 * 24 * time.Hour
)

var (
	readingsFamilies = []client.Family{{Name: family, MaxVersions: 2, TTL: 200 * 365 * 24 * time.Hour}}
	readingsSchema   = client.TableSchema{Key: "{meter:4}#{time:unix}", Family: family,
		Columns: "meter bigint, time timestamptz, image bytea, kwh numeric, pulses bigint binary, quality text, volts double precision binary"}
)

type sampleReading struct{ meter, window, index int }

// listSampleReadings returns the readings of the windows in [firstWindow, endWindow) in key order.
func listSampleReadings(firstWindow, endWindow int) (readings []sampleReading) {
	for meter := range sampleMeterCount {
		for window := firstWindow; window < endWindow; window++ {
			for index := range sampleReadingCount {
				readings = append(readings, sampleReading{meter, window, index})
			}
		}
	}
	return readings
}

// getTime leaves a gap after every 97 readings.
func (r sampleReading) getTime() time.Time {
	return time.Date(2020+r.window, time.January, 1, 0, 15*(r.index+r.index/97), 0, 0, time.UTC)
}

func (r sampleReading) formatKey() []byte {
	return fmt.Appendf(nil, "%04d#%d", r.meter, r.getTime().Unix())
}

// listCells returns a decimal with outliers, a counter, a sparse text and a float.
func (r sampleReading) listCells() (cells []client.Cell) {
	hash := xxh3.Hash(r.formatKey())
	addCell := func(qualifier string, value []byte) {
		cells = append(cells, client.Cell{Family: []byte(family), Qualifier: []byte(qualifier), Timestamp: r.getTime().UnixMicro() + int64(hash%1000), Value: value})
	}
	if r.meter == imageMeter && r.window == 0 && r.index < imageCount { // Images overlap, so the archive compresses them although no block does.
		var image []byte
		for len(image) < r.index+imageBytes {
			image = binary.BigEndian.AppendUint64(image, xxh3.Hash(image))
		}
		addCell("image", image[r.index:][:imageBytes])
	}
	addCell("kwh", fmt.Appendf(nil, "%d.%03d", hash%3+hash%50/49*9000, hash>>8%1000))
	addCell("pulses", binary.BigEndian.AppendUint64(nil, uint64(r.index)*700+hash>>20%300))
	if r.index%23 == 0 {
		addCell("quality", []byte([]string{"estimated", "late"}[r.index%2]))
	}
	addCell("volts", binary.BigEndian.AppendUint64(nil, math.Float64bits(float64(2200+hash>>32%200)/10)))
	return cells
}

// correct returns the mutation of the reading in the round, or nil, and the cells that it leaves.
func (r sampleReading) correct(round int, cells []client.Cell) (*client.Mutation, []client.Cell) {
	mutation := client.NewMutation(r.formatKey())
	switch r.index - 100*round {
	case 0:
		return mutation.DeleteRow(), nil
	case 1:
		return mutation.DeleteColumn(family, "volts"), cells[:len(cells)-1]
	case 2:
		index := slices.IndexFunc(cells, func(cell client.Cell) bool { return string(cell.Qualifier) == "kwh" })
		corrected := cells[index]
		corrected.Timestamp, corrected.Value = corrected.Timestamp+1, []byte("-0.500")
		return mutation.SetAt(family, "kwh", corrected.Timestamp, corrected.Value), slices.Insert(cells, index, corrected)
	}
	return nil, cells
}

// writeReadingsSample ingests a file for each time window. The corrections of round 1 end in a
// later file and in the backup, and those of round 2 in the log.
func writeReadingsSample(f *fixture, sampleDirectory string) {
	t, ctx, table := f.t, f.t.Context(), f.client.Table(readingsTableName)
	require.NoError(t, f.client.CreateTable(ctx, client.TableSpec{Name: readingsTableName, Families: readingsFamilies, ErasureDeadline: sampleErasureDeadline}))
	require.NoError(t, table.SetSchema(ctx, readingsSchema))
	for window := range sampleWindowCount {
		require.NoError(t, table.Ingest(ctx, client.SortedRun{Rows: func([]byte) iter.Seq2[*client.Mutation, error] {
			return func(yield func(*client.Mutation, error) bool) {
				for _, reading := range listSampleReadings(window, window+1) {
					mutation := client.NewMutation(reading.formatKey())
					for _, cell := range reading.listCells() {
						mutation.SetAt(family, string(cell.Qualifier), cell.Timestamp, cell.Value)
					}
					if !yield(mutation, nil) {
						return
					}
				}
			}
		}}))
	}
	regions, err := table.ListRegions(ctx)
	require.NoError(t, err)
	require.Greater(t, regions[0].FileBytes, uint64(imageCount*imageBytes))
	for round := 1; round <= 2; round++ {
		for _, reading := range listSampleReadings(0, sampleWindowCount) {
			if mutation, _ := reading.correct(round, reading.listCells()); mutation != nil {
				_, err := table.Mutate(ctx, mutation)
				require.NoError(t, err)
			}
		}
		if round == 1 {
			_, err := backup.Create(ctx, f.client, readingsTableName, objectstore.Directory(filepath.Join(sampleDirectory, readingsBackupName)), backup.Options{})
			require.NoError(t, err)
		}
	}
}

func requireReadingsSample(f *fixture, sampleDirectory string) {
	t, ctx, table := f.t, f.t.Context(), f.client.Table(readingsTableName)
	requireSampleReadings(f, table, 2)
	require.NoError(t, table.Compact(ctx))
	requireSampleReadings(f, table, 2)
	_, err := backup.Restore(ctx, f.client, "restored_readings", objectstore.Directory(filepath.Join(sampleDirectory, readingsBackupName)), backup.RestoreOptions{})
	require.NoError(t, err)
	requireSampleReadings(f, f.client.Table("restored_readings"), 1)
}

func requireSampleReadings(f *fixture, table *client.Table, lastRound int) {
	t, ctx := f.t, f.t.Context()
	info, err := table.Describe(ctx)
	require.NoError(t, err)
	require.Equal(t, readingsFamilies, info.Families)
	require.Equal(t, sampleErasureDeadline, info.ErasureDeadline)
	schema, _ := info.GetSchema()
	require.Equal(t, readingsSchema, schema)

	var expectedRows, scannedRows []client.Row
	var keys [][]byte
	var lastWindowRowCount, lastWindowWattHours int64
	for _, reading := range listSampleReadings(0, sampleWindowCount) {
		expected := client.Row{Key: reading.formatKey(), Cells: reading.listCells()}
		for round := 1; round <= lastRound; round++ {
			_, expected.Cells = reading.correct(round, expected.Cells)
		}
		if keys = append(keys, expected.Key); expected.Cells == nil {
			continue
		}
		expectedRows = append(expectedRows, expected)
		if reading.window == sampleWindowCount-1 {
			wattHours, err := strconv.ParseInt(string(bytes.ReplaceAll(expected.GetValue(family, "kwh"), []byte("."), nil)), 10, 64)
			require.NoError(t, err)
			lastWindowRowCount, lastWindowWattHours = lastWindowRowCount+1, lastWindowWattHours+wattHours
		}
	}
	for row, err := range table.Scan(ctx, client.Range{}, client.ScanOptions{}) {
		require.NoError(t, err)
		scannedRows = append(scannedRows, row)
	}
	fetchedRows, err := table.MultiGet(ctx, keys, nil)
	require.NoError(t, err)
	for _, rows := range [][]client.Row{scannedRows, slices.DeleteFunc(fetchedRows, func(row client.Row) bool { return !row.Exists() })} {
		require.Len(t, rows, len(expectedRows))
		for index, expected := range expectedRows {
			require.Equal(t, expected.Key, rows[index].Key)
			require.Equal(t, expected.Cells, rows[index].Cells, "row %s", expected.Key)
		}
	}

	var totals []string
	lastWindow := client.TimeRange{Start: sampleReading{window: sampleWindowCount - 1}.getTime().UnixMicro()}
	for group, err := range table.Aggregate(ctx, client.Range{}, client.AggregateOptions{Family: family, Qualifier: "kwh", KeyTimes: lastWindow}) {
		require.NoError(t, err)
		totals = append(totals, fmt.Sprint(group.Count, " ", group.Sum))
	}
	require.Equal(t, []string{fmt.Sprintf("%d %d.%03d", lastWindowRowCount, lastWindowWattHours/1000, lastWindowWattHours%1000)}, totals)
}
