package timezone

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func getOffset(location *time.Location) int {
	_, seconds := time.Unix(1710513000, 0).In(location).Zone()
	return seconds
}

func TestOffsetHasSignOfISO8601(t *testing.T) {
	for name, expectedMinutes := range map[string]int{"": 0, "UTC+1": 60, "gmt-5": -300, "+05:30": 330, "-0330": -210, "UTC−3": -180, "Etc/GMT-5": 300, "Europe/Berlin": 60} {
		location, err := LoadLocation(name)
		require.NoError(t, err, name)
		require.Equal(t, 60*expectedMinutes, getOffset(location), name)
	}
	for _, name := range []string{"UTC+15", "-13", "+01:60", "1", "UTC+5.5", "Berlin"} {
		_, err := LoadLocation(name)
		require.Error(t, err, name)
	}
}

func FuzzOffsetRoundTrips(f *testing.F) {
	f.Add("UTC+5:30")
	f.Fuzz(func(t *testing.T, name string) {
		if location, err := LoadLocation(name); err == nil {
			formatted, err := LoadLocation(FormatOffset(getOffset(location)))
			require.NoError(t, err)
			require.Equal(t, getOffset(location), getOffset(formatted))
		}
	})
}
