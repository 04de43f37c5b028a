package bulk

import (
	"archive/zip"
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kobalt-grid/regiondb/internal/frontend/bulk/spool"
	"github.com/kobalt-grid/regiondb/internal/frontend/bulk/timeparse"
)

func TestTimeSpellings(t *testing.T) {
	for _, testCase := range []struct{ text, format, expected string }{
		{"202403151430", "", "1710509400"},
		{"20240315143000", "", "1710509400"},
		{"20240315", "", "1710457200"},
		{"20240315T143000Z", "", "1710513000"},
		{"2024-10-27 02:00 CEST", "", "1729987200"},
		{"2024-10-27 02:00 CET", "", "1729990800"},
		{"2024-03-15T14:30:00+01:00[Europe/Berlin]", "", "1710509400"},
		{"2024-03-15T22:30[Asia/Tokyo]", "", "1710509400"},
		{"14.03.2024 24:00", "", "1710457200"},
		{"2024-03-15 14:30 to 2024-03-15 15:30", "", "1710509400"},
		{"15.03.2024 14:30 - 14:45", "", "1710509400"},
		{"2024-03-15T14:30Z/2024-03-15T15:00Z", "", "1710513000"},
		{"2024-03-15 09:30:00-05:00", "", "1710513000"},
		{"2024-03-15 14:30-14:45", "%Y-%m-%d %H:%M", "1710509400"},
		{"2024-03-15 04:30-05:00", "%Y-%m-%d %H:%M%:z", "1710495000"},
		{"3/15/2024 2:30\u202fPM", "", "1710509400"},
		{"2024-03-15 14:30:00\u00a0to 2024-03-15 14:45:00", "", "1710509400"},
		{"2024-03-15 15:30 GMT+02:00", "", "1710509400"},
		{"2024031514", "%Y%m%d%H", "1710507600"},
		{"2024031514", "unix", "2024031514"},
		{"1710513000000000000", "", "1710513000"},
		{"1710513000.000", "", "1710513000"},
		{"1710513000000.0", "", "1710513000"},
		{"2024-03-15 14:30:00 +0000 UTC", "", "1710513000"},
		{"1710513000.25", "", "is more precise"},
		{"1710513000000.5", "", "only seconds may have a fraction"},
		{"15/03/24", "%d/%m/%y", "1710457200"},
		{"2024031514", "", "may be Unix seconds (2034-02-20) or a date"},
		{"2403151430", "", "may be Unix seconds"},
		{"2024-03-15 00:00-00:15", "", "UTC offset or with the end of an interval"},
		{"2024-03-15 - 14:30", "", "is not a valid date"},
		{"2024-03-15 14:30 to 2024-03-15 15:30 UTC", "", "is not a valid date"},
		{"2024-03-15 2:30 - 3:30 PM", "", "is not a valid date"},
		{"2024-01-15 02:00 CEST", "", "Europe/Berlin does not use"},
		{"2024-03-15T14:30:00+02:00[Europe/Berlin]", "", "has an offset that"},
		{"2024023014", "%Y%m%d%H", "is not a valid time of --time-format"},
		{"2024031514", "yyyyMMddHH", "strptime pattern"},
	} {
		rows, _, err := parseInput("t,x\n"+testCase.text+",1", ImportOptions{KeyTemplate: "{t:unix}", TimeZone: "Europe/Berlin", TimeFormat: testCase.format})
		if timeparse.CountLeadingDigits(testCase.expected) == 0 {
			require.ErrorContains(t, err, testCase.expected, testCase.text)
			continue
		}
		require.NoError(t, err, testCase.text)
		require.Equal(t, []string{testCase.expected + " m:x=1"}, rows, testCase.text)
	}
}

