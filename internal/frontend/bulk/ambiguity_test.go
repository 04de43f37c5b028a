package bulk

import (
	"bytes"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
)

// requireOutcome checks the rows of input, joined by "|", or an error that has the text after "error: ".
func requireOutcome(t *testing.T, input string, options ImportOptions, expected string) {
	t.Helper()
	rows, _, err := parseInput(input, options)
	if message, isError := strings.CutPrefix(expected, "error: "); isError {
		assert.ErrorContains(t, err, message, "%.200q", input)
	} else if assert.NoError(t, err, "%.200q", input) {
		assert.Equal(t, expected, strings.Join(rows, "|"), "%.200q", input)
	}
}

func TestAmbiguousTimes(t *testing.T) {
	const intervalError, dateFormat = "error: end of an interval", "%a %b %d %H:%M:%S %Z %Y"
	for _, testCase := range []struct{ text, zone, format, expected string }{
		{"2024-03-15 00:00-04:00", "Europe/Berlin", "", intervalError},
		{"2024-03-15 20:00-00:00", "Europe/Berlin", "", intervalError},
		{"2024-03-15 20:00-24:00", "Europe/Berlin", "", intervalError},
		{"15.03.2024 06:00-06:00", "", "", intervalError},
		{"2024-03-15T14:00-14:15", "UTC", "", intervalError},
		{"2024-03-15 8:00 -9:00", "UTC", "", intervalError},
		{"20240315 1400-1430", "UTC", "", intervalError},
		{"2024-03-15 14:00:00-14:15", "UTC", "", "error: offset outside"},
		{"2024-03-15 10:30-04:00", "America/New_York", "", "1710513000 m:x=1"},
		{"20240315 1430-1445", "UTC", "%Y%m%d %H%M", "1710513000 m:x=1"},
		{"2024-03-15T14:30-14:45", "UTC", "%Y-%m-%dT%H:%M", "1710513000 m:x=1"},
		{"Fri Mar 15 14:30:00 UTC 2024", "Europe/Berlin", dateFormat, "1710513000 m:x=1"},
		{"Fri Mar 15 14:30:00 GMT 2024", "Europe/Berlin", dateFormat, "1710513000 m:x=1"},
		{"Sun Oct 27 02:30:00 CET 2024", "Europe/Berlin", dateFormat, "1729992600 m:x=1"},
		{"Fri Mar 15 14:30:00 CET 2024", "UTC", dateFormat, "error: has the abbreviation CET"},
		{"2024-03-15 14:30 GMT", "Europe/Berlin", "%Y-%m-%d %H:%M GMT", "1710513000 m:x=1"},
		{"14:30 CET 2024-03-15", "UTC", "%H:%M CET %Y-%m-%d", "error: expected %Z"},
		{"2024-03-15 14:30", "UTC", "%Y-%M-%d %H:%M", "error: expected one month"},
		{"2024-03-15", "UTC", "%Y-%M-%d", "error: expected one month"},
		{"2024-3-5", "UTC", "%Y-%-M-%-d", "error: expected one month"},
		{"2024-03", "UTC", "%Y-%M", "error: expected one month"},
		{"2024-03-15 14:30:00-15:00:00", "UTC", "%F %T-%T", "error: %H is repeated"},
		{"2024-03-15/2024-03-16", "UTC", "%F/%F", "error: %Y is repeated"},
		{"2024-03-15 02:30 p.m.", "UTC", "%F %I:%M p.m.", "error: expected %p"},
		{"2024-075 02:30 PM", "UTC", "%Y-%j %I:%M %p", "1710513000 m:x=1"},
		{"2024-03-15 15:30 Europe/Zurich", "Europe/Zurich", "%F %R Europe/Zurich", "1710513000 m:x=1"},
		{"2024-03-15 10:30 America/New_York", "", "%F %R America/New_York", "error: matches its zone America/New_York"},
		{"2024-03-15 10:30 ET", "America/New_York", "%F %R ET", "1710513000 m:x=1"},
		{"2024-03-15 10:30 ET", "UTC", "%F %R ET", "error: matches its zone ET"},
		{"2024-03-15t14:30z", "Europe/Berlin", "%Ft%Rz", "1710513000 m:x=1"},
		{"2024-03-15 14:30UTC", "Europe/Berlin", "%F %H:%MUTC", "1710513000 m:x=1"},
		{"2024-03-15 14:30 Zulu", "Europe/Berlin", "%F %R Zulu", "1710513000 m:x=1"},
		{"2024-03-15 14:30 UT", "Europe/Berlin", "%F %R UT", "1710513000 m:x=1"},
		{"2024-03-15 14h30m00sZ", "Europe/Berlin", "%F %Hh%Mm%SsZ", "1710513000 m:x=1"},
		{"2024-03-15 Zeit 15:30", "Europe/Berlin", "%F Zeit %R", "1710513000 m:x=1"},
		{"2024-03-15_CET", "UTC", "%F_CET", "error: expected %Z"},
		{"1903151430", "UTC", "", "error: may be Unix seconds or dates"},
		{"1903151430", "UTC", "unix", "1903151430 m:x=1"},
		{"1703151430,1\n1703151490", "UTC", "", "1703151430 m:x=1|1703151490 m:x=1"},
	} {
		options := ImportOptions{KeyTemplate: "{t:unix}", TimeZone: testCase.zone, TimeFormat: testCase.format}
		requireOutcome(t, "t,x\n"+testCase.text+",1", options, testCase.expected)
	}
}

