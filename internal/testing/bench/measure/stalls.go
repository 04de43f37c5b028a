package measure

import (
	"slices"
	"time"
)

// Link identifies the reads from one generator to the regions that one server owned at the start.
type Link struct{ Server, Generator string }

// LongestReads holds the longest single-row read of each link, by the second in which it was scheduled.
type LongestReads map[Link][]time.Duration

func (r *Recorder) findLongestReads(owners []Owner, generator string) LongestReads {
	longest := LongestReads{}
	for _, log := range r.logs {
		if !log.operation.IsSingleRowRead() {
			continue
		}
		for sample, latency := range log.iterateSamples(0) {
			if at := sample.getScheduledAt(); at >= 0 {
				link := Link{findServer(owners, sample), generator}
				if longest[link] == nil {
					longest[link] = make([]time.Duration, countSeconds(r.duration))
				}
				seconds := longest[link]
				seconds[at/time.Second] = max(seconds[at/time.Second], latency)
			}
		}
	}
	return longest
}

// GetStalls returns, for each server and second, the median over the generators of their longest
// read on that server, and likewise for each generator the median over the servers. A slow machine
// among many therefore shows in its own series only.
func (l LongestReads) GetStalls() (byServer, byGenerator map[string][]time.Duration) {
	return l.getMedians(func(link Link) string { return link.Server }), l.getMedians(func(link Link) string { return link.Generator })
}

func (l LongestReads) getMedians(getName func(Link) string) map[string][]time.Duration {
	groups, medians := map[string][][]time.Duration{}, map[string][]time.Duration{}
	for link, seconds := range l {
		groups[getName(link)] = append(groups[getName(link)], seconds)
	}
	for name, group := range groups {
		latencies := make([]time.Duration, len(group))
		for second := range group[0] {
			for index, seconds := range group {
				latencies[index] = seconds[second]
			}
			slices.Sort(latencies)
			medians[name] = append(medians[name], latencies[len(latencies)/2])
		}
	}
	return medians
}
