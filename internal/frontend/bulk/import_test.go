package bulk

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
	"pgregory.net/rapid"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/bulk/spool"
	"github.com/kobalt-grid/regiondb/internal/frontend/bulk/timeparse"
)

const (
	meterKey = "{meter_id:10}#{time:unix}"
	cleanCSV = "meter_id,time,kwh,site\n42,2024-03-15 14:30:00,17.5,Café\n7,2024-01-31 09:00:00,1234.25,\n"
)

func listCleanRows() []string {
	return []string{"0000000042#1710513000 m:kwh=17.5 m:site=Café", "0000000007#1706691600 m:kwh=1234.25"}
}

func formatRow(source client.Row) string {
	text := string(source.Key)
	for _, cell := range source.Cells {
		text += fmt.Sprintf(" %s:%s=%s", cell.Family, cell.Qualifier, cell.Value)
	}
	return text
}

func newSource(name string, content io.Reader) Source {
	return Source{Name: name, Open: func() (io.ReadCloser, error) { return io.NopCloser(content), nil }}
}

func parseInput(input string, options ImportOptions) (rows, warnings []string, _ error) {
	return parseSources(options, newSource("input", strings.NewReader(input)))
}

// parseSources returns the rows, in input order, and the warnings of an import into the family m.
func parseSources(options ImportOptions, sources ...Source) (rows, warnings []string, _ error) {
	return parseSourcesFor(client.TableInfo{Families: []client.Family{{Name: "m"}}}, options, sources...)
}

func parseSourcesFor(info client.TableInfo, options ImportOptions, sources ...Source) (rows, warnings []string, _ error) {
	options.ReportWarning = func(message string) { warnings = append(warnings, strings.TrimPrefix(message, "input: ")) }
	staged := stager{options: options, info: info}
	defer staged.rows.ReleaseFile()
	if err := staged.stageSources(context.Background(), sources); err != nil {
		return nil, warnings, err
	}
	rowsByOrigin := map[spool.Origin]string{}
	err := staged.rows.VisitRange(client.Range{}, func(record []byte, from spool.Origin) error {
		var decoded client.Row
		_, err := spool.DecodeRecord(record, &decoded)
		rowsByOrigin[from] = formatRow(decoded)
		if timestamp := decoded.Cells[0].Timestamp; timestamp >= 0 {
			rowsByOrigin[from] += fmt.Sprintf(" @%d", timestamp)
		}
		return err
	})
	for _, from := range slices.Sorted(maps.Keys(rowsByOrigin)) {
		rows = append(rows, rowsByOrigin[from])
	}
	return rows, warnings, err
}

func compressText(t *testing.T, text string) string {
	var buffer bytes.Buffer
	compressor := gzip.NewWriter(&buffer)
	_, err := io.WriteString(compressor, text)
	require.NoError(t, err)
	require.NoError(t, compressor.Close())
	return buffer.String()
}

func TestFileVariantsGiveSameRows(t *testing.T) {
	replaceText := func(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(cleanCSV) }
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(replaceText(",", "\t"))
	require.NoError(t, err)
	for name, testCase := range map[string]struct {
		input   string
		options ImportOptions
	}{
		"clean":              {input: cleanCSV},
		"byte-order mark":    {input: "\uFEFF" + cleanCSV},
		"UTF-16 with tabs":   {input: utf16},
		"gzip":               {input: compressText(t, cleanCSV)},
		"CRLF":               {input: replaceText("\n", "\r\n")},
		"CR":                 {input: replaceText("\n", "\r")},
		"semicolons":         {input: "sep=;\n" + replaceText(",", ";")},
		"padding":            {input: replaceText(",", " , ")},
		"empty rows":         {input: replaceText("\n", "\n\n,,,\n  \n")},
		"trailing delimiter": {input: replaceText("\n", ",\n")},
		"title":              {input: "The \"North\" grid, March\nExported,2024-04-01\n\n" + cleanCSV},
		"key names as words": {input: replaceText("meter_id,time", "Meter ID,TIME")},
		"integer with point": {input: replaceText("42,", "0042.0,")},
		"day first":          {input: replaceText("2024-03-15", "15.03.2024", "2024-01-31", "31/1/2024")},
		"month first":        {input: replaceText("2024-03-15 14:30:00", "3/15/2024 2:30 PM", "2024-01-31", "31 Jan 2024")},
		"offset and Unix":    {input: replaceText(" 14:30:00", "T20:00:00+05:30", "2024-01-31 09:00:00", "1706691600")},
		"time zone":          {replaceText("14:30", "15:30", "09:00", "10:00"), ImportOptions{TimeZone: "Europe/Berlin"}},
		"windows-1252":       {replaceText("é", "\xe9"), ImportOptions{Encoding: "windows-1252"}},
		"decimal comma":      {replaceText(",", ";", "17.5", "17,5", "1234.25", "1.234,25"), ImportOptions{HasDecimalComma: true}},
		"no header":          {replaceText("meter_id,time,kwh,site\n", ""), ImportOptions{ColumnNames: []string{"meter_id", "time", "kwh", "site"}}},
		"JSON array": {input: `[ {"meter_id": 42,` + "\n" + `"time": 1710513000, "kwh": 17.5, "site": "Café"},` + "\n" +
			`{"meter_id": 7, "time": 1706691600, "kwh": 1234.25} ]` + "\n[]"},
		"JSON Lines": {input: `{"meter_id":42,"time":"2024-03-15T14:30:00Z","kwh":17.5,"site":"Caf\u00e9"}` + "\r\n\n" +
			`{"site":null, "kwh":"1234.25", "time":1706691600000, "meter_id":"7"}`},
	} {
		t.Run(name, func(t *testing.T) {
			testCase.options.KeyTemplate, testCase.options.TimeZone = meterKey, cmp.Or(testCase.options.TimeZone, "UTC")
			rows, _, err := parseInput(testCase.input, testCase.options)
			require.NoError(t, err)
			require.Equal(t, listCleanRows(), rows)
		})
	}
}

