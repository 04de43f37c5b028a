package bulk

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

func parseTypedInput(definition schema.Definition, families []string, input string, options ImportOptions) ([]string, error) {
	definition.Family = families[0]
	parsed, err := schema.Parse(definition)
	if err != nil {
		return nil, err
	}
	info := client.TableInfo{Attributes: map[string][]byte{schema.Attribute: []byte(parsed.GetEncoding())}}
	for _, name := range families {
		info.Families = append(info.Families, client.Family{Name: name})
	}
	rows, _, err := parseSourcesFor(info, options, newSource("input", strings.NewReader(input)))
	return rows, err
}

// typedCase has the rows of input, joined by "|", or "error: " and a part of the error, as expected.
type typedCase struct {
	key, columns, input string
	options             ImportOptions
	expected            string
}

func checkTypedCases(t *testing.T, skipsOtherKeys bool, testCases []typedCase) {
	t.Helper()
	for _, testCase := range testCases {
		definition := schema.Definition{Key: testCase.key, Columns: testCase.columns, SkipsOtherKeys: skipsOtherKeys}
		rows, err := parseTypedInput(definition, []string{"m"}, testCase.input, testCase.options)
		if message, isError := strings.CutPrefix(testCase.expected, "error: "); isError {
			assert.ErrorContains(t, err, message, "%.200q", testCase.input)
		} else if assert.NoError(t, err, "%.200q", testCase.input) {
			assert.Equal(t, testCase.expected, strings.Join(rows, "|"), "%.200q", testCase.input)
		}
	}
}

func TestKeyOfTypedInput(t *testing.T) {
	const meters, sites = "meter bigint, customer text", "site text, meter text, total bigint"
	for _, skipsOtherKeys := range []bool{false, true} {
		checkTypedCases(t, skipsOtherKeys, []typedCase{
			{"{meter}", meters, "id,customer\n2,Dorn", ImportOptions{}, `error: key column "meter"`},
			{"{meter}", meters, "key,customer\n2,Dorn", ImportOptions{}, "2 m:customer=Dorn"},
			{"{meter}", meters, "key,customer\nx,Dorn", ImportOptions{}, "error: does not fit"},
			{"{meter}", meters, "key,meter_no,customer\n2,500,Dorn", ImportOptions{}, `error: no column "meter_no"`},
			{"{meter}", meters + ", key text", "key,customer\n2,Dorn", ImportOptions{}, `error: key column "meter"`},
			{"{meter}", meters, `{"meter":1,"customer":"a"}` + "\n" + `{"key":2,"customer":"b"}`, ImportOptions{}, `error: line 2: key column "meter"`},
			{"{meter}", meters, `{"key":1,"customer":"a"}` + "\n" + `{"key":2,"meter":3,"customer":"b"}`, ImportOptions{}, "error: the key is built without it"},
			{"{meter}", meters, "no,meter,customer\n1,2,Dorn", ImportOptions{KeyTemplate: "no"}, "error: the key is built without it"},
			{"{meter}", meters + ", no bigint", "no,customer\n1,Dorn", ImportOptions{KeyTemplate: "no"}, "1 m:customer=Dorn m:no=1"},
			{"{meter}", meters, "Meter No,meter-no,customer\n1,2,Dorn", ImportOptions{KeyTemplate: "meter_no"}, "error: give the exact name"},
			{"{site}-{meter}", sites, "site,meter,total\nnorth-east,A7,1", ImportOptions{KeyTemplate: "{site}-{meter}"}, "error: has the separator"},
			{"{site}-{meter}", sites, "a,b,total\nnorth-east,A7,1", ImportOptions{KeyTemplate: "{a}-{b}"}, "error: has the separator"},
			{"{site}-{meter}", sites, "site,b,total\nnorth-east,7,1", ImportOptions{KeyTemplate: "{site}-A{b}"}, "error: has the separator"},
			{"{id}", "id bytea, x text", "a,x\n\\x4142,1", ImportOptions{KeyTemplate: "a"}, "AB m:x=1"},
			{"{id}", "id bytea, x bytea, y text", `{"id":"\\x4142","x":"\\x43","y":"\\x"}`, ImportOptions{}, `AB m:x=C m:y=\x`},
			{"s/{key}", "key text, value text", "key,m:value\ns/a,1", ImportOptions{}, "s/a m:value=1"},
			{"s/{key}", "key text, value text", "key,value\na,1", ImportOptions{}, "s/a m:value=1"},
			{"{key}#{time:unix}", "key text, time timestamptz, value text", "key,m:value\na#1700000000,1", ImportOptions{}, "a#1700000000 m:value=1"},
			{"s/{key}", `key text, "m:value" text`, "key,m:value\ns/a,1", ImportOptions{}, "error: may be the whole key"},
		})
	}
	checkTypedCases(t, true, []typedCase{
		{"{meter}", meters, "key,m:state\nstatus,ok", ImportOptions{}, "status m:state=ok"},
		{"{meter}", meters, "meter,m:state\n1,ok", ImportOptions{KeyTemplate: "{meter}#status"}, "1#status m:state=ok"},
	})
}

