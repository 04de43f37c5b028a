package columnar

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// drawDecimalNumber often has zeros at its end, or is next to a power of ten.
func drawDecimalNumber(random *rand.Rand, maxDigitCount int) int64 {
	unit, limit := powersOfTen[random.IntN(maxDigitCount+1)], powersOfTen[random.IntN(maxDigitCount+1)]
	number := [...]int64{random.Int64N(limit), random.Int64N(limit) / unit * unit, limit - 1, limit}[random.IntN(4)]
	if random.IntN(8) == 0 {
		return -number
	}
	return number
}

func TestDecimalCellsMatchSingleValues(t *testing.T) {
	if !hasKernels {
		t.Skip("the processor has no kernels")
	}
	random, inputPage, outputPage := rand.New(rand.NewPCG(1, 1)), mapGuardedPage(t), mapGuardedPage(t)
	for range 100_000 {
		format := Format{Kind: KindDecimal, Scale: uint8(random.IntN(8))}
		format.Length, format.MinScale = uint8(1+random.IntN(8-int(format.Scale))), uint8(random.IntN(int(format.Scale)+1))
		count, stride, maxDigitCount := minDecimalKernelCount+random.IntN(10), 1+random.IntN(3), random.IntN(10)
		numbers := unsafe.Slice((*int64)(unsafe.Pointer(&inputPage[len(inputPage)-8*count])), count)
		for index := range numbers {
			numbers[index] = drawDecimalNumber(random, maxDigitCount)
		}
		if random.IntN(50) == 0 {
			numbers[random.IntN(count)] = [...]int64{math.MinInt64, math.MaxInt64, 1<<32 + 5}[random.IntN(3)]
		}
		outputCount := (count-1)*stride + 1
		output := unsafe.Slice((*shortCell)(unsafe.Pointer(&outputPage[len(outputPage)-len(shortCell{})*outputCount])), outputCount)
		isShort := !slices.ContainsFunc(numbers, func(number int64) bool {
			integer, _, _ := strings.Cut(string(format.AppendValue(nil, number)), ".")
			return number <= -1e8 || number >= 1e8 || len(integer) > 7
		})
		require.Equal(t, isShort, format.putDecimalCells(output, stride, numbers), "%+v %v", format, numbers)
		for index := 0; isShort && index < count; index++ {
			if cell, expected := output[index*stride], format.AppendValue(nil, numbers[index]); int(cell[0]) != len(expected)<<cellFlagBits || string(cell[1:1+len(expected)]) != string(expected) {
				t.Fatalf("format=%+v number=%d: cell=%q, expected value %q", format, numbers[index], cell, expected)
			}
		}
	}
}

func TestSeriesRecordsMatchSingleValues(t *testing.T) {
	runWithAndWithoutKernels(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 1))
		var series rowSeries
		for range 1000 {
			count := 1 + random.IntN(3*windowRowCount)
			series.prefix, series.format, series.isReverse = []byte(strings.Repeat("m", 1+random.IntN(1+random.IntN(150)))), SuffixFormat(random.IntN(int(spacedTimeSuffix)+1)), random.IntN(2) == 0
			series.suffixes, series.timestamps = make([]int64, count), make([]int64, count)
			series.cells = make([]seriesCell, [...]int{1, 2, 3, 8, MaxColumnCount}[random.IntN(5)])
			otherKindOdds, hasWords := 1+random.IntN(1+random.IntN(200)), random.IntN(4) == 0
			for position := range series.cells {
				cell := &series.cells[position]
				cell.Format, cell.numbers = Format{Kind: KindDecimal, Length: 1, Scale: 3, MinScale: uint8(random.IntN(4))}, make([]int64, count)
				for index := range count {
					cell.numbers[index] = drawDecimalNumber(random, 6)
				}
				if hasWords {
					cell.Format = wordFormat
				} else if random.IntN(otherKindOdds) == 0 {
					cell.Format = [...]Format{{Kind: KindInteger, Length: 3}, {Kind: KindFloat, Scale: 2}, {}, cell.Format}[random.IntN(4)]
					cell.numbers[random.IntN(count)], cell.value = 1e12, []byte(strings.Repeat("v", random.IntN(20)))
				}
			}
			var expected []byte
			firstSuffix, suffixStep := random.Int64N(1<<random.IntN(63)), random.Int64N(1<<random.IntN(30))
			maxBytes, expectedCount := 1+random.IntN(1<<random.IntN(20)), 0
			for index := range count {
				if series.isReverse {
					index = count - 1 - index
				}
				series.suffixes[index], series.timestamps[index] = firstSuffix+suffixStep*int64(index), random.Int64()
				record := row.Row{Key: series.format.AppendSuffix(slices.Clip(series.prefix), uint64(series.suffixes[index])), MinTimestamp: series.timestamps[index]}
				for _, cell := range series.cells {
					value := cell.AppendValue(nil, cell.numbers[index])
					if cell.Kind == KindBytes {
						value = cell.value
					}
					record.Data = append(append(record.Data, byte(len(value))<<cellFlagBits), value...)
				}
				if len(expected) < maxBytes {
					expected, expectedCount = record.AppendRecord(expected), expectedCount+1
				}
			}
			records, recordCount := series.appendRecords(nil, maxBytes)
			require.Equal(t, expectedCount, recordCount)
			require.True(t, slices.Equal(expected, records), "count=%d cells=%d isReverse=%t", count, len(series.cells), series.isReverse)
		}
	})
}
