package serverhealth

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func TestLimitOfSlowServersKeepsTheSlowestEvicted(t *testing.T) {
	for _, testCase := range []struct {
		name string
		// servers has a letter of evidenceByLetter for the first machines of ten, and milliseconds has their latencies.
		// expected has M for Evict, and R for Readmit.
		servers      string
		milliseconds []time.Duration
		expected     string
	}{
		{"the slowest are evicted first", "lll", []time.Duration{20, 40, 30}, ".MM"},
		{"a severe latency displaces the fastest", "LLl", []time.Duration{20, 10, 300}, ".R."},
		{"a mild one does not", "LLl", []time.Duration{1, 1, 140}, "..."},
		{"nor one like those of the evicted servers", "LLl", []time.Duration{190, 180, 300}, "..."},
		{"an unknown latency is not displaced", "LLl", []time.Duration{0, 0, 300}, "..."},
		{"recent fences delay no severe eviction", "rrl", []time.Duration{0, 0, 300}, "..M"},
		{"unless they are half of the machines", "rrrrl", []time.Duration{0, 0, 0, 0, 300}, "....."},
	} {
		var servers []*Evidence
		for index := range 10 {
			servers = append(servers, &Evidence{Server: &pb.Server{Id: uint64(index), MachineId: fmt.Sprint(index), Live: true}, ReportTime: now})
		}
		actions := make([]byte, len(testCase.servers))
		for index, letter := range testCase.servers {
			evidenceByLetter[letter](servers[index])
			servers[index].Latency, actions[index] = testCase.milliseconds[index]*time.Millisecond, '.'
		}
		for _, decision := range Decide(servers, now) {
			actions[decision.Server.Id] = map[Action]byte{Evict: 'M', Readmit: 'R'}[decision.Action]
		}
		require.Equal(t, testCase.expected, string(actions), testCase.name)
	}
}