// The columns of JSON Lines are those of all lines, whichever goroutine parses them.
func TestColumnsOfJSONLinesAreComparedForWholeFile(t *testing.T) {
	var lines strings.Builder
	for index := 0; lines.Len() < 3*chunkBytes; index++ {
		fmt.Fprintf(&lines, "{\"id\":%d,\"a\":1}\n", index)
	}
	definition := schema.Definition{Key: "{id}", Columns: "id bigint, a bigint, b bigint"}
	input := lines.String() + `{"id":-1,"other":1}` + "\n" + lines.String()
	_, err := parseTypedInput(definition, []string{"m"}, input, ImportOptions{})
	require.ErrorContains(t, err, `no column "other", and the input has no column for the schema's "b"`)
	_, err = parseTypedInput(definition, []string{"m"}, input+`{"id":-2,"b":null}`+"\n"+lines.String(), ImportOptions{})
	require.NoError(t, err)
}

func TestTypedNumbersAreExact(t *testing.T) {
	const integers, binary = "id bigint, x bigint", "id bigint, x bigint binary"
	type floatRow struct {
		ID float32 `parquet:"id"`
		X  float64 `parquet:"x"`
	}
	type decimalRow struct {
		ID int64 `parquet:"id,decimal(10:18)"`
		X  int64 `parquet:"x,decimal(3:18)"`
	}
	checkTypedCases(t, false, []typedCase{
		{"{id}", integers, buildParquet(t, floatRow{123456792, 1 << 62}), ImportOptions{}, "123456792 m:x=4611686018427387904"},
		{"{id}", integers, buildParquet(t, floatRow{1, 1 << 63}), ImportOptions{}, "error: expected an integer"},
		{"{id}", integers, buildParquet(t, decimalRow{42e10, 230_000}), ImportOptions{}, "42 m:x=230"},
		{"{id}", integers, buildParquet(t, decimalRow{42e10, 230_001}), ImportOptions{}, "error: expected an integer"},
		{"{id}", integers, `{"id":1.00,"x":12.000}`, ImportOptions{}, "1 m:x=12"},
		{"{id}", integers, "id,x\n1,12.00", ImportOptions{}, "1 m:x=12"},
		{"{id}", integers, "id,x\n1,12.000", ImportOptions{}, "error: expected an integer"},
		{"{id}", integers, "id;x\n1;12,000\n2;12.000\n3;1.100.200.100", ImportOptions{HasDecimalComma: true}, "1 m:x=12|2 m:x=12000|3 m:x=1100200100"},
		{"{id}", binary, "key,m:x\n1,00012345", ImportOptions{}, "error: expected 8 escaped bytes"},
		{"{id}", binary, "key,x\n1,00000065", ImportOptions{}, "1 m:x=\x00\x00\x00\x00\x00\x00\x00A"},
		{"{id}", binary, "key,m:x\n1,65", ImportOptions{}, "error: expected 8 escaped bytes"},
		{"{id}", binary, "key,m:x\n1,1.23E+10", ImportOptions{}, "error: expected 8 escaped bytes"},
		{"{id}", binary, "id,x\n1,'+0000065\n2,\"'\"\"00000066\"\"\"", ImportOptions{}, "1 m:x=\x00\x00\x00\x00\x00\x00\x00A|2 m:x=\x00\x00\x00\x00\x00\x00\x00B"},
		{"{id}", binary, "id,m:x\n1,'+0000065", ImportOptions{}, "1 m:x=\x00\x00\x00\x00\x00\x00\x00A"},
		{"{id}", binary, "key,m:x\n1,'+0000065", ImportOptions{}, "error: expected 8 escaped bytes"},
		{"{id}", binary, "key,m:x\n1,'@$ffffff", ImportOptions{}, "1 m:x=@$ffffff"},
	})
}