func TestSecondLineOfOneTimeIsNoClockChange(t *testing.T) {
	for _, clocks := range []string{"01:00 01:00 02:00 02:00", "01:45 02:00 02:15 02:15 02:30", "02:30 02:15 02:15 02:00 01:45"} {
		input := "t,x\n2024-10-27 " + strings.ReplaceAll(clocks, " ", ",1\n2024-10-27 ") + ",1"
		requireOutcome(t, input, ImportOptions{KeyTemplate: "{t:unix}", TimeZone: "Europe/Berlin"}, "error: --ambiguous-time")
	}
}

func TestAmbiguousCSV(t *testing.T) {
	const dittoMarks = "id\tn\tx\n2\t\"\t6\n3\t\"\t7\n"
	columns := []string{"id", "x"}
	for _, testCase := range []struct {
		input    string
		options  ImportOptions
		expected string
	}{
		{"A;17,5", ImportOptions{ColumnNames: columns}, "error: pass --delimiter"},
		{"A;17,5", ImportOptions{ColumnNames: columns, HasDecimalComma: true}, "A m:x=17.5"},
		{"A;17,5", ImportOptions{ColumnNames: columns, Delimiter: ","}, "A;17 m:x=5"},
		{"A;17,5\nB;3", ImportOptions{ColumnNames: columns}, "A m:x=17,5|B m:x=3"},
		{"A\t17,5", ImportOptions{ColumnNames: columns, Format: FormatTSV}, "A m:x=17,5"},
		{"sep=;\nA;17,5", ImportOptions{ColumnNames: columns}, "A m:x=17,5"},
		{"id;x, kWh\nA;1,5", ImportOptions{}, "A m:x, kWh=1,5"},
		{"id;x, ID\nA;1,5", ImportOptions{}, "error: pass --delimiter"},
		{"\"sep=;\"\r\nid;x, ID\r\nA;1,5", ImportOptions{}, "A m:x, ID=1,5"},
		{"id;x\nA;Boise, ID\nB;Reno, NV", ImportOptions{}, "A m:x=Boise, ID|B m:x=Reno, NV"},
		{"id,x\nA,b;c\nB,e;f", ImportOptions{}, "A m:x=b;c|B m:x=e;f"},
		{"Report, March\nn;x, kWh\nA;2,5", ImportOptions{KeyTemplate: "n"}, "A m:x, kWh=2,5"},
		{"Meter, March\nmeter;x, kWh\nA;2,5", ImportOptions{KeyTemplate: "meter"}, "error: pass --delimiter"},
		{"Meter, March\nmeter\tx, kWh\nA\t2,5", ImportOptions{KeyTemplate: "meter", Format: FormatTSV}, "A m:x, kWh=2,5"},
		{",x,y\nHI,a,b\nID,c,e", ImportOptions{KeyTemplate: "column_1"}, "HI m:x=a m:y=b|ID m:x=c m:y=e"},
		{"id,x,y\nA,1\nB,1,2", ImportOptions{}, "error: --allow-short-lines"},
		{"id,x,y\nA,1\nB,1,2", ImportOptions{AllowsShortLines: true}, "A m:x=1|B m:x=1 m:y=2"},
		{"x,id\n1", ImportOptions{AllowsShortLines: true}, `error: column "id" is empty`},
		{"id,x\nID,Indonesia", ImportOptions{}, "error: --single-header"},
		{"id,x\nID,Indonesia", ImportOptions{HasSingleHeader: true}, "ID m:x=Indonesia"},
		{"id,x,y\r\n\r\n1,\"a\r\nb\nc\",\"\n\r\r\n\"\r\n", ImportOptions{}, "1 m:x=a\r\nb\nc m:y=\n\r\r\n"},
		{"id,x\n" + `="1","a,=""b"""`, ImportOptions{}, `1 m:x=a,="b"`},
		{"key,m:x\n1,2", ImportOptions{Format: FormatJSONLines}, "1 m:x=2"},
		{buildArchive(t, `s\q=e\part`, "id,x\n1,2", `s\_temporary\a.csv`, "id,x\n3,4"), ImportOptions{}, "1 m:q=e m:x=2"},
		{buildArchive(t, "a.csv", "id,x\n1,2", "\x95\\.csv", "id,x\n3,4"), ImportOptions{}, "1 m:x=2|3 m:x=4"},
		{buildArchive(t, `q=ö\a.csv`, "id,x\n1,2"), ImportOptions{}, "1 m:q=ö m:x=2"},
		{buildArchive(t, "q=\x94\\a.csv", "id,x\n1,2"), ImportOptions{}, "error: its backslash may end a directory"},
		{buildArchive(t, "caf\x82\\a.csv", "id,x\n1,2", "caf\x82\\_temporary\\b.csv", "id,x\n3,4"), ImportOptions{}, "error: its backslash may end a directory"},
		{buildArchive(t, "a.csv", "id,x\n1,2", "\x95\\_2024/b.csv", "id,x\n3,4"), ImportOptions{ZipNameEncoding: "shift_jis"}, "1 m:x=2|3 m:x=4"},
		{buildArchive(t, "../a.csv", "id,x\n1,2", "b.csv", "key,x\n3,4"), ImportOptions{}, "1 m:x=2|3 m:x=4"},
		{buildArchive(t, "a.csv", "id,x\n1,2", "a.csv~", "id,x\n3,4"), ImportOptions{}, "error: outdated or incomplete copy"},
		{buildArchive(t, "LICENSE", "Copyright, ACME\nAll rights, reserved", "a.csv", "id,x\n1,2"), ImportOptions{}, "error: pass --key"},
		{buildArchive(t, "a.csv", "n,x\n1,2", "manifest.json", `{"name":"a","rows":1}`), ImportOptions{}, "error: pass --key"},
		{"id,x", ImportOptions{Delimiter: ",;"}, "error: --delimiter is"},
		{"id,x\n1,\xe9", ImportOptions{Encoding: "utf-8"}, "error: not UTF-8"},
		{"id;x\n1.000;1,5", ImportOptions{KeyTemplate: "{id:10}", HasDecimalComma: true}, "error: a fraction or thousands"},
		{"id;x\n1.000;1,5", ImportOptions{HasDecimalComma: true}, "1.000 m:x=1.5"},
		{`{"id":"a","x":"1,5"}`, ImportOptions{HasDecimalComma: true}, "error: applies only to CSV"},
		{`{"key":"YQ==","cells":[{"family":"m","qualifier":"eA==","value":"MQ=="}]}`, ImportOptions{Format: FormatCSV}, "a m:x=1"},
		{dittoMarks, ImportOptions{}, "error: --quoting none"},
		{dittoMarks, ImportOptions{Quoting: QuotingNone}, `2 m:n=" m:x=6|3 m:n=" m:x=7`},
		{dittoMarks, ImportOptions{Quoting: QuotingCSV}, "2 m:n=\t6\n3\t m:x=7"},
		{"id\tx\"\n1\t5/8\"", ImportOptions{Quoting: QuotingNone}, `1 m:x"=5/8"`},
		{"id\tx\n1\t\xff", ImportOptions{Quoting: QuotingNone}, "error: not UTF-8"},
		{"key\tm:x\n1\t\"a\tb\nc\"", ImportOptions{}, "1 m:x=a\tb\nc"},
		{"key\tm:x\n1\tz\n2\tMain St, Troy, ID", ImportOptions{}, "1 m:x=z|2 m:x=Main St, Troy, ID"},
		{"a,b,x,y\n1,2,3,4\na,b,v,w\n5,6,7,8", ImportOptions{KeyTemplate: "{a}#{b}"}, "error: second header"},
		{"x,y,id\n1,2,3\nv,w,ID\n5,6,7", ImportOptions{}, "error: second header"},
		{"id,x\n\\N,1", ImportOptions{NullTexts: []string{`\N`}}, "error: has the --null text"},
		{`{"id":"NULL","x":1}`, ImportOptions{NullTexts: []string{"NULL"}}, "error: has the --null text"},
		{"id;x\n1;192.168.178.101\n2;10.0.0.1", ImportOptions{HasDecimalComma: true}, "1 m:x=192.168.178.101|2 m:x=10.0.0.1"},
		{"id;x\n1;1.100.200.100", ImportOptions{HasDecimalComma: true}, "error: may be an IP address, or a number"},
		{"id;x\n1;1.2.3\n2;1.200.300", ImportOptions{HasDecimalComma: true}, "error: may be an address"},
		{"id;x\n1;1,5\n2;1.100.200.100", ImportOptions{HasDecimalComma: true}, "error: may be an address"},
		{buildArchive(t, "s/q=e/part", "id,x\n1,2", "s/_temporary/0/a.csv", "id,x\n3,4"), ImportOptions{}, "1 m:q=e m:x=2"},
		{buildArchive(t, "s/a.csv", "id,x\n1,2", "s/_delta_log/0.json", "{}"), ImportOptions{}, "error: deleted rows"},
	} {
		requireOutcome(t, testCase.input, testCase.options, testCase.expected)
	}
}

