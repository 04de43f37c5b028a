package bulk

import (
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
	"github.com/stretchr/testify/require"
)

func TestSchemaThatContradictsItsChunksIsRefused(t *testing.T) {
	content := buildParquet(t, struct{ Key, Value int64 }{1, 17})
	for _, damageElement := range []func(*format.SchemaElement){
		func(element *format.SchemaElement) { element.Name = "Walue" },
		func(element *format.SchemaElement) {
			element.Type.V, element.LogicalType, element.ConvertedType.Valid = format.Double, format.LogicalType{}, false
		},
	} {
		damaged := rewriteFooter(t, content, func(footer *format.FileMetaData) { damageElement(&footer.Schema[2]) })
		requireOutcome(t, damaged, ImportOptions{}, "error: the footer is damaged")
	}
}

func TestValuesThatContradictParquetMetadataAreRefused(t *testing.T) {
	type reading struct {
		Key     int64   `parquet:"key"`
		Amount  int64   `parquet:"amount,decimal(2:9)"`
		Time    int64   `parquet:"time,timestamp(microsecond)"`
		Count   uint32  `parquet:"count"`
		Quality *string `parquet:"quality,plain"`
	}
	content := buildParquet(t, reading{1, 1750, 5, 1, new("good")}, reading{3, -1, 6, 1 << 31, nil})
	expectedRows, _, err := parseInput(content, ImportOptions{})
	require.NoError(t, err)
	type metadata struct {
		schema       []format.SchemaElement
		key, quality *format.ColumnMetaData
	}
	for expectedMessage, damageFooter := range map[string]func(metadata){
		"outside the recorded": func(m metadata) { m.key.Statistics.MaxValue = parquet.Int64Value(2).Bytes() },
		"no value that equals": func(m metadata) {
			m.key.Statistics.MinValue, m.key.Statistics.IsMinValueExact = make([]byte, 8), thrift.Null[bool]{V: true, Valid: true}
		},
		"1 nulls, expected 2":           func(m metadata) { m.quality.Statistics.NullCount = 2 },
		"4 bytes of values, expected 5": func(m metadata) { m.quality.SizeStatistics.UnencodedByteArrayDataBytes = 5 },
		"scale=3":                       func(m metadata) { m.schema[2].Scale.V = 3 },
		"scale=2": func(m metadata) {
			m.schema[2].LogicalType, m.schema[2].ConvertedType.Valid = format.LogicalType{}, false
		},
		`"time" has logicalType`:  func(m metadata) { m.schema[3].ConvertedType.V = deprecated.TimestampMillis },
		`"count" has logicalType`: func(m metadata) { m.schema[4].ConvertedType.V = deprecated.Int32 },
	} {
		damaged := rewriteFooter(t, content, func(footer *format.FileMetaData) {
			columns := footer.RowGroups[0].Columns
			damageFooter(metadata{footer.Schema, &columns[0].MetaData, &columns[4].MetaData})
		})
		requireOutcome(t, damaged, ImportOptions{}, "error: "+expectedMessage)
		if expectedMessage != "scale=2" {
			requireOutcome(t, damaged, ImportOptions{ShouldIgnoreParquetMismatch: true}, strings.Join(expectedRows, "|"))
		}
	}
	requireOutcome(t, strings.Replace(content, "\x04time\x25", "\x04time\xa5", 1), ImportOptions{}, "error: an unknown field")
}

// replaceParquetValue changes one INT64 in a file of pyarrow without compression or checksums. Its columns
// have two pages of 1000, 1002, 1004 and 1020, 1022, 1024, plus 1000 times their index.
func replaceParquetValue(t *testing.T, original, replacement int64) string {
	content, encoded := readParquetSample(t, "statistics"), string(parquet.Int64Value(original).Bytes())
	require.Equal(t, 1, strings.Count(content, encoded))
	return strings.Replace(content, encoded, string(parquet.Int64Value(replacement).Bytes()), 1)
}