func TestTimeCells(t *testing.T) {
	const readings, registers = "time timestamptz, received_utc timestamptz", "id bigint, read_at timestamptz, x bigint"
	london := ImportOptions{TimeZone: "Europe/London"}
	checkTypedCases(t, false, []typedCase{
		{"{time:unix}", readings, "time,received_utc\n2026-07-05 12:00,2026-07-05 11:05", london, "1783249200 m:received_utc=2026-07-05T11:05:00Z"},
		{"{time:unix}", readings, "time_utc,received_utc\n2026-07-05 12:00,2026-07-05 11:05", ImportOptions{TimeZone: "Europe/London", KeyTemplate: "{time_utc:unix}"}, "error: --force-time-zone"},
		{"{time_utc:unix}", "time_utc timestamptz, shown timestamptz", "time_utc,shown\n2026-07-05 11:00,2026-07-05 12:00", london, "1783249200 m:shown=2026-07-05T11:00:00Z"},
		{"{time_utc:unix}", "time_utc timestamptz, x bigint, shown timestamptz", `{"time_utc":"2026-07-05 11:00","x":1}`, london, "1783249200 m:x=1"},
		{"{id}", registers, "id,read_at\n1,1965-01-15\n2,0001-01-01", ImportOptions{TimeZone: "UTC"}, "1 m:read_at=1965-01-15T00:00:00Z|2 m:read_at=0001-01-01T00:00:00Z"},
		{"{id}", registers, "id,read_at,x\n1,2026-07-05 11:00,5", ImportOptions{TimeZone: "UTC", TimestampColumn: "read_at"}, "1 m:read_at=2026-07-05T11:00:00Z m:x=5 @1783249200000000"},
		{"{id}", registers, "id,read_at\n1,2026-10-25 01:30", london, "error: occurs twice"},
		{"{time:unix}", readings, "time,received_utc\n1783249200,2403151430", london, "error: may be Unix seconds"},
	})
}

// Every series is complete, so each of its times must get the instant from which it was formatted.
func TestIntervalsInRepeatedHourKeepTheirLength(t *testing.T) {
	location, err := time.LoadLocation("Europe/London")
	require.NoError(t, err)
	for _, length := range []time.Duration{15 * time.Minute, 30 * time.Minute, time.Hour} {
		for _, variant := range []string{"cell", "key", "timestamp", "exact start", "inclusive end"} {
			key, input, options := "{start:unix}", "start,end,x\n", ImportOptions{TimeZone: location.String()}
			var expectedRows []string
			for start := time.Date(2026, 10, 24, 12, 0, 0, 0, time.UTC); start.Day() < 26; start = start.Add(length) {
				end, startText := start.Add(length), start.In(location).Format(time.DateTime)
				if variant == "inclusive end" {
					end = end.Add(-time.Second)
				}
				expected := fmt.Sprintf("%d m:end=%s m:x=1", start.Unix(), end.Format(time.RFC3339))
				switch variant {
				case "key":
					key, expected = "{start:unix}#{end:unix}", fmt.Sprintf("%d#%d m:x=1", start.Unix(), end.Unix())
				case "timestamp":
					options.TimestampColumn, expected = "end", fmt.Sprintf("%s @%d", expected, end.UnixMicro())
				case "exact start":
					startText = start.Format(time.RFC3339)
				}
				input, expectedRows = input+startText+","+end.In(location).Format(time.DateTime)+",1\n", append(expectedRows, expected)
			}
			for _, options.AmbiguousTime = range []string{"", AmbiguousTimeEarlier, AmbiguousTimeLater} {
				checkTypedCases(t, false, []typedCase{{key, "start timestamptz, end timestamptz, x bigint", input, options, strings.Join(expectedRows, "|")}})
			}
		}
	}
	const byChance = "start,end\n2026-10-24 22:30,2026-10-24 23:00\n2026-10-24 23:30,2026-10-25 00:00\n2026-10-25 00:45,2026-10-25 01:15\n"
	const irregular = "start,end\n2026-10-25 00:30,2026-10-25 00:40\n2026-10-25 01:30,2026-10-25 01:05\n2026-10-25 01:10,2026-10-25 01:50\n"
	checkTypedCases(t, false, []typedCase{
		{"{start:unix}", "start timestamptz, end timestamptz", irregular, ImportOptions{TimeZone: location.String(), AmbiguousTime: AmbiguousTimeEarlier}, "error: has no constant distance from start"},
		{"{start:unix}", "start timestamptz, end timestamptz", byChance, ImportOptions{TimeZone: location.String()}, "error: does not show which is meant"},
		{
			"{start:unix}", "start timestamptz, end timestamptz", byChance, ImportOptions{TimeZone: location.String(), AmbiguousTime: AmbiguousTimeLater},
			"1792877400 m:end=2026-10-24T22:00:00Z|1792881000 m:end=2026-10-24T23:00:00Z|1792885500 m:end=2026-10-25T01:15:00Z",
		},
	})
}

