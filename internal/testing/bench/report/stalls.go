package report

import (
	"time"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/measure"
)

// Stalls holds milliseconds for each process and second; see measure.LongestReads.GetStalls.
type Stalls struct {
	Servers    map[string][]int64 `json:"servers"`
	Generators map[string][]int64 `json:"generators"`
}

func newStalls(longest measure.LongestReads) Stalls {
	byServer, byGenerator := longest.GetStalls()
	return Stalls{convertToMilliseconds(byServer), convertToMilliseconds(byGenerator)}
}

func convertToMilliseconds(stalls map[string][]time.Duration) map[string][]int64 {
	converted := map[string][]int64{}
	for name, seconds := range stalls {
		for _, stall := range seconds {
			converted[name] = append(converted[name], stall.Milliseconds())
		}
	}
	return converted
}

// findLongest returns the longest stall of a server in the seconds that overlap the given times.
func (s *Stalls) findLongest(start, end time.Duration) (longest int64) {
	for _, seconds := range s.Servers {
		for second, stall := range seconds {
			if at := time.Duration(second) * time.Second; at+time.Second > start && at < end {
				longest = max(longest, stall)
			}
		}
	}
	return longest
}
