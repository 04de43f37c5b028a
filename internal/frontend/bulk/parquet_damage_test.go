package bulk

import (
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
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

// replaceParquetValue changes one INT64 in a file of pyarrow without compression or checksums. Its columns
// have two pages of 1000, 1002, 1004 and 1020, 1022, 1024, plus 1000 times their index.
func replaceParquetValue(t *testing.T, original, replacement int64) string {
	content, encoded := readParquetSample(t, "statistics"), string(parquet.Int64Value(original).Bytes())
	require.Equal(t, 1, strings.Count(content, encoded))
	return strings.Replace(content, encoded, string(parquet.Int64Value(replacement).Bytes()), 1)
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