func TestEqualLinesAtEndOfSeriesAreNotTwoReadings(t *testing.T) {
	const hourly = "t,x\n2024-10-27 01:00,1\n2024-10-27 02:00,2\n2024-10-27 02:00,2\n"
	options := ImportOptions{KeyTemplate: "{t:unix}", TimeZone: "Europe/Berlin"}
	requireOutcome(t, hourly, options, "error: occurs twice")
	requireOutcome(t, "t,x\n2024-10-27 01:45,1\n2024-10-27 02:00,2\n2024-10-27 02:15,3\n2024-10-27 02:00,2\n", options, "error: occurs twice")
	requireOutcome(t, hourly+"2024-10-27 03:00,3\n", options, "1729983600 m:x=1|1729987200 m:x=2|1729990800 m:x=2|1729994400 m:x=3")
	options.AmbiguousTime = AmbiguousTimeEarlier
	requireOutcome(t, hourly, options, "1729983600 m:x=1|1729987200 m:x=2|1729987200 m:x=2")
}

func TestTypedExportsImportAgain(t *testing.T) {
	runBulkImports(t, func(f fixture, _ *client.Table, _ ImportOptions) {
		createTypedTable := func(name string) *client.Table {
			require.NoError(f, f.client.CreateTable(f.Context(), client.TableSpec{Name: name, Families: []client.Family{{Name: "m"}}}))
			table := f.client.Table(name)
			require.NoError(f, table.SetSchema(f.Context(), client.TableSchema{Key: "{key}", Columns: "key text, family text, qualifier text, timestamp timestamptz, value numeric"}))
			return table
		}
		source := createTypedTable("source")
		for qualifier, value := range map[string]string{"family": "m", "qualifier": "a\n\tb", "timestamp": "2026-10-01T00:00:00Z", "value": "-1e-399"} {
			f.setCell(source, "k", "m", qualifier, 1, value)
		}
		for _, format := range []Format{FormatCSV, FormatTSV, FormatParquet} {
			for _, isRaw := range []bool{false, true} {
				var output bytes.Buffer
				require.NoError(f, Export(f.Context(), source, &output, ExportOptions{Format: format, IsRaw: isRaw, Progress: &Progress{}}))
				target := createTypedTable(fmt.Sprint(format, isRaw))
				_, err := f.importRows(target, &output)
				require.NoError(f, err, "format=%s raw=%t", format, isRaw)
				require.Equal(f, f.formatRows(source), f.formatRows(target), "format=%s raw=%t", format, isRaw)
			}
		}
		var output bytes.Buffer
		require.NoError(f, Export(f.Context(), source, &output, ExportOptions{Format: FormatCSV, Selection: client.Selection{MaxVersions: 1}, Progress: &Progress{}}))
		require.True(f, strings.HasPrefix(output.String(), "key,m:family,"), output.String())
	})
}

func TestRawExportOfPrintableBinaryValueImportsAgain(t *testing.T) {
	runBulkImports(t, func(f fixture, source *client.Table, _ ImportOptions) {
		target := f.createTable("target")
		for _, table := range []*client.Table{source, target} {
			require.NoError(f, table.SetSchema(f.Context(), client.TableSchema{Key: "{id}", Columns: "id text, x bigint binary in m"}))
		}
		f.setCell(source, "k", "m", "x", 1, "00012345")
		var output bytes.Buffer
		require.NoError(f, Export(f.Context(), source, &output, ExportOptions{Format: FormatCSV, IsRaw: true, Progress: &Progress{}}))
		_, err := f.importRows(target, &output)
		require.NoError(f, err)
		require.Equal(f, f.formatRows(source), f.formatRows(target))
	})
}
