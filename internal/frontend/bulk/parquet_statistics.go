package bulk

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/bloom"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// maxBloomFilterBytes bounds the Bloom filters of one row group in memory. A larger one is not checked.
const maxBloomFilterBytes = 64 << 20

var errParquetMismatch = errors.New("the file is damaged, or its writer recorded wrong metadata; --ignore-parquet-mismatch imports the values as they are")

// statisticsChecker compares the values of a column chunk with its statistics, those of its
// pages, and its Bloom filter. They are the only redundancy of a page without a checksum.
type statisticsChecker struct {
	// compareValues is nil if the type has no reliable order.
	compareValues func(a, b parquet.Value) int
	chunk         valueSummary
	// pages begins with the page of the next value.
	pages  []valueSummary
	filter bloom.SplitBlockFilter
	// expectedBytes is 0, or the total length of the byte arrays.
	expectedBytes, actualBytes int64
	encoded                    []byte
}

// valueSummary has the statistics of a page or a chunk, and what its values have shown.
type valueSummary struct {
	// An unknown bound is null. An exact bound must occur among the values.
	minimum, maximum           parquet.Value
	lacksMinimum, lacksMaximum bool
	// expectedNullCount is 0 if it is unknown.
	expectedNullCount, nullCount, remainingCount int64
}

func newStatisticsChecker(file *parquet.File, groupIndex, columnIndex int) (*statisticsChecker, error) {
	columns := file.Metadata().RowGroups[groupIndex].Columns
	column, columnType := &columns[columnIndex], file.Root().Columns()[columnIndex].Type()
	chunk := &column.MetaData
	checker := &statisticsChecker{compareValues: selectComparison(file, columnIndex), expectedBytes: chunk.SizeStatistics.UnencodedByteArrayDataBytes}
	var index format.ColumnIndex
	if column.ColumnIndexOffset > 0 {
		if _, err := decodeThriftAt(file, column.ColumnIndexOffset, &index); err != nil {
			index = format.ColumnIndex{} // No value depends on it, and parquet.js omits a required field.
		}
	}
	hasChecksums, hasDictionary := true, false
	err := visitPages(file, chunk, func(page *parquetPage) error {
		hasChecksums = hasChecksums && page.header.CRC != 0
		if page.encoding == format.DeltaByteArray { // Arrow then records fewer bytes than the values have.
			checker.expectedBytes = 0
		}
		statistics := page.header.DataPageHeader.V.Statistics
		switch pageIndex := len(checker.pages); {
		case page.header.Type == format.DictionaryPage:
			hasDictionary = true
			return nil
		case pageIndex < min(len(index.MinValues), len(index.MaxValues)):
			statistics = format.Statistics{MinValue: index.MinValues[pageIndex], MaxValue: index.MaxValues[pageIndex]}
		case page.header.Type == format.DataPageV2:
			statistics = page.header.DataPageHeaderV2.V.Statistics
		}
		checker.pages = append(checker.pages, newValueSummary(columnType.Kind(), statistics, int64(page.valueCount)))
		return nil
	})
	statistics := chunk.Statistics
	// The deprecated bounds have a signed order, or from fastparquet that of a dictionary's categories.
	if statistics.MinValue == nil && statistics.MaxValue == nil && !hasDictionary && hasSignedOrder(columnType) {
		statistics.MinValue, statistics.MaxValue = statistics.Min, statistics.Max
	}
	if strings.HasPrefix(file.Metadata().CreatedBy, "DuckDB") && chunk.Type == format.ByteArray && hasDictionary && chunk.BloomFilterOffset == 0 {
		statistics.IsMinValueExact.V, statistics.IsMaxValueExact.V = false, false // The bounds of an enum include its unused members.
	}
	checker.chunk = newValueSummary(columnType.Kind(), statistics, chunk.NumValues)
	if hasChecksums { // Only the footer can be damaged.
		checker.pages = nil
	} else if err == nil && chunk.BloomFilterOffset > 0 && chunk.Type != format.Boolean {
		checker.filter, err = readBloomFilter(file, chunk.BloomFilterOffset, maxBloomFilterBytes/len(columns))
	}
	return checker, err
}

// decodeThriftAt returns a reader of the bytes after target.
func decodeThriftAt(file *parquet.File, offset int64, target any) (io.Reader, error) {
	content := bufio.NewReader(io.NewSectionReader(file, offset, file.Size()-offset))
	return content, thrift.NewDecoder(new(thrift.CompactProtocol).NewReader(content)).Decode(target)
}

// readBloomFilter returns nil for a filter that is compressed or exceeds limitBytes.
func readBloomFilter(file *parquet.File, offset int64, limitBytes int) (bloom.SplitBlockFilter, error) {
	var header format.BloomFilterHeader
	content, err := decodeThriftAt(file, offset, &header)
	if _, isUncompressed := header.Compression.Value.(*format.BloomFilterUncompressed); err != nil || !isUncompressed || header.NumBytes < 0 || int(header.NumBytes) > limitBytes {
		return nil, err
	}
	filter := make(bloom.SplitBlockFilter, header.NumBytes/bloom.BlockSize)
	_, err = io.ReadFull(content, filter.Bytes())
	return filter, err
}

func getAnnotation(columnType parquet.Type) any {
	if logical := columnType.LogicalType(); logical != nil {
		return logical.Value
	}
	return nil
}

func hasSignedOrder(columnType parquet.Type) bool {
	integer, isInteger := getAnnotation(columnType).(*format.IntType)
	return columnType.Kind() < parquet.ByteArray && (!isInteger || integer.IsSigned)
}

