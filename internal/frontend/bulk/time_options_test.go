package bulk

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// Each line's value is its true Unix time. A meter writes an end in the offset of its interval or of the
// next one. Complete series must be accepted, and series with gaps either refused or read correctly.
func TestIntervalEndsCrossBothTransitions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		location, err := time.LoadLocation(rapid.SampledFrom([]string{"Europe/Berlin", "America/New_York", "America/Santiago"}).Draw(t, "zone"))
		require.NoError(t, err)
		_, transition := time.Date(2024, rapid.SampledFrom([]time.Month{1, 7}).Draw(t, "month"), 1, 0, 0, 0, 0, location).ZoneBounds()
		step, hasGaps := rapid.SampledFrom([]int64{900, 1800, 3600}).Draw(t, "step"), rapid.Bool().Draw(t, "hasGaps")
		offsetLagSeconds := rapid.Int64Range(0, 1).Draw(t, "offsetLagSeconds")
		var lines, expectedRows []string
		for seconds := transition.Unix() - 7200; seconds <= transition.Unix()+7200; seconds += step {
			if !hasGaps || rapid.IntRange(0, 5).Draw(t, "presence") > 0 {
				_, offset := time.Unix(seconds-offsetLagSeconds, 0).In(location).Zone()
				lines = append(lines, fmt.Sprintf("%s,%d", time.Unix(seconds+int64(offset), 0).UTC().Format(time.DateTime), seconds))
				expectedRows = append(expectedRows, fmt.Sprintf("%d m:x=%[1]d", seconds))
			}
		}
		switch rapid.SampledFrom([]string{"ascending", "descending", "by local time"}).Draw(t, "order") {
		case "descending":
			slices.Reverse(lines)
		case "by local time":
			if !hasGaps {
				slices.Sort(lines)
			}
		}
		rows, _, err := parseInput("end,x\n"+strings.Join(lines, "\n"), ImportOptions{KeyTemplate: "{end:unix}", TimeZone: location.String(), IsIntervalEnd: true})
		if hasGaps && err != nil {
			require.ErrorContains(t, err, "occurs twice")
			return
		}
		require.NoError(t, err)
		require.ElementsMatch(t, expectedRows, rows)
	})
}

func TestIntervalEndNeedsOption(t *testing.T) {
	options := ImportOptions{KeyTemplate: "{end:unix}", TimeZone: "Europe/Berlin"}
	requireOutcome(t, "end,x\n2024-03-31 02:00,1", options, "error: pass --interval-end")
	requireOutcome(t, "end,x\n2024-10-27 02:00,1\n2024-10-27 03:00,2\n2024-10-27 03:00,3", options, "error: pass --interval-end")
	options.IsIntervalEnd = true
	requireOutcome(t, "end,x\n2024-10-27 03:00 CEST,1\n2024-10-27 03:00 CET,2", options, "1729990800 m:x=1|1729994400 m:x=2")
	requireOutcome(t, "end,x\n2024-03-31 02:15,1", options, "error: does not occur")
	requireOutcome(t, "end,x\n2024-03-15 14:00 - 15:00,1", options, "error: omit --interval-end")
}

func TestTimeFormatReadsWhatStrptimeReads(t *testing.T) {
	const invalid = "is not a valid time"
	for _, testCase := range []struct{ format, text, expected string }{
		{"%d.%m.%Y %H:%M:%S", "5.3.2024 4:7:9", "2024-03-05T04:07:09Z"},
		{"%m/%d/%y %I:%M %p", "3/5/24  4:07pm", "2024-03-05T16:07:00Z"},
		{"%D %r", "03/05/99 12:00:00 am", "1999-03-05T00:00:00Z"},
		{"%A, %e %b %Y", "tue,  5 MARCH 2024", "2024-03-05T00:00:00Z"},
		{"%d%B%Y:%T", "05MAR2024:04:07:09", "2024-03-05T04:07:09Z"},
		{"%Y-%j", "2024-65", "2024-03-05T00:00:00Z"},
		{"%F %H:00", "2024-03-05 24:00", "2024-03-06T00:00:00Z"},
		{"%Y%m%d_%H%M", "20240305_2400", "2024-03-06T00:00:00Z"},
		{"%FT%T.%f%z", "2024-03-05t04:07:09.25+01:00", "2024-03-05T03:07:09.25Z"},
		{"%F %T%:z", "2024-03-05 04:07:09.5-0030", "2024-03-05T04:37:09.5Z"},
		{"%F %R %z", "2024-03-05 04:07 +01", "2024-03-05T03:07:00Z"},
		{"%F %R %Z", "2024-03-05 04:07 utc", "2024-03-05T04:07:00Z"},
		{"%Y年%m月%d日", "2024年3月5日", "2024-03-05T00:00:00Z"},
		{"%s", "1709611629", "2024-03-05T04:07:09Z"},
		{"%Y%m%d", "2024111", invalid},
		{"%d.%m.%Y", "5.3.24", invalid},
		{"%F", "2023-02-29", invalid},
		{"%Y-%j", "2023-366", invalid},
		{"%F %R", "2024-03-05 24:30", invalid},
		{"%F %R %p", "2024-03-05 14:30 AM", invalid},
		{"%F", "2024-03-05 14:30", invalid},
		{"%Y-%U", "2024-10", "%U is not supported"},
	} {
		expected := "error: " + testCase.expected
		if instant, err := time.Parse(time.RFC3339, testCase.expected); err == nil {
			expected = fmt.Sprintf("%013d m:x=1", instant.UnixMilli())
		}
		requireOutcome(t, "t;x\n"+testCase.text+";1", ImportOptions{KeyTemplate: "{t:unixms}", TimeZone: "UTC", TimeFormat: testCase.format}, expected)
	}
}

func TestAnyColumnNameCanBeInKey(t *testing.T) {
	options := ImportOptions{KeyTemplate: `{"{a:b}"}#{day+Time (UTC+05:30):unix}`, TimestampColumn: `day+"Time (UTC+05:30)"`, TimeZone: "+05:30"}
	requireOutcome(t, "{a:b},day,Time (UTC+05:30),x\n7,2024-03-15,20:00,1", ImportOptions{Format: FormatCSV, KeyTemplate: options.KeyTemplate, TimeZone: "UTC"}, "error: says UTC+05:30")
	options.Format = FormatCSV
	requireOutcome(t, "{a:b},day,Time (UTC+05:30),x\n7,2024-03-15,20:00,1", options, "7#1710513000 m:x=1 @1710513000000000")
}

func TestParquetPageOfOnlyNullsIsRead(t *testing.T) {
	requireOutcome(t, readParquetSample(t, "spark-null-page"), ImportOptions{KeyTemplate: "{meter}#{time:unix}"}, "A42#1719784800 m:kwh=17.5|A42#1719785700 m:kwh=17.9")
}
