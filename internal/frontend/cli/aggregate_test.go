package cli

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func checkAggregateCommands(t *testing.T) {
	requireSuccess(t, "table create totals --family m --splits-file "+writeTemporaryFile(t, "a2\n"))
	for _, arguments := range []string{"=1 m:x=-2", "a1 m:x=0.1", "a2 m:x=0.2", "b1 m:y=offline!"} {
		requireSuccess(t, "put totals "+arguments)
	}
	const grouped = "aggregate totals --column m:x --group-by-prefix 1"
	for commandLine, expectedOutput := range map[string]string{
		"count totals":                         "4\n",
		"count totals --prefix a --json":       `{"row_count":2}` + "\n",
		"count totals --start z --json":        `{"row_count":0}` + "\n",
		"aggregate totals --column m:x --json": `{"group":"","count":3,"sum":"-1.7","min":"-2","max":"0.2"}` + "\n",
		grouped + " --start a --json":          `{"group":"YQ==","count":2,"sum":"0.3","min":"0.1","max":"0.2"}` + "\n",
		grouped + " --start z --json":          "",
		grouped + " --csv":                     "group,count,sum,min,max\n'=,1,-2,-2,-2\na,2,0.3,0.1,0.2\n",
		grouped:                                "GROUP  COUNT  SUM  MIN  MAX\n=      1      -2   -2   -2\na      2      0.3  0.1  0.2\n",
	} {
		require.Equal(t, expectedOutput, requireSuccess(t, commandLine), commandLine)
	}
	requireFailure(t, "aggregate totals --column m:y", `row "b1" has the value "offline!"`)
	requireFailure(t, "aggregate totals --column m:x --int64", `row "=1" has a value of 2 bytes`)
	requireFailure(t, "aggregate totals", "expected one --column")
	requireFailure(t, "aggregate totals --column m", "not FAMILY:QUALIFIER")
	requireFailure(t, "count absent", "table not found")
	requireFailure(t, grouped+" --group-by-time day", `row "=1" has 1 digits after the prefix`)
	requireFailure(t, grouped+" --group-by-time week", "expected hour, day or month")
	requireFailure(t, grouped+" --time-zone UTC", "expected hour, day or month")
	requireFailure(t, grouped+" --group-by-time day --time-zone Local", "expected a name such as")
	checkAggregateByTime(t)
}

// The local day of 2025-10-26 has 25 hours, and a region boundary divides it.
func checkAggregateByTime(t *testing.T) {
	requireSuccess(t, "table create hours --family m --splits-file "+writeTemporaryFile(t, "7#1761440400\n"))
	lines := "key,x"
	for hour := range 49 {
		lines += fmt.Sprintf("\n7#%d,0.5", 1761343200+3600*hour)
	}
	requireSuccess(t, "import hours "+writeTemporaryFile(t, lines))
	const grouped = "aggregate hours --column m:x --group-by-prefix 2 --time-zone Europe/Berlin --group-by-time "
	require.Equal(t, "group,start_time,count,sum,min,max\n7#,2025-10-25T00:00:00+02:00,24,12.0,0.5,0.5\n7#,2025-10-26T00:00:00+02:00,25,12.5,0.5,0.5\n",
		requireSuccess(t, grouped+"day --csv"))
	require.JSONEq(t, `{"group":"NyM=","start_time":"2025-10-01T00:00:00+02:00","count":49,"sum":"24.5","min":"0.5","max":"0.5"}`,
		requireSuccess(t, grouped+"month --json"))

	requireSuccess(t, "put hours 0000000042#1710513000 m:x=2 --timestamp 017")
	require.Contains(t, requireSuccess(t, "get hours 0000000042#1710513000 --json"), `"timestamp":17,`)
	requireSuccess(t, "put hours 1710513000#0000000042 m:x=3")
	const daily = "aggregate hours --column m:x --group-by-time day --csv --prefix "
	require.Contains(t, requireSuccess(t, daily+"0000000042#"), "\n0000000042,2024-03-15T00:00:00Z,1,2,")
	requireSuccess(t, "put hours 0900000042#1710460800 m:x=4")
	requireFailure(t, daily+"0900000042#", "pass --group-by-prefix 11 for 1710460800")
	require.Contains(t, requireSuccess(t, daily+"09 --group-by-prefix 10 --interval-end"), "\n0900000042,2024-03-14T00:00:00Z,1,4,")
	require.Contains(t, requireSuccess(t, daily+"09 --group-by-prefix 10 --interval-end --time-zone UTC+1"), "2024-03-15T00:00:00+01:00,1,4,")
	requireFailure(t, "aggregate hours --column m:x --interval-end", "expected hour, day or month")
	require.Contains(t, requireSuccess(t, daily+"0000000042# --group-by-prefix 11"), "2024-03-15T00:00:00Z,1,2,")
	require.Contains(t, requireSuccess(t, daily+"0000000042# --group-by-prefix 0"), "1970-01-01T00:00:00Z,1,2,")
	require.Contains(t, requireSuccess(t, daily+"17"), "2024-03-15T00:00:00Z,1,3,")
}