func selectComparison(file *parquet.File, columnIndex int) func(a, b parquet.Value) int {
	columnType := file.Root().Columns()[columnIndex].Type()
	if writer := file.Metadata().CreatedBy; columnType.Kind() >= parquet.ByteArray && (writer == "parquet.js" || writer == "@dsnp/parquetjs") {
		return nil // They compare the JavaScript values instead of the bytes.
	}
	// Polars up to 1.33, which states no version, has wrong bounds for unsigned integers, wide decimals and floats beside a NaN.
	isOldPolars := file.Metadata().CreatedBy == "Polars" || strings.HasPrefix(file.Metadata().CreatedBy, "Arrow2")
	switch logical := getAnnotation(columnType).(type) {
	case *format.IntType:
		if isOldPolars && !logical.IsSigned {
			return nil
		}
	case nil:
		if isOldPolars && (columnType.Kind() == parquet.Float || columnType.Kind() == parquet.Double) {
			return nil
		}
		if columnType.Kind() == parquet.Int96 || file.Metadata().Schema[columnIndex+1].ConvertedType.Valid { // The latter is an interval.
			return nil
		}
	case *format.NullType, *format.Float16Type:
		return nil
	case *format.UUIDType:
		return parquet.ByteArrayType.Compare // A bound may be truncated.
	case *format.DecimalType:
		isOldArrow := strings.HasPrefix(file.Metadata().CreatedBy, "parquet-cpp version") // It compared each byte as signed.
		if columnType.Kind() >= parquet.ByteArray && (isOldPolars || isOldArrow) {
			return nil
		}
	}
	return columnType.Compare
}

func newValueSummary(kind parquet.Kind, statistics format.Statistics, valueCount int64) valueSummary {
	parseBound := func(encoded []byte) parquet.Value {
		switch {
		case len(encoded) == 0:
			return parquet.Value{}
		case kind >= parquet.ByteArray:
			return parquet.ByteArrayValue(encoded)
		case kind != parquet.Int96 && len(encoded) == len(parquet.ZeroValue(kind).Bytes()):
			return kind.Value(encoded)
		default:
			return parquet.Value{}
		}
	}
	summary := valueSummary{minimum: parseBound(statistics.MinValue), maximum: parseBound(statistics.MaxValue), expectedNullCount: statistics.NullCount, remainingCount: valueCount}
	summary.lacksMinimum, summary.lacksMaximum = statistics.IsMinValueExact.V, statistics.IsMaxValueExact.V
	return summary
}

// checkValues takes the next values of the chunk.
func (c *statisticsChecker) checkValues(values []parquet.Value) error {
	for _, value := range values {
		if err := c.chunk.checkValue(value, c.compareValues); err != nil {
			return fmt.Errorf("its row group has %w", err)
		}
		for len(c.pages) > 0 && c.pages[0].remainingCount == 0 {
			c.pages = c.pages[1:]
		}
		if len(c.pages) > 0 {
			if err := c.pages[0].checkValue(value, c.compareValues); err != nil {
				return fmt.Errorf("its page has %w", err)
			}
		}
		if len(c.filter) > 0 && !value.IsNull() && !isNaN(value) {
			if c.encoded = value.AppendBytes(c.encoded[:0]); !c.filter.Check(bloom.XXH64{}.Sum64(c.encoded)) {
				return errors.New("a value is not in the Bloom filter")
			}
		}
		if value.Kind() == parquet.ByteArray {
			c.actualBytes += int64(len(value.ByteArray()))
		}
	}
	if c.chunk.remainingCount == 0 && c.expectedBytes > 0 && c.actualBytes != c.expectedBytes {
		return fmt.Errorf("its row group has %d bytes of values, expected %d", c.actualBytes, c.expectedBytes)
	}
	return nil
}

func isNaN(value parquet.Value) bool {
	return (value.Kind() == parquet.Float && math.IsNaN(float64(value.Float()))) || (value.Kind() == parquet.Double && math.IsNaN(value.Double()))
}

func (s *valueSummary) checkValue(value parquet.Value, compareValues func(a, b parquet.Value) int) error {
	s.remainingCount--
	if value.IsNull() {
		s.nullCount++
	} else {
		minimumOrder, maximumOrder := 0, 0
		if compareValues != nil && !s.minimum.IsNull() {
			minimumOrder = compareValues(value, s.minimum) // It is 0 if either is NaN.
		}
		if compareValues != nil && !s.maximum.IsNull() {
			maximumOrder = compareValues(value, s.maximum)
		}
		if maximumOrder > 0 && value.Kind() == parquet.ByteArray && bytes.HasPrefix(value.ByteArray(), s.maximum.ByteArray()) {
			maximumOrder = 0 // Some writers truncate the maximum without rounding it up.
		}
		if minimumOrder < 0 || maximumOrder > 0 {
			return errors.New("a value outside the recorded minimum and maximum")
		}
		s.lacksMinimum, s.lacksMaximum = s.lacksMinimum && minimumOrder != 0, s.lacksMaximum && maximumOrder != 0
	}
	switch {
	case s.remainingCount > 0:
	case s.expectedNullCount > 0 && s.nullCount != s.expectedNullCount:
		return fmt.Errorf("%d nulls, expected %d", s.nullCount, s.expectedNullCount)
	case (s.lacksMinimum && !s.minimum.IsNull()) || (s.lacksMaximum && !s.maximum.IsNull()):
		return errors.New("no value that equals the recorded minimum or maximum")
	}
	return nil
}