func TestExportedRowIsNoHeader(t *testing.T) {
	runBulkImports(t, func(f fixture, source *client.Table, _ ImportOptions) {
		for _, key := range []string{"Key_", "KEY", "42", "key\ufeff", "\ufeffkey", "\u212aey"} {
			f.setCell(source, key, "m", "a", 1, "m:a")
			f.setCell(source, key, "m", "b", 1, "m:b")
		}
		f.setCell(source, "Key\ufeff", "m", "a", 1, "text")
		require.Equal(f, f.formatRows(source), f.formatRows(f.copyThroughExport(source, "copy", ExportOptions{Format: FormatCSV})))
		options := ExportOptions{Format: FormatParquet, Selection: client.Selection{KeysOnly: true}, Progress: &Progress{}}
		require.ErrorContains(f, Export(f.Context(), source, io.Discard, options), "--keys-only")
	})
}

func TestPartOfTableIsRefused(t *testing.T) {
	for logPath, dataPath := range map[string]string{
		"_delta_log/0.json": "day=1/a.parquet", ".hoodie/1.commit": "2024/03/a.parquet", "metadata/v1.metadata.json": "data/day=1/a.parquet",
	} {
		path := filepath.Join(writeDataSet(t, map[string]string{logPath: "", dataPath: ""}), dataPath)
		for _, argument := range []string{path, filepath.Dir(path)} {
			_, _, err := ListSources(argument, &ImportOptions{})
			require.ErrorContains(t, err, "deleted rows", argument)
		}
	}
}