func TestColumnsNullsAndTimestamps(t *testing.T) {
	for _, testCase := range []struct {
		input        string
		options      ImportOptions
		expectedRows []string
	}{
		{"key,x,x_2,x\na,1,2,3", ImportOptions{ShouldGenerateNames: true}, []string{"a m:x=1 m:x_2=2 m:x_3=3"}},
		{"key;x;;\na;1\nb;2;estimated;", ImportOptions{ShouldGenerateNames: true}, []string{"a m:x=1", "b m:column_3=estimated m:x=2"}},
		{"key,x,y\na,1,\na,1,2", ImportOptions{}, []string{"a m:x=1", "a m:x=1 m:y=2"}},
		{"key,x,y\na,Null,1\nb,?,\nc,2,3", ImportOptions{NullTexts: []string{"Null", "?"}}, []string{"a m:y=1", "c m:x=2 m:y=3"}},
		{"key,x\na,\nb,1", ImportOptions{}, []string{"b m:x=1"}},
		{`{"key":"a"}` + "\n" + `{"key":"b","x":1}`, ImportOptions{}, []string{"b m:x=1"}},
		{"key,t,x\na,1710513000.25,1", ImportOptions{TimestampColumn: "t"}, []string{"a m:x=1 @1710513000250000"}},
		{"key,x\na,\nb,1", ImportOptions{NullTexts: []string{""}}, []string{"b m:x=1"}},
		{"key;x;firmware\na;4.216;2.1\nb;0,4;2.1", ImportOptions{HasDecimalComma: true}, []string{"a m:firmware=2.1 m:x=4216", "b m:firmware=2.1 m:x=0.4"}},
		{"key,x,y,z\r\n\r\n\" a\", \" 1\r\n\", 2 ,\" \"", ImportOptions{}, []string{" a m:x= 1\r\n m:y=2 m:z= "}},
		{"key,x\n\" a\",\" 1 \"", ImportOptions{ShouldTrimQuoted: true}, []string{"a m:x=1"}},
		{"n\tx\ty\n\" 7 \"\t\" 1,5 \"\t 2 ", ImportOptions{KeyTemplate: "{n:2}", HasDecimalComma: true}, []string{"07 m:x=1.5 m:y=2"}},
		{"key;x;y\n=\"0042\";=\"7\";\" a\"", ImportOptions{}, []string{"0042 m:x=7 m:y= a"}},
		{"key,x\na,1", ImportOptions{Timestamp: "1970-01-02", TimeZone: "UTC"}, []string{"a m:x=1 @86400000000"}},
		{"key,t,x\na,1970-01-02,1\na,1970-01-01,2", ImportOptions{TimestampColumn: "t", TimeZone: "UTC"}, []string{"a m:x=1 @86400000000", "a m:x=2 @0"}},
	} {
		rows, _, err := parseInput(testCase.input, testCase.options)
		require.NoError(t, err, testCase.input)
		require.Equal(t, testCase.expectedRows, rows)
	}
}

func TestContradictionsCannotBeSkipped(t *testing.T) {
	for input, expectedMessage := range map[string]string{
		"13/03/2024;1\n03/14/2024;1":         `line 3: t "03/14/2024" has the order mdy, but the earlier "13/03/2024"`,
		"2024-01-01;4.216\n2024-01-02;0.418": `"0.418" in line 3 has a decimal point, but --decimal-comma reads "4.216" in line 2`,
		"2024-01-01;0.418\n2024-01-02;4.216": `"0.418" in line 2 has a decimal point`,
		"2024-01-01;0.418":                   "contradicts --decimal-comma",
		"2024-01-01;1\n2024-01-01;2":         "has another value in line 2",
	} {
		_, _, err := parseInput("t;x\n"+input, ImportOptions{KeyTemplate: "{t:unix}", TimeZone: "UTC", HasDecimalComma: true, ShouldSkipBadLines: true})
		require.ErrorContains(t, err, expectedMessage)
	}
}

func TestDuplicateIsFoundAcrossRunsAndFiles(t *testing.T) {
	first := bytes.NewBufferString("key,x\n")
	for index := 0; first.Len() < 3*spool.RunBytes; index++ {
		fmt.Fprintf(first, "%d,%01000d\n", index, index)
	}
	_, _, err := parseSources(ImportOptions{}, newSource("first.csv", first), newSource("second.csv", strings.NewReader("key,x\nnew,1\n20000,2\n")))
	require.ErrorContains(t, err, `second.csv: line 3: column "m:x" of row "20000" is "2", but has another value in line 20002 of first.csv`)
}

