package measure

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStallsNameOnlyTheSlowMachine(t *testing.T) {
	longest := LongestReads{}
	for _, server := range []string{"s1", "s2", "s3"} {
		for _, generator := range []string{"g1", "g2", "g3"} {
			longest[Link{server, generator}] = []time.Duration{1, 1}
		}
	}
	for link, seconds := range longest {
		if link.Server == "s2" {
			seconds[0] = 100
		}
		if link.Generator == "g3" {
			seconds[1] = 200
		}
	}
	byServer, byGenerator := longest.GetStalls()
	require.Equal(t, map[string][]time.Duration{"s1": {1, 1}, "s2": {100, 1}, "s3": {1, 1}}, byServer)
	require.Equal(t, map[string][]time.Duration{"g1": {1, 1}, "g2": {1, 1}, "g3": {1, 200}}, byGenerator)
}