func TestDirectoryIncludesUnknownExtensions(t *testing.T) {
	sources, _, err := ListSources(writeDataSet(t, map[string]string{"a.csv.1": "id,x\n1,1", "b.dat": "id,x\n2,2"}), &ImportOptions{})
	require.NoError(t, err)
	rows, _, err := parseSources(ImportOptions{}, sources...)
	require.NoError(t, err)
	require.Equal(t, []string{"1 m:x=1", "2 m:x=2"}, rows)
}

func TestZstdMayBeginWithSkippableFrame(t *testing.T) {
	encoder, err := zstd.NewWriter(nil)
	require.NoError(t, err)
	input := encoder.EncodeAll([]byte("id,x\n1,2"), []byte("\x50\x2a\x4d\x18\x00\x00\x00\x00"))
	requireOutcome(t, string(input), ImportOptions{}, "1 m:x=2")
}

func (f fixture) createTableWithFamilies(name string, families ...client.Family) *client.Table {
	require.NoError(f, f.client.CreateTable(f.Context(), client.TableSpec{Name: name, Families: families}))
	return f.client.Table(name)
}

func TestAggregateFamilyRefusesText(t *testing.T) {
	runBulkImports(t, func(f fixture, _ *client.Table, _ ImportOptions) {
		family := client.Family{Name: "m", Aggregator: client.AggregatorSum}
		source := f.createTableWithFamilies("source", family)
		for _, input := range []string{"key,m:x\na,12345678", "key,m:x\na,17", `{"key":"YQ==","cells":[{"family":"m","value":"MQ=="}]}`} {
			_, err := f.importRows(source, strings.NewReader(input))
			require.Regexp(f, "aggregate family .*nothing was imported", err)
		}
		f.setCell(source, "a", "m", "x", 1, "12345678")
		f.setCell(source, "b", "m", "x", 1, "\x00\x00\x00\x00\x00\x00\x00\x11")
		for _, format := range []Format{FormatCSV, FormatJSONLines, FormatParquet} {
			f.requireRoundTrip(source, f.createTableWithFamilies(string(format), family), format)
		}
	})
}

