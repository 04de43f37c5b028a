package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDateOfAKeyTimeIsTheStartOfItsLocalDay(t *testing.T) {
	for _, testCase := range []struct {
		zone, text    string
		isIntervalEnd bool
		expected      string
	}{
		{"America/Santiago", "2024-09-08", false, "2024-09-08T04:00:00Z"}, // Midnight is skipped.
		{"Africa/Cairo", "2024-04-26", false, "2024-04-25T22:00:00Z"},
		{"America/Santiago", "2024-04-07", false, "2024-04-07T04:00:00Z"}, // The hour before it is repeated.
		{"America/Havana", "2024-11-03", false, "2024-11-03T04:00:00Z"},   // Midnight is repeated.
		{"Europe/Berlin", "2024-04-01", false, "2024-03-31T22:00:00Z"},
		{"Europe/Berlin", "2024-02-01", true, "2024-01-31T23:00:00.000001Z"},
		{"Europe/Berlin", "2024-02-01T00:15:00+01:00", true, "2024-01-31T23:15:00Z"},
	} {
		since, err := (&keyTimeFlags{since: testCase.text, isIntervalEnd: testCase.isIntervalEnd}).parseTimes(testCase.zone)
		require.NoError(t, err)
		until, err := (&keyTimeFlags{until: testCase.text, isIntervalEnd: testCase.isIntervalEnd}).parseTimes(testCase.zone)
		require.NoError(t, err)
		require.Equal(t, testCase.expected, time.UnixMicro(since.Start).UTC().Format(time.RFC3339Nano), "%+v", testCase)
		require.Equal(t, since.Start, until.End)
	}
}
