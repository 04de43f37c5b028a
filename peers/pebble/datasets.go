package main

import (
	"encoding/binary"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
)

const (
	meterCount       = 375
	readingColumns   = 8
	valueBytes       = 8
	scanRowCount     = 20_000
	firstReadingTime = 1_700_000_000
	readingInterval  = 900
)

type dataset struct {
	name       string
	load       func(store)
	operations []operation
}

type operation struct {
	name string
	// run performs one read and returns its units: rows for a long scan, else 1.
	run func(store, *keyGenerator) int
}

// keyGenerator formats keys and values in reused buffers.
type keyGenerator struct {
	*rand.Rand
	key, otherKey, values []byte
}

func newKeyGenerator(seed uint64) *keyGenerator {
	return &keyGenerator{Rand: rand.New(rand.NewPCG(seed, 1)), key: []byte("0000000000#0000000000"), otherKey: []byte("0000000000#status")}
}

func formatDigits(digits []byte, value int) []byte {
	for index := len(digits) - 1; index >= 0; index, value = index-1, value/10 {
		digits[index] = byte('0' + value%10)
	}
	return digits
}

func (g *keyGenerator) formatReadingKey(meter, reading int) []byte {
	formatDigits(g.key[:10], meter)
	formatDigits(g.key[11:], firstReadingTime+reading*readingInterval)
	return g.key
}

func (g *keyGenerator) formatStatusKey(meter int) []byte {
	formatDigits(g.otherKey[:10], meter)
	return g.otherKey
}

// drawValues returns three rising counters, three noisy gauges and two flags.
func (g *keyGenerator) drawValues(meter, reading int) []byte {
	g.values = g.values[:0]
	for column := range readingColumns {
		value := 0
		if column < 3 {
			value = meter*100_003*(column+1) + reading*250 + g.IntN(250)
		} else if column < 6 {
			value = 230_000 + g.IntN(4000)
		}
		g.values = binary.BigEndian.AppendUint64(g.values, uint64(value))
	}
	return g.values
}

// writeReadings writes the readings [start, end) of every meter, in time order.
func writeReadings(target store, keys *keyGenerator, start, end int) {
	for reading := start; reading < end; reading++ {
		for meter := range meterCount {
			target.putRow(keys.formatReadingKey(meter, reading), keys.drawValues(meter, reading), 0, readingColumns)
		}
	}
}

// requireRowCount returns 1, the units of a short read.
func requireRowCount(expected, actual int) int {
	if actual != expected {
		log.Fatalf("read returned %d rows, expected %d", actual, expected)
	}
	return 1
}

func newScanOperation(name string, reverse bool, columnCount int) operation {
	return operation{name, func(target store, keys *keyGenerator) int {
		start, end := keys.formatReadingKey(keys.IntN(meterCount/3), 0), []byte(nil)
		if reverse {
			start, end = nil, keys.formatReadingKey(meterCount-keys.IntN(meterCount/3), 0)
		}
		return scanRowCount * requireRowCount(scanRowCount, target.scanRows(start, end, reverse, scanRowCount, columnCount))
	}}
}

func newLatestOperation(rowCount int) operation {
	return operation{fmt.Sprintf("reverse scan of %d", rowCount), func(target store, keys *keyGenerator) int {
		meter := keys.IntN(meterCount)
		return requireRowCount(rowCount, target.scanRows(keys.formatReadingKey(meter, 0), keys.formatStatusKey(meter), true, rowCount, readingColumns))
	}}
}

// newSliceDataset has a million rows. Each file holds one time slice of every
// meter; with more than one, a last file deletes every other row.
func newSliceDataset(name string, fileCount int) dataset {
	readingsPerFile := 2666 / fileCount
	readingCount, liveStep := readingsPerFile*fileCount, min(fileCount, 2)
	load := func(target store) {
		keys := newKeyGenerator(0)
		for file := range fileCount {
			writeReadings(target, keys, file*readingsPerFile, (file+1)*readingsPerFile)
			target.flushMemtable()
		}
		if fileCount > 1 {
			for index := range meterCount * (readingCount / 2) {
				target.deleteRow(keys.formatReadingKey(index/(readingCount/2), index%(readingCount/2)*2+1))
			}
			target.flushMemtable()
		}
	}
	drawLiveKey := func(keys *keyGenerator) []byte {
		return keys.formatReadingKey(keys.IntN(meterCount), keys.IntN(readingCount/liveStep)*liveStep)
	}
	return dataset{name, load, []operation{
		{"get", func(target store, keys *keyGenerator) int {
			return requireRowCount(1, target.getRow(drawLiveKey(keys), readingColumns))
		}},
		{"get, absent", func(target store, keys *keyGenerator) int {
			key := drawLiveKey(keys)
			key[len(key)-1] = '1'
			return requireRowCount(0, target.getRow(key, readingColumns))
		}},
		{"get, 2 columns", func(target store, keys *keyGenerator) int {
			return requireRowCount(1, target.getRow(drawLiveKey(keys), 2))
		}},
		newScanOperation("scan, per row", false, readingColumns),
		newScanOperation("reverse scan, per row", true, readingColumns),
		newScanOperation("scan of 2 columns, per row", false, 2),
		newLatestOperation(1), newLatestOperation(10),
	}}
}