func (f fixture) requireRoundTrip(source, target *client.Table, format Format) {
	var output bytes.Buffer
	require.NoError(f, Export(f.Context(), source, &output, ExportOptions{Format: format, Progress: &Progress{}}))
	_, err := f.importRows(target, &output)
	require.NoError(f, err)
	require.Equal(f, f.formatRows(source), f.formatRows(target))
}

func TestFamilyNameWithSeparator(t *testing.T) {
	runBulkImports(t, func(f fixture, _ *client.Table, _ ImportOptions) {
		families := []client.Family{{Name: ";f"}, {Name: "a"}, {Name: "a:b"}}
		source := f.createTableWithFamilies("source", families...)
		f.setCell(source, "k", ";f", "c", 1, "1")
		f.requireRoundTrip(source, f.createTableWithFamilies("copy", families...), FormatTSV)
		f.setCell(source, "k", "a:b", "c", 1, "1")
		require.ErrorContains(f, Export(f.Context(), source, io.Discard, ExportOptions{Format: FormatCSV, Progress: &Progress{}}), `family "a" or "a:b"`)
		_, err := f.importRows(source, strings.NewReader("key,a:b:c\nk,2"))
		require.ErrorContains(f, err, `family "a" or "a:b"`)
	})
}

func TestDistantLinesOfOneCellAreOneVersion(t *testing.T) {
	runBulkImports(t, func(f fixture, _ *client.Table, options ImportOptions) {
		padding := strings.Repeat("x", maxBatchBytes)
		for policy, firstValue := range map[string]string{OnDuplicateLast: "first", OnDuplicateError: "last"} {
			table := f.createTable(policy)
			options.IsBulk, options.OnDuplicate = false, policy
			_, err := importText(f.Context(), table, options, "key,v:x,m:x\na,"+firstValue+",\na,,"+padding+"\na,last,")
			require.NoError(f, err)
			require.Equal(f, "a v:x=last", formatRow(f.listRows(table, &client.Selection{Families: [][]byte{[]byte("v")}})[0]))
		}
	})
}

func TestKeyOnlyInDirectoryNames(t *testing.T) {
	for _, testCase := range []struct{ input, delimiter, expected string }{
		{"x\n1.5", "", "7 m:x=1.5"},
		{"x\n1,5", "", "error: line 2: has 2 fields"},
		{"x\n1,5", ";", "7 m:x=1,5"},
		{"x;y\n1,5;a", "", "7 m:x=1,5 m:y=a"},
		{"2023,2024\n1,2", "", "7 m:2023=1 m:2024=2"},
	} {
		requireOutcome(t, buildArchive(t, "n=7/a.csv", testCase.input), ImportOptions{KeyTemplate: "n", Delimiter: testCase.delimiter}, testCase.expected)
	}
}

func TestTitleIsSkippedIfKeyIsOnlyInDirectoryNames(t *testing.T) {
	for headerLine, expected := range []string{"error: line 2: has 2 fields", "error: line 2: has 2 fields", "7 m:x=1 m:y=2"} {
		requireOutcome(t, buildArchive(t, "n=7/a.csv", "Report\nx,y\n1,2"), ImportOptions{KeyTemplate: "n", HeaderLine: headerLine}, expected)
	}
	requireOutcome(t, buildArchive(t, "n=7/a.csv", "Report, March\nx\n1"), ImportOptions{KeyTemplate: "n", HeaderLine: 2}, "7 m:x=1")
}

