package bulk

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
)

// readParquetSample returns a file of the writer in its name, or else of pyarrow.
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

func rewriteFooter(t *testing.T, content string, changeFooter func(*format.FileMetaData)) string {
	file, err := openParquetFile(strings.NewReader(content), int64(len(content)))
	require.NoError(t, err)
	changeFooter(file.Metadata())
	footer, err := thrift.Marshal(new(thrift.CompactProtocol), file.Metadata())
	require.NoError(t, err)
	return content + string(binary.LittleEndian.AppendUint32(footer, uint32(len(footer)))) + "PAR1"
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
		rows, _, err = parseInput(input, ImportOptions{TimeZone: "UTC", KeyTemplate: meterKey})
		require.NoError(t, err)
		require.Equal(t, listCleanRows(), rows)
	}
}

func TestParquetDeltasWiderThan32Bits(t *testing.T) {
	var expectedRows []string
	for index := range int64(300) {
		unsigned := index * index * 2654435761 % (1 << 32)
		expectedRows = append(expectedRows, fmt.Sprintf("%d m:u=%d m:v=%d", index, unsigned, unsigned+math.MinInt32))
	}
	rows, _, err := parseInput(readParquetSample(t, "duckdb-delta"), ImportOptions{})
	require.NoError(t, err)
	require.Equal(t, expectedRows, rows)
}

func TestParquetValuesFollowTheirWriter(t *testing.T) {
	for name, expectedRows := range map[string][]string{
		"duckdb-limits":        {"a m:clock=24:00:00 m:day=infinity m:span=P14M3DT1.500S m:start=-infinity"},
		"arrow-int96":          {"a m:instant=2024-06-30T22:00:00Z m:wall=2024-06-30T22:00:00"},
		"fastparquet-duration": {"a m:span=25:00:00"},
		"fastparquet-int96":    {"a m:instant=2024-06-30T22:00:00Z m:span=25:00:00 m:wall=2024-06-30T22:00:00"},
		"float16":              {"a m:x=-1.5", "b m:x=65504", "c m:x=5.9604645e-8", "d m:x=+Inf"},
	} {
		rows, _, err := parseInput(readParquetSample(t, name), ImportOptions{})
		require.NoError(t, err, name)
		require.Equal(t, expectedRows, rows, name)
	}
}

func TestSparkTimestampsAreInstants(t *testing.T) {
	for _, name := range []string{"spark-int96", "spark-lz4"} {
		for _, zone := range []string{"", "Europe/Berlin"} {
			rows, warnings, err := parseInput(readParquetSample(t, name), ImportOptions{KeyTemplate: "{meter}#{time:unix}", TimeZone: zone})
			require.NoError(t, err)
			require.Empty(t, warnings)
			require.Regexp(t, `^700020#1719784800 \S+,700020#1719788400 \S+$`, strings.Join(rows, ","))
		}
	}
}

// Each column of the sample has a dictionary page and a data page, both with a CRC.
func TestFlippedBitInParquetPageGivesNoWrongValue(t *testing.T) {
	content := []byte(readParquetSample(t, "checksums"))
	footerOffset := len(content) - 8 - int(binary.LittleEndian.Uint32(content[len(content)-8:]))
	for offset := len(parquetMagic); offset < footerOffset; offset++ {
		damaged := bytes.Clone(content)
		damaged[offset] ^= 1 << (offset % 8)
		if rows, _, err := parseInput(string(damaged), ImportOptions{}); err == nil {
			require.Equal(t, []string{"a m:x=17", "b m:x=42", "c m:x=17", "d m:x=42"}, rows, "offset=%d", offset)
		}
	}
}

func TestDamagedEncodingInParquetPageHeaderGivesNoWrongValue(t *testing.T) {
	type reading struct {
		Key     string  `parquet:"key"`
		Plain   float64 `parquet:"plain"`
		Indexed int32   `parquet:"indexed,dict"`
	}
	var readings []reading
	for index := range 20 {
		readings = append(readings, reading{fmt.Sprint("row", index), float64(index) * 1.1, int32(index % 5)})
	}
	content := buildParquet(t, readings...)
	expectedRows, _, err := parseInput(content, ImportOptions{})
	require.NoError(t, err)
	file, err := openParquetFile(strings.NewReader(content), int64(len(content)))
	require.NoError(t, err)
	plain, indexed := file.Metadata().RowGroups[0].Columns[1].MetaData, file.Metadata().RowGroups[0].Columns[2].MetaData
	for _, offset := range []int64{plain.DataPageOffset, indexed.DictionaryPageOffset, indexed.DataPageOffset} {
		for encoding := range format.ByteStreamSplit + 1 {
			var header format.PageHeader
			require.NoError(t, thrift.NewDecoder(new(thrift.CompactProtocol).NewReader(strings.NewReader(content[offset:]))).Decode(&header))
			header.DataPageHeaderV2.V.Encoding, header.DictionaryPageHeader.V.Encoding = encoding, encoding
			damaged, err := thrift.Marshal(new(thrift.CompactProtocol), &header)
			require.NoError(t, err)
			if rows, _, err := parseInput(content[:offset]+string(damaged)+content[int(offset)+len(damaged):], ImportOptions{}); err == nil {
				require.Equal(t, expectedRows, rows, "offset=%d encoding=%v", offset, encoding)
			}
		}
	}
}

func TestBadParquetNamesCause(t *testing.T) {
	valid := exportedCell{"a", "m", "x", 1000, new("1")}
	for expectedMessage, input := range map[string]string{
		`column "x" has the unsupported type TIMESTAMP`: rewriteFooter(t, buildParquet(t, struct {
			X [12]byte `parquet:"x"`
		}{}), func(footer *format.FileMetaData) {
			footer.Schema[1].LogicalType = *parquet.Timestamp(parquet.Nanosecond).Type().LogicalType()
		}),
		"uses the compression codec 3 (LZO), which is not supported": rewriteFooter(t, buildParquet(t, valid), func(footer *format.FileMetaData) {
			footer.RowGroups[0].Columns[0].MetaData.Codec = format.LZO
		}),
		"uses the encoding 40, which is not supported": rewriteFooter(t, buildParquet(t, valid), func(footer *format.FileMetaData) {
			footer.RowGroups[0].Columns[0].MetaData.Encoding[0] = 40
		}),
		"more values than its row group": rewriteFooter(t, buildParquet(t, valid, valid), func(footer *format.FileMetaData) {
			footer.NumRows, footer.RowGroups[0].NumRows = 1, 1
		}),
		"encrypted Parquet, which is not supported":  "PARE\x2c\x00\x00\x00",
		"damaged or incomplete":                      readParquetSample(t, "types")[:500],
		`column "Values" is a list`:                  buildParquet(t, struct{ Values []int }{[]int{1}}),
		`line 2: family "z"`:                         buildParquet(t, valid, exportedCell{"a", "z", "x", 1000, new("1")}),
		"line 2: the qualifier or the value is null": buildParquet(t, valid, exportedCell{"a", "m", "y", 1000, nil}),
		"more precise than microseconds":             buildParquet(t, exportedCell{"a", "m", "x", 1, new("1")}),
		"has another value in line 1":                buildParquet(t, valid, exportedCell{"a", "m", "x", 1000, new("2")}),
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
				{Family: []byte("v"), Timestamp: time.Now().AddDate(99, 0, 0).UnixMicro(), Value: []byte{0}}, {Family: []byte("v")},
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