// Each line's value is its true Unix time. Complete series must be accepted, and
// series with gaps either refused or read correctly.
func TestLineOrderDecidesRepeatedHour(t *testing.T) {
	location, err := time.LoadLocation("America/Los_Angeles")
	require.NoError(t, err)
	rapid.Check(t, func(t *rapid.T) {
		step, hasGaps := rapid.SampledFrom([]int64{900, 1800, 3600}).Draw(t, "step"), rapid.Bool().Draw(t, "hasGaps")
		var lines, expectedRows []string
		for seconds := int64(1762066800); seconds <= 1762077600; seconds += step {
			for meter := range 2 {
				if !hasGaps || rapid.IntRange(0, 5).Draw(t, "presence") > 0 {
					lines = append(lines, fmt.Sprintf("%d,%s,%d", meter, time.Unix(seconds, 0).In(location).Format("1/2/2006,3:04 PM"), seconds))
					expectedRows = append(expectedRows, fmt.Sprintf("%d#%d m:x=%[2]d @%[2]d000000", meter, seconds))
				}
			}
		}
		if rapid.Bool().Draw(t, "isDescending") {
			slices.Reverse(lines)
		}
		rows, _, err := parseInput("meter,day,clock,x\n"+strings.Join(lines, "\n"), ImportOptions{
			KeyTemplate: "{meter}#{day+clock:unix}", TimestampColumn: "day+clock", DateOrder: timeparse.MonthFirst, TimeZone: location.String(),
		})
		if hasGaps && err != nil {
			require.ErrorContains(t, err, "occurs twice")
			return
		}
		require.NoError(t, err)
		require.ElementsMatch(t, expectedRows, rows)
	})
}

func TestPairsAndOptionDecideRepeatedHour(t *testing.T) {
	const firstSeconds, stepSeconds = 1761435000, 1800 // Step 0 is 01:30, and steps 1 and 3 are 02:00.
	for _, testCase := range []struct {
		clocks, ambiguousTime string
		// expectedSteps is nil if the lines are refused.
		expectedSteps []int
	}{
		{"01:30 02:00 02:00 02:30 02:30 03:00", "", []int{0, 1, 3, 2, 4, 5}},
		{"03:00 02:30 02:30 02:00 02:00 01:30", "", []int{5, 4, 2, 3, 1, 0}},
		{"01:30 02:00 02:30 02:00 03:00", AmbiguousTimeLater, []int{0, 1, 2, 3, 5}},
		{"01:30 02:00 03:00", AmbiguousTimeEarlier, []int{0, 1, 5}},
		{"01:30 02:00 03:00", AmbiguousTimeLater, []int{0, 3, 5}},
		{"01:30 02:00 03:00", "", nil},
		{"01:30 01:30 02:00 02:00 02:30 02:30", "", nil},
		{"02:00 02:00 02:00 02:30 02:30", "", nil},
		{"02:00 02:00 02:15 02:30 02:30", "", nil},
	} {
		input := "time,x"
		for index, clock := range strings.Fields(testCase.clocks) {
			input += fmt.Sprintf("\n2025-10-26 %s,%d", clock, index)
		}
		rows, _, err := parseInput(input, ImportOptions{KeyTemplate: "{time:unix}", TimeZone: "Europe/Brussels", AmbiguousTime: testCase.ambiguousTime})
		if testCase.expectedSteps == nil {
			require.ErrorContains(t, err, "--ambiguous-time", testCase.clocks)
			continue
		}
		var expectedRows []string
		for index, step := range testCase.expectedSteps {
			expectedRows = append(expectedRows, fmt.Sprintf("%d m:x=%d", firstSeconds+step*stepSeconds, index))
		}
		require.NoError(t, err, testCase.clocks)
		require.Equal(t, expectedRows, rows, testCase.clocks)
	}
	rows, _, err := parseInput("a,b,x\n2025-10-26 01:30,2025-10-26 02:00,1", ImportOptions{
		KeyTemplate: "{a:unix}-{b:unix}", Timestamp: "2025-10-26 02:00", TimeZone: "Europe/Brussels", AmbiguousTime: AmbiguousTimeLater,
	})
	require.NoError(t, err)
	require.Equal(t, []string{"1761435000-1761440400 m:x=1 @1761440400000000"}, rows)
}