func TestKeyTemplatesAndDefaults(t *testing.T) {
	for _, testCase := range []struct{ template, input, expectedRow string }{
		{"", "Sites,,\nid,city\na,'s-Hertogenbosch", "a m:city='s-Hertogenbosch"},
		{"id", "Details,,Values\nid,name,kwh\na,b,1", "a m:kwh=1 m:name=b"},
		{"name", "name,value\nid,1", "id m:value=1"},
		{"", "m:x;ID\n1;a", "a m:x=1"},
		{"", `{"id":"a","tags":[1, 2],"note":""}`, "a m:note= m:tags=[1, 2]"},
		{"", `{"cells": [{"value": "MQ==", "qualifier": "eA==", "family": "m"}], "key": "YQ=="}`, "a m:x=1"},
		{"b", "a,b\n1,2", "2 m:a=1"},
		{"r/{day+clock:unixms}/end", "day,clock,x\n1970-01-01,00:00:01.5,1", "r/0000000001500/end m:x=1"},
	} {
		rows, _, err := parseInput(testCase.input, ImportOptions{KeyTemplate: testCase.template, TimeZone: "UTC"})
		require.NoError(t, err, testCase.input)
		require.Equal(t, []string{testCase.expectedRow}, rows)
	}
}

func TestBadInputNamesLineAndCause(t *testing.T) {
	const header = "meter_id,time,kwh\n"
	for _, testCase := range []struct{ template, input, expectedMessage string }{
		{meterKey, header + "1,01/02/2024,5", `line 2: time "01/02/2024" may have the day or the month first`},
		{meterKey, header + "1,2024-02-30,5", `line 2: time "2024-02-30" is not a valid date`},
		{meterKey, header + ",,kWh", "if the line has units"},
		{meterKey, header + "1,45366.5,5", "serial number of days"},
		{meterKey, header + "1,45366,5", "line 2: time \"45366\" is neither Unix seconds"},
		{meterKey, header + "1,1969-01-01,5", "before 1970"},
		{meterKey, header + "1,2024-01-01 00:00:00.5,5", "more precise"},
		{meterKey, header + "1,2024-10-27 02:30,5", "line 2: local time 2024-10-27 02:30:00 occurs twice"},
		{meterKey, header + "1,2024-03-31 02:30,5", "does not occur in Europe/Berlin"},
		{meterKey, header + "\nTotal,,5", `line 3: begins with "Total"`},
		{meterKey, header + "\nAll,,5", `line 3: meter_id "All" is not a non-negative integer`},
		{meterKey, header + "1.23E+09,2024-01-01,5", "plain digits"},
		{meterKey, header + "12345678901,2024-01-01,5", "needs 11 digits"},
		{meterKey, header + ",2024-01-01,5", `line 2: column "meter_id" is empty`},
		{meterKey, header + "1,2024-01-01", "line 2: has 2 fields, expected the 3"},
		{meterKey, header + "1,2024-01-01,17,5", "line 2: has 4 fields"},
		{meterKey, header + "1,2024-01-01,\"5\n2,2024-01-01,6\n", "line 2: a quoted field is not closed"},
		{meterKey, header + "1,2024-01-01,\xe9", "line 2: text is not UTF-8"},
		{meterKey, "meter,time,kwh\n", `line 1: key column "meter_id" is not among ["meter" "time" "kwh"]`},
		{"a", `[{"a":1,"b":2},{"a":2,"b":2}`, "element 3 of the JSON array"},
		{"a", `[{"a":1,"b":2}] {}`, "expected a JSON array"},
		{"a", `{"a":{"0":1},"b":{"0":2}}`, "orient='records'"},
		{"a", "ORC\n\x00", "ORC, Avro or Arrow IPC (Feather), which is not supported"},
		{meterKey, "meter_id,time\n1,2024-01-01", "line 2: row \"0000000001#1704063600\" has no column besides"},
		{"{a:x}", header, `format "x"`},
		{"{a", header, "unmatched brace"},
		{"meter_id", header + "1,2024-01-01,5\n1,2024-01-02,6", `line 3: column "m:kwh" of row "1" is "6", but has another value in line 2; also different: ["m:time"]`},
		{"", "1,2024-01-01,5\n", "--columns if the input has no header"},
		{"", "key,x,m:x\n", `column "m:x" occurs twice`},
		{"", "key,other:x\n", "none of the table's families"},
		{"", `{"key":"a","":1}`, `line 1: column 2 has the value "1" but no name`},
		{"", "key,x\n" + strings.Repeat("k", 5000) + ",1", "line 2: row key length is 5000"},
		{"", "one column\na\n", "found no CSV header"},
		{"", `{"key":"a","x":1} {"key":"b","x":1}`, "line 1: text follows the object"},
		{"", `{"key":"a","x":1,"x":2}`, "duplicate"},
		{"", "{\n\"key\": \"a\"}", "line 1: \"{\" is not a JSON object"},
		{"", `{"key":"a!","cells":[]}`, "base64"},
		{"", `{"key":"YQ==","cells":[{"family":"z"}]}`, `line 1: family "z"`},
		{"", `{"key":"YQ==","cells":[{"family":"m","timestamp":-1}]}`, "timestamp -1 is negative"},
		{"", compressText(t, cleanCSV)[:40], "unexpected EOF"},
	} {
		_, _, err := parseInput(testCase.input, ImportOptions{KeyTemplate: testCase.template, TimeZone: "Europe/Berlin"})
		require.ErrorContains(t, err, testCase.expectedMessage)
	}
}

