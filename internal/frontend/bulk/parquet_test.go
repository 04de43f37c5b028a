package bulk

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
)

// readParquetSample returns a file that pyarrow has written.
func readParquetSample(t *testing.T, name string) string {
	content, err := os.ReadFile("testdata/" + name + ".parquet")
	require.NoError(t, err)
	return string(content)
}

func buildParquet[Row any](t *testing.T, rows ...Row) string {
	var content strings.Builder
	require.NoError(t, parquet.Write(&content, rows))
	return content.String()
}

type exportedCell struct {
	Key       string  `parquet:"key"`
	Family    string  `parquet:"family"`
	Qualifier string  `parquet:"qualifier"`
	Timestamp int64   `parquet:"timestamp,timestamp(nanosecond)"`
	Value     *string `parquet:"value"`
}

func TestParquetTypesBecomeText(t *testing.T) {
	rows, warnings, err := parseInput(readParquetSample(t, "types"), ImportOptions{})
	require.NoError(t, err)
	require.Empty(t, warnings)
	require.Equal(t, []string{
		"1 m:bytes=\xff m:clock=14:30:00 m:date=2024-03-15 m:decimal=-0.005 m:double=1234567.25 m:flag=true m:float=0.1 " +
			"m:instant=2024-03-15T14:30:00.000000001Z m:int8=-128 m:text= a  m:uint32=4294967295 m:uint64=18446744073709551615 " +
			"m:uuid=00000000-0000-0000-0000-000000000001 m:wall=2024-03-15T14:30:00 m:wide=-12345678901234567890123456789012.25",
		"2 m:bytes=\x00 m:clock=00:00:00.005 m:date=1969-12-31 m:decimal=17.500 m:double=42 m:flag=false m:float=-1e-9 " +
			"m:instant=1969-12-31T23:59:59.999999999Z m:int8=127 m:text= m:uint32=0 m:uint64=0 m:wall=2024-03-15T14:30:00.25 m:wide=0.00",
		"3 m:text=c",
	}, rows)
	readings := readParquetSample(t, "int96")
	for _, input := range []string{readings, compressText(t, readings), buildArchive(t, "a.parquet", readings)} {
		rows, _, err = parseInput(input, ImportOptions{KeyTemplate: meterKey})
		require.NoError(t, err)
		require.Equal(t, listCleanRows(), rows)
	}
}

func TestBadParquetNamesCause(t *testing.T) {
	valid := exportedCell{"a", "m", "x", 1000, new("1")}
	for expectedMessage, input := range map[string]string{
		`column "x" has the unsupported type FLOAT16`: readParquetSample(t, "float16"),
		"damaged, incomplete":                         readParquetSample(t, "types")[:500],
		`column "Values" is a list`:                   buildParquet(t, struct{ Values []int }{[]int{1}}),
		`line 2: family "z"`:                          buildParquet(t, valid, exportedCell{"a", "z", "x", 1000, new("1")}),
		"line 2: the qualifier or the value is null":  buildParquet(t, valid, exportedCell{"a", "m", "y", 1000, nil}),
		"more precise than microseconds":              buildParquet(t, exportedCell{"a", "m", "x", 1, new("1")}),
		"has another value in line 1":                 buildParquet(t, valid, exportedCell{"a", "m", "x", 1000, new("2")}),
	} {
		_, _, err := parseInput(input, ImportOptions{})
		require.ErrorContains(t, err, expectedMessage)
	}
}

func TestExportOfManyBatchesKeepsOrderAndVersions(t *testing.T) {
	runBulkImports(t, func(f fixture, table *client.Table, options ImportOptions) {
		var lines []byte
		for index := range 5000 {
			cells := []client.Cell{
				{Family: []byte("m"), Qualifier: []byte("\xff"), Timestamp: int64(index), Value: fmt.Appendf(nil, "%04000d", index)},
				{Family: []byte("v"), Timestamp: math.MaxInt64, Value: []byte{0}}, {Family: []byte("v")},
			}
			if index%1500 == 0 {
				cells[0].Value = bytes.Repeat([]byte("x"), 2*maxExtraBatchBytes)
			}
			lines, _ = AppendJSONRow(lines, fmt.Appendf(nil, "\xfe%05d", index), cells)
		}
		_, err := importText(f.Context(), table, options, string(lines))
		require.NoError(f, err)
		exportText := func(source *client.Table, format Format) []byte {
			var output bytes.Buffer
			require.NoError(f, Export(f.Context(), source, &output, ExportOptions{Format: format, Progress: &Progress{}}))
			return output.Bytes()
		}
		require.True(f, bytes.Equal(lines, exportText(table, FormatJSONLines)))
		for format, comparedFormat := range map[Format]Format{FormatParquet: FormatJSONLines, FormatCSV: FormatCSV} {
			copied := f.createTable(string(format))
			_, err := importText(f.Context(), copied, options, string(exportText(copied, format)), string(exportText(table, format)))
			require.NoError(f, err)
			require.True(f, bytes.Equal(exportText(table, comparedFormat), exportText(copied, comparedFormat)), format)
			require.Len(f, f.listRows(copied, &client.Selection{KeysOnly: true}), 5000)
		}
	})
}
