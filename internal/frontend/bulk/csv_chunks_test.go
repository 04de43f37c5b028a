package bulk

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A file with carriage returns is parsed sequentially, so it gives the expected result.
func TestParallelParseMatchesSequentialParse(t *testing.T) {
	rareLines := []string{
		"%d;2024-01-01 00:00;1;\"a\n" + strings.Repeat("7;2024-01-01 00:00;1;inside quotes\n", chunkBytes/16) + "\"",
		"%d;2024-01-01 00:00;1;" + strings.Repeat("x", 2*chunkBytes),
		"%[1]d;2024-10-27 01:00;1;a\n%[1]d;2024-10-27 02:00;1;b\n%[1]d;2024-10-27 02:00;1;c",
		"%d;2024-10-27 02:30;1;undecidable",
		"%d;13/01/2024;1;day first", "%d;01/13/2024;1;month first",
		"%d;2024-01-01 00:00;1,5;comma", "%d;2024-01-01 00:00;0.5;point",
		"%d;2024-01-01 00:00;1;NULL", "%d;too short", "%d;bare \" quote", "\n\n%d;2024-01-01T00:00Z;1;zone",
	}
	for seed := range uint64(24) {
		random, input := rand.New(rand.NewPCG(seed, 0)), []string{"meter;time;kwh;note"}
		for meter := range 8000 {
			line := "%d;2024-01-01 00:00;1;" + strings.Repeat("n", 300)
			if random.IntN(2000) == 0 {
				line = rareLines[random.IntN(len(rareLines))]
			}
			input = append(input, fmt.Sprintf(line, meter))
		}
		text := strings.Join(input, "\n")
		options := ImportOptions{KeyTemplate: "{meter:6}#{time:unix}", TimeZone: "Europe/Berlin", HasDecimalComma: seed%3 > 0, ShouldSkipBadLines: seed%4 > 0}
		expectedRows, expectedWarnings, expectedErr := parseInput(strings.ReplaceAll(text, "\n", "\r"), options)
		rows, warnings, err := parseInput(text, options)
		require.Equal(t, fmt.Sprint(expectedErr), fmt.Sprint(err), "seed=%d", seed)
		require.Equal(t, expectedWarnings, warnings, "seed=%d", seed)
		require.True(t, slices.Equal(expectedRows, rows), "seed=%d", seed)
	}
}

func TestJSONChunksFollowStateAndReportLinesInOrder(t *testing.T) {
	const lineCount = 30_000
	lines := make([]string, lineCount)
	for index := range lines {
		lines[index] = fmt.Sprintf(`{"id":%d,"t":"2024-01-01","x":"%0100[1]d"}`, index)
	}
	lines[9_999], lines[14_999], lines[19_999] = "bad", `{"id":"a","t":"13/01/2024","x":1}`, "{}"
	options := ImportOptions{TimestampColumn: "t", TimeZone: "UTC", ShouldSkipBadLines: true}
	rows, warnings, err := parseInput(strings.Join(lines, "\n"), options)
	require.NoError(t, err)
	require.Len(t, rows, lineCount-2)
	require.Regexp(t, `^skipped line 10000: .*\nskipped line 20000: .*$`, strings.Join(warnings, "\n"))
	lines[24_999] = `{"id":"b","t":"01/13/2024","x":1}`
	_, _, err = parseInput(strings.Join(lines, "\n"), options)
	require.ErrorContains(t, err, `line 25000: t "01/13/2024" has the order mdy`)
}