func TestDateOrderDecidesAmbiguousDates(t *testing.T) {
	for order, expectedRow := range map[string]string{timeparse.DayFirst: "1706745600 m:x=1", timeparse.MonthFirst: "1704153600 m:x=1"} {
		rows, _, err := parseInput("t,x\n01/02/2024,1", ImportOptions{KeyTemplate: "{t:unix}", DateOrder: order, TimeZone: "UTC"})
		require.NoError(t, err)
		require.Equal(t, []string{expectedRow}, rows)
	}
}

func TestEndlessRecordIsRefused(t *testing.T) {
	for _, prefix := range []string{`{"key":"`, "key,x\na,"} {
		_, _, err := parseSources(ImportOptions{}, newSource("input", io.MultiReader(strings.NewReader(prefix), endlessReader{})))
		require.ErrorIs(t, err, errRecordTooLong)
	}
}

// endlessReader returns one letter in reads as small as those of a text decoder.
type endlessReader struct{}

func (endlessReader) Read(buffer []byte) (int, error) {
	return copy(buffer, strings.Repeat("x", 4096)), nil
}

func TestEverySkippedLineIsReported(t *testing.T) {
	rows, warnings, err := parseInput("Title\nkey,x\na,1\nb\nc,5\"\nd,\"1,5\"\n", ImportOptions{ShouldSkipBadLines: true})
	require.NoError(t, err)
	require.Equal(t, []string{"a m:x=1", "d m:x=1,5"}, rows)
	require.Regexp(t, `^the header is line 2.*\nskipped line 4: .*\nskipped line 5: .*\nline 6: .*--decimal-comma.*$`, strings.Join(warnings, "\n"))
}

func TestEscapedFieldIsReversibleAndNoFormula(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		value := strings.Join(rapid.SliceOfN(rapid.SampledFrom(strings.Split("=+-@'\" \t\r\n;,a1\\\x00\xff\u00a0", "")), 0, 6).Draw(t, "characters"), "")
		escaped := EscapeField(value)
		require.Equal(t, value, unescapeField(strings.TrimSpace(escaped)))
		if !negativeNumberPattern.MatchString(escaped) {
			require.NotRegexp(t, `(^\s*|[,;\t\r\n][\s"]*)[-=+@]`, escaped)
		}
	})
	require.Equal(t, []string{"-1.5", "'=1+1", "a, b"}, []string{EscapeField("-1.5"), EscapeField("=1+1"), EscapeField("a, b")})
}

func FuzzImport(f *testing.F) {
	f.Add(cleanCSV, meterKey)
	f.Add(`{"key":"YQ==","cells":[{"family":"m","value":"MQ=="}]}`+"\n"+`{"a":1,"b":null}`, "")
	f.Fuzz(func(t *testing.T, input, template string) {
		rows, _, _ := parseInput(input, ImportOptions{KeyTemplate: template, ShouldSkipBadLines: true})
		for _, text := range rows {
			require.Contains(t, text, " m:")
		}
	})
}