// newBacklogDataset has historyCount readings per meter in three files, then fileCount
// files that each append a reading, rewrite the status rows, and change changedFraction
// of the history: four overwrites for three deletes. The memtable has a newer reading
// and status update.
func newBacklogDataset(name string, historyCount, fileCount int, changedFraction float64) dataset {
	changeCount := int(math.Round(changedFraction * float64(meterCount*historyCount)))
	load := func(target store) {
		keys := newKeyGenerator(0)
		for file := range 3 + fileCount {
			if file < 3 {
				writeReadings(target, keys, file*historyCount/3, (file+1)*historyCount/3)
			} else {
				writeReadings(target, keys, historyCount+file-3, historyCount+file-2)
			}
			for meter := range meterCount {
				target.putRow(keys.formatStatusKey(meter), keys.drawValues(meter, file), 0, readingColumns)
			}
			for index := 0; file >= 3 && index < changeCount; index++ {
				meter, reading := keys.IntN(meterCount), keys.IntN(historyCount)
				if index%7 < 4 {
					target.putRow(keys.formatReadingKey(meter, reading), keys.drawValues(meter, reading), 0, readingColumns)
				} else {
					target.deleteRow(keys.formatReadingKey(meter, reading))
				}
			}
			target.flushMemtable()
		}
		writeReadings(target, keys, historyCount+fileCount, historyCount+fileCount+1)
		for meter := range meterCount {
			target.putRow(keys.formatStatusKey(meter), keys.drawValues(meter, 0), 2*(meter%4), 2)
		}
	}
	return dataset{name, load, []operation{
		{"get", func(target store, keys *keyGenerator) int {
			target.getRow(keys.formatReadingKey(keys.IntN(meterCount), keys.IntN(historyCount+fileCount)), readingColumns)
			return 1
		}},
		{"get, status row", func(target store, keys *keyGenerator) int {
			return requireRowCount(1, target.getRow(keys.formatStatusKey(keys.IntN(meterCount)), readingColumns))
		}},
		newLatestOperation(1), newScanOperation("scan, per row", false, readingColumns),
	}}
}

// newCellDataset has rows of columnCount columns with versionCount versions each,
// written over four files. A read takes the newest version of readCount columns.
func newCellDataset(name string, rowCount, columnCount, versionCount, readCount int) dataset {
	const fileCount = 4
	load := func(target store) {
		keys, qualifier := newKeyGenerator(0), make([]byte, 7)
		for file := range fileCount {
			for meter := range rowCount {
				for cell := file; cell < columnCount*versionCount; cell += fileCount {
					value := keys.drawValues(meter, cell)[:valueBytes]
					target.putCell(keys.formatStatusKey(meter), formatDigits(qualifier, cell/versionCount), int64(1+cell%versionCount), value)
				}
			}
			target.flushMemtable()
		}
	}
	start, end := make([]byte, 7), make([]byte, 7)
	return dataset{name, load, []operation{{fmt.Sprintf("get, newest of %d columns", readCount), func(target store, keys *keyGenerator) int {
		first := keys.IntN(columnCount - readCount + 1)
		return requireRowCount(1, target.getCells(keys.formatStatusKey(keys.IntN(rowCount)), formatDigits(start, first), formatDigits(end, first+readCount)))
	}}}}
}

func listDatasets() []dataset {
	return []dataset{
		newSliceDataset("1 file", 1),
		newSliceDataset("31 files, deletes", 31),
		newSliceDataset("64 files, deletes", 64),
		newSliceDataset("128 files, deletes", 128),
		newBacklogDataset("backlog control", 200, 0, 0),
		newBacklogDataset("backlog of 32", 200, 32, 0.035),
		newBacklogDataset("backlog of 64", 200, 64, 0.035),
		newBacklogDataset("backlog of 128", 200, 128, 0.035),
		newBacklogDataset("sparse backlog control", 2666, 0, 0),
		newBacklogDataset("sparse backlog of 32", 2666, 32, 0.0035),
		newCellDataset("wide rows, 200,000 columns", 4, 200_000, 1, 10),
		newCellDataset("many versions, 1,000", 100, 8, 1000, 8),
	}
}