func TestDamagedParquetValueContradictsPageBoundsOrBloomFilter(t *testing.T) {
	_, _, err := parseInput(readParquetSample(t, "statistics"), ImportOptions{})
	require.NoError(t, err)
	requireOutcome(t, replaceParquetValue(t, 1002, 1006), ImportOptions{}, "error: its page has a value outside")
	requireOutcome(t, replaceParquetValue(t, 2002, 2003), ImportOptions{}, "error: not in the Bloom filter")
}

func TestParquetChunkMayListNoEncoding(t *testing.T) {
	content := rewriteFooter(t, buildParquet(t, struct{ Key, Value int64 }{1, 17}), func(footer *format.FileMetaData) {
		chunk := &footer.RowGroups[0].Columns[1].MetaData
		chunk.Encoding, chunk.EncodingStats = nil, nil
	})
	requireOutcome(t, content, ImportOptions{}, "1 m:Value=17")
}

// The limit K11: pyarrow writes the same bytes for the value 1003, so the file must be read as that one.
// With page checksums, a flipped bit is refused.
func TestFlippedBitInParquetPageIsRefusedOnlyWithChecksum(t *testing.T) {
	rows, _, err := parseInput(replaceParquetValue(t, 1002, 1003), ImportOptions{})
	require.NoError(t, err)
	require.Regexp(t, "^1003 ", rows[1])
	content := readParquetSample(t, "checksums")
	pages, _ := extractLastChunk(t, content)
	damaged := []byte(content)
	damaged[strings.Index(content, pages)+len(pages)-1] ^= 1
	requireOutcome(t, string(damaged), ImportOptions{}, "error: checksum")
}

func TestFlippedBitInParquetDeltaIsRefused(t *testing.T) {
	content := readParquetSample(t, "duckdb-delta")
	pages, _ := extractLastChunk(t, content)
	damaged := []byte(content)
	damaged[strings.Index(content, pages)+len(pages)/4] ^= 1
	_, _, err := parseInput(string(damaged), ImportOptions{})
	require.ErrorIs(t, err, errParquetMismatch)
}

func TestLengthOfDeltaByteArraysMayOmitPrefixes(t *testing.T) {
	type note struct {
		Key  int64  `parquet:"key"`
		Text string `parquet:"x,delta"`
	}
	content := rewriteFooter(t, buildParquet(t, note{1, "ab"}, note{2, "ac"}), func(footer *format.FileMetaData) {
		footer.RowGroups[0].Columns[1].MetaData.SizeStatistics.UnencodedByteArrayDataBytes = 3
	})
	requireOutcome(t, content, ImportOptions{}, "1 m:x=ab|2 m:x=ac")
}

func TestUnreadableColumnIndexIsIgnored(t *testing.T) {
	content := rewriteFooter(t, buildParquet(t, struct{ Key, Value int64 }{1, 17}), func(footer *format.FileMetaData) {
		column := &footer.RowGroups[0].Columns[1]
		column.ColumnIndexOffset = column.OffsetIndexOffset
	})
	requireOutcome(t, content, ImportOptions{}, "1 m:Value=17")
}

func TestTextBoundsOfParquetJSAreIgnored(t *testing.T) {
	type note struct{ Key, Text string }
	const expectedRows = "a m:Text=ｱ|b m:Text=😀"
	for writer, expected := range map[string]string{"parquet.js": expectedRows, "@dsnp/parquetjs": expectedRows, "parquet-mr": "error: outside the recorded"} {
		content := rewriteFooter(t, buildParquet(t, note{"a", "ｱ"}, note{"b", "😀"}), func(footer *format.FileMetaData) {
			statistics := &footer.RowGroups[0].Columns[1].MetaData.Statistics
			footer.CreatedBy, statistics.MinValue, statistics.MaxValue = writer, []byte("😀"), []byte("ｱ") // The order of UTF-16.
		})
		requireOutcome(t, content, ImportOptions{}, expected)
	}
}