func TestHeaderLineSelectsHeader(t *testing.T) {
	for _, testCase := range []struct {
		input      string
		headerLine int
		expected   string
	}{
		{"Report, March\r\n\r\nn;x\r\nA;1", 3, "A m:x=1"},
		{"Report,March\rn,x\rA,1", 2, "A m:x=1"},
		{"\"Report\nMarch\",2024\nn,x\nA,1", 3, "A m:x=1"},
		{strings.Repeat("id,setting\n", 70) + "n,x\nA,1", 71, "A m:x=1"},
		{"n,x\n\nA,1", 2, "error: --header-line is 2"},
		{"n,x\nA,1", 3, "error: --header-line is 3"},
		{"n,x\nA,1", -1, "error: --header-line is -1"},
	} {
		requireOutcome(t, testCase.input, ImportOptions{KeyTemplate: "n", HeaderLine: testCase.headerLine}, testCase.expected)
	}
	requireOutcome(t, ",state\nBoise,ID", ImportOptions{KeyTemplate: "column_1", HeaderLine: 1}, "Boise m:state=ID")
	requireOutcome(t, "A,1", ImportOptions{HeaderLine: 1, ColumnNames: []string{"n", "x"}}, "error: no --columns")
}

func TestHiddenMemberAfterNonASCIIByteIsNotImported(t *testing.T) {
	for _, testCase := range []struct{ name, encoding, expected string }{
		{"caf\x82\\_old.csv", "cp850", "1 m:x=2"},
		{"s/caf\x82\\.old.csv", "cp850", "1 m:x=2"},
		{"caf\x82\\_temporary/b.csv", "cp437", "1 m:x=2"},
		{"caf\x82\\#b.csv#", "cp850", "error: outdated or incomplete copy"},
		{"\x95\\_2024.csv", "shift_jis", "1 m:x=2|3 m:x=4"},
		{"\x95\\_2024.csv", "gbk", "1 m:x=2|3 m:x=4"},
		{"\xb3\\_2024.csv", "big5", "1 m:x=2|3 m:x=4"},
		{"q=\x94\\b.csv", "cp850", "1 m:x=2|3 m:q=ö m:x=4"},
		{"q=\x94/b.csv", "cp850", "1 m:x=2|3 m:q=ö m:x=4"},
		{"caf\x82\\_old.csv", "utf-8", "error: is not valid in --zip-name-encoding"},
		{"caf\x82\\_old.csv", "cp0", "error: is not supported"},
	} {
		archive := buildArchive(t, "caf\x94\\a.csv", "id,x\n1,2", testCase.name, "id,x\n3,4")
		requireOutcome(t, archive, ImportOptions{}, "error: pass --zip-name-encoding")
		requireOutcome(t, archive, ImportOptions{ZipNameEncoding: testCase.encoding, OnHiddenFile: PolicySkip}, testCase.expected)
	}
}

func TestRepeatedTitleIsNoRow(t *testing.T) {
	const input = "Report,March\nid,x\nA,1\nReport,April\nid,x\nB,2"
	for _, options := range []ImportOptions{{KeyTemplate: "id"}, {HeaderLine: 2}} {
		requireOutcome(t, input, options, "error: line 4: resembles a title")
		requireOutcome(t, "A,total,1\nid,x\nA,1", options, "A m:x=1")
		options.HasSingleHeader = true
		requireOutcome(t, "A,March\nid,x\nA,1", options, "A m:x=1")
	}
}

func TestRepeatedTitleAfterEmptyCellsIsNoRow(t *testing.T) {
	const firstFile = ",Report,March\nx,id,y\n1,A,1\n"
	options := ImportOptions{KeyTemplate: "id"}
	requireOutcome(t, firstFile+",Report,April\nx,id,y\n2,B,2", options, "error: line 4: resembles a title")
	requireOutcome(t, firstFile+",B,2\n3,Report,3", options, "A m:x=1 m:y=1|B m:y=2|Report m:x=3 m:y=3")
}