func buildArchive(t *testing.T, namesAndContents ...string) string {
	var buffer bytes.Buffer
	archive := zip.NewWriter(&buffer)
	for pair := range slices.Chunk(namesAndContents, 2) {
		member, err := archive.Create(pair[0])
		require.NoError(t, err)
		_, err = io.WriteString(member, pair[1])
		require.NoError(t, err)
	}
	require.NoError(t, archive.Close())
	return buffer.String()
}

func TestArchivesAndBinaryInputs(t *testing.T) {
	rows, warnings, err := parseInput(buildArchive(t,
		"a.csv", "key,x\na,1", "__MACOSX/._a.csv", "\x00", "notes.pdf", "%PDF", "b/b.jsonl", `{"key":"b","x":2}`), ImportOptions{})
	require.NoError(t, err)
	require.Equal(t, []string{"a m:x=1", "b m:x=2"}, rows)
	require.Len(t, warnings, 1)
	require.Contains(t, warnings[0], `"notes.pdf" is not imported`)
	for input, expectedMessage := range map[string]string{
		"PAR1\x15\x04\x15":                         "Parquet",
		buildArchive(t, "[Content_Types].xml", ""): "save it as CSV",
		buildArchive(t, "a.csv", "key,x\na"):       `input, member "a.csv": line 2`,
		buildArchive(t, "a.csv", cleanCSV)[:50]:    "not a valid zip file",
		"k\x00e\x00y\x00":                          "--encoding utf-16le",
	} {
		_, _, err := parseInput(input, ImportOptions{})
		require.ErrorContains(t, err, expectedMessage)
	}
}

func TestRepeatedHeaderIsNoRow(t *testing.T) {
	for _, header := range []string{"id,x,y", "\uFEFFid,x,y", " ID ,X,Y,", `"id","x","y"`} {
		rows, warnings, err := parseInput("id,x,y\na,1,2\n"+header+"\nb,3,4\n"+header, ImportOptions{})
		require.NoError(t, err, header)
		require.Equal(t, []string{"a m:x=1 m:y=2", "b m:x=3 m:y=4"}, rows)
		require.Equal(t, []string{"line 3 repeats the header; such lines are not imported"}, warnings)
	}
	for _, header := range []string{"id,y,x", "y,x,id", "id,x,z"} {
		_, _, err := parseInput("id,x,y\na,1,2\n"+header+"\nb,3,4", ImportOptions{ShouldSkipBadLines: true})
		require.ErrorContains(t, err, "line 3: is a second header")
	}
	for _, testCase := range []struct {
		input        string
		options      ImportOptions
		expectedRows []string
	}{
		{"id,x\na,1", ImportOptions{ColumnNames: []string{"id", "x"}}, []string{"a m:x=1"}},
		{"id,x\nid,1\nx,x", ImportOptions{HasSingleHeader: true}, []string{"id m:x=1", "x m:x=x"}},
		{"key,m:x\n\"'\"\"key\"\"\",m:x", ImportOptions{}, []string{"key m:x=m:x"}},
		{"#datatype,long,double\n,id,x\n,1,2\n\n#datatype,long,double\n,id,x\n,3,4", ImportOptions{KeyTemplate: "id"}, []string{"1 m:x=2", "3 m:x=4"}},
	} {
		rows, _, err := parseInput(testCase.input, testCase.options)
		require.NoError(t, err, testCase.input)
		require.Equal(t, testCase.expectedRows, rows)
	}
	input := strings.Repeat("id,x\n"+strings.Repeat("a,1\n", 1000), 200)
	rows, _, err := parseInput(input, ImportOptions{})
	require.NoError(t, err)
	require.Len(t, rows, 200*1000, "the input has several chunks")
}
