package cli

import (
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
}
