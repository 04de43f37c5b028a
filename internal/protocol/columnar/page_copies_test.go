package columnar

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// appendRowText encodes a row for a comparison. With overwritesRow it then clears all that the row can reach.
func appendRowText(text, key []byte, cells []row.Cell, overwritesRow bool) []byte {
	text = row.AppendBytes(text, key)
	for _, cell := range cells {
		text = row.AppendBytes(binary.AppendVarint(row.AppendBytes(row.AppendBytes(text, cell.Family), cell.Qualifier), cell.Timestamp), cell.Value)
	}
	if overwritesRow {
		clear(key[:cap(key)])
		for _, cell := range cells {
			clear(cell.Family[:cap(cell.Family)])
			clear(cell.Qualifier[:cap(cell.Qualifier)])
			clear(cell.Value[:cap(cell.Value)])
		}
		clear(cells[:cap(cells)])
	}
	return text
}

// copyChecker keeps its decoders from page to page, as a client does.
type copyChecker struct {
	decoder SeriesDecoder
	copier  row.Copier
}

// requireCopiesMatchRecords compares the rows up to the first that is malformed as a record.
func (c *copyChecker) requireCopiesMatchRecords(t *testing.T, page []byte, expectedCount int) {
	var reader row.PageReader
	var expected, actual []byte
	isValid := true
	for reader.ResetWithSeries(page, &c.decoder); isValid && reader.Next(); {
		cells, err := reader.Row.AppendCells(nil)
		if isValid = err == nil && len(reader.Row.Key) > 0; isValid {
			expected = appendRowText(expected, reader.Row.Key, cells, false)
		}
	}
	isValid = isValid && reader.Err() == nil
	c.copier.Reset()
	reader.ResetWithSeries(page, &c.decoder)
	copies, err := c.copier.CopyRows(&reader, expectedCount)
	for ; copies.GetRowCount() > 0; copies, err = c.copier.CopyRows(&reader, expectedCount) {
		require.LessOrEqual(t, copies.GetRowCount(), expectedCount)
		for index := range copies.GetRowCount() {
			key, cells := copies.GetRow(index)
			actual = appendRowText(actual, key, cells, true)
		}
	}
	if !bytes.HasPrefix(actual, expected) || isValid && (len(actual) != len(expected) || err != nil || reader.Err() != nil) {
		t.Fatalf("page=%x expectedCount=%d: copies differ from the records; err=%v", page, expectedCount, err)
	}
}

// drawTextKeyedPage has stored and encoded series, whose keys have each suffix format and several lengths.
func drawTextKeyedPage(random *rand.Rand) []byte {
	var writer Writer
	format, step := [...]SuffixFormat{5, 10, 18, binarySuffix, timeSuffix, zonedTimeSuffix, spacedTimeSuffix}[random.IntN(7)], 1+random.Uint64N(1<<random.IntN(26))
	columnCount, maxDigitCount, isIrregular := 1+random.IntN(12), 1+random.IntN(16), random.IntN(2) == 0
	if format == 5 {
		step = 1 + step%100
	}
	for meter := range 1 + random.IntN(4) {
		prefix, suffix := append(bytes.Repeat([]byte{'a' + byte(meter)}, 1+random.IntN(40)), '#'), random.Uint64N(format.getMaxNumber()/2)
		for range 1 + random.IntN(150) {
			var builder row.Builder
			var delta row.Delta
			for column := range columnCount {
				value := Format{Kind: KindDecimal, Length: 1, Scale: 2}.AppendValue(nil, drawDecimalNumber(random, maxDigitCount))
				if column%3 == 2 {
					value = binary.BigEndian.AppendUint64(nil, random.Uint64N(1000))
				}
				builder.AddCell(&row.Cell{Family: []byte("m"), Qualifier: []byte{'a' + byte(column)}, Timestamp: int64(suffix >> 1), Value: value})
			}
			builder.Build(format.AppendSuffix(slices.Clip(prefix), suffix), &delta)
			writer.Add(&delta)
			if suffix += step; isIrregular {
				suffix += random.Uint64N(step)
			}
		}
	}
	var block Block
	if err := block.Reset(writer.Finish(nil)); err != nil {
		panic(err)
	}
	page, isReverse := row.PageBuilder{PermitsSeries: true}, random.IntN(2) == 0
	block.AppendAsSeries(&page, isReverse)
	var rows RowDecoder
	rows.Reset(&block, AllColumns, 0, block.count)
	page.SetLayout(block.layout)
	for count := 0; count < block.count; {
		if isReverse {
			count += rows.AppendRecords(&page, block.count-1-count, -1, block.count, maxSeriesBytes)
		} else {
			count += rows.AppendRecords(&page, count, 1, block.count, maxSeriesBytes)
		}
	}
	return page.GetPage()
}

func TestCopiesOfSeriesMatchTheirRecords(t *testing.T) {
	runWithAndWithoutKernels(t, func(t *testing.T) {
		const pageCount, damageCount = 60, 8
		random := rand.New(rand.NewPCG(2, 0))
		var checker copyChecker
		for pageIndex := range pageCount {
			page := drawTextKeyedPage(random)
			if pageIndex%3 == 0 {
				page = drawSeriesPage(t, random)
			}
			for attempt := range damageCount {
				damaged := slices.Clip(slices.Clone(page))
				if attempt > 0 {
					damaged[random.IntN(min(len(page), 200))] ^= 1 << random.IntN(8)
				}
				checker.requireCopiesMatchRecords(t, damaged, 1+random.IntN(1<<random.IntN(12)))
			}
		}
	})
}

func FuzzCopiesOfSeries(f *testing.F) {
	random := rand.New(rand.NewPCG(3, 0))
	for seedCount := 0; seedCount < 8; {
		if page := drawTextKeyedPage(random); len(page) < 600 {
			f.Add(page, uint8(20))
			seedCount++
		}
	}
	f.Fuzz(func(t *testing.T, page []byte, expectedCount uint8) {
		new(copyChecker).requireCopiesMatchRecords(t, page, 1+int(expectedCount))
	})
}
