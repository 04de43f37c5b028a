package bulk

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
)

func TestLastLineOfACellWins(t *testing.T) {
	// formatLines returns several chunks of lines with one key, whose last has the value 0.
	formatLines := func(format string) string {
		var text strings.Builder
		for value := 4 * chunkBytes / len(format); value >= 0; value-- {
			fmt.Fprintf(&text, format, value)
		}
		return text.String()
	}
	const header, repeated, correction = "time,x\n", "2024-10-27 02:00,9\n", "2024-10-27T02:00:00+02:00,0\n"
	for name, inputs := range map[string][]string{
		"repeated hour":             {header + repeated + correction},
		"correction, repeated hour": {header + "2024-10-27T02:00:00+02:00,9\n2024-10-27 02:00,0\n"},
		"two files":                 {header + "\n\n" + repeated, header + correction},
		"CSV":                       {header + formatLines("2024-10-20 02:00,%d\n\n")},
		"carriage returns":          {"time,x\r" + formatLines("2024-10-20 02:00,%d\r")},
		"JSON Lines":                {formatLines(`{"time":"2024-10-20 02:00","x":%d}` + "\n")},
		"JSON array":                {"[" + strings.TrimSuffix(formatLines(`{"time":"2024-10-20 02:00","x":%d},`), ",") + "]"},
	} {
		options := ImportOptions{KeyTemplate: "{time:unix}", TimeZone: "Europe/Berlin", AmbiguousTime: AmbiguousTimeEarlier, OnDuplicate: OnDuplicateLast, ReportWarning: func(string) {}}
		staged := stager{options: options, info: client.TableInfo{Families: []client.Family{{Name: "m"}}}}
		var sources []Source
		for _, input := range inputs {
			sources = append(sources, newSource("input", strings.NewReader(input)))
		}
		require.NoError(t, staged.stageSources(t.Context(), sources), name)
		var values []string
		require.NoError(t, staged.visitMergedRows(t.Context(), client.Range{}, func(merged client.Row) error {
			values = append(values, string(merged.GetValue("m", "x")))
			return nil
		}))
		staged.rows.ReleaseFile()
		require.Equal(t, []string{"0"}, values, name)
	}
}
