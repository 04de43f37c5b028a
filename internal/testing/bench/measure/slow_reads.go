package measure

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// Slow reads belong to one burst while they are scheduled in consecutive intervals of burstInterval.
	burstInterval = 10 * time.Millisecond
	// A burst is attributed to a process that has minAttributedFraction of its reads.
	minAttributedFraction = 0.8
	// A generator with more groups than maxGroupCount reports none: its slow reads are continuous,
	// as on a slow network, and those of all generators would not fit in the leader's memory.
	maxGroupCount = 100_000
)

// SlowReadKey identifies the calm slow reads from one generator to one server that were
// scheduled in the burstInterval from Start on.
type SlowReadKey struct {
	Start             time.Duration
	Server, Generator string
}

// SlowReadGroup describes the reads of one SlowReadKey.
type SlowReadGroup struct {
	Count      int64
	MaxLatency time.Duration
}

func (g SlowReadGroup) addGroup(other SlowReadGroup) SlowReadGroup {
	return SlowReadGroup{g.Count + other.Count, max(g.MaxLatency, other.MaxLatency)}
}

// SlowReads holds the slow single-row reads outside the windows of disruptions.
type SlowReads map[SlowReadKey]SlowReadGroup

func (r *Recorder) groupSlowReads(grouping Grouping, generator string) SlowReads {
	groups := SlowReads{}
	for _, log := range r.logs {
		if !log.operation.IsSingleRowRead() {
			continue
		}
		for sample, latency := range log.iterateSamples(0) {
			if at := sample.getScheduledAt(); latency > SlowReadThreshold && isCalm(grouping.Windows, at) {
				owners := grouping.Owners
				if slices.ContainsFunc(grouping.Windows, func(w Window) bool { return w.Start <= at }) {
					owners = grouping.FinalOwners
				}
				key := SlowReadKey{at.Truncate(burstInterval), findServer(owners, sample), generator}
				groups[key] = groups[key].addGroup(SlowReadGroup{1, latency})
				if len(groups) > maxGroupCount {
					return SlowReads{}
				}
			}
		}
	}
	return groups
}

// Burst is a run of slow reads.
type Burst struct {
	// Start and End bound the scheduled times.
	Start, End time.Duration
	SlowReadGroup
	// Server and Generator are empty unless one of them has most of the reads.
	Server, Generator string
}

// ListBursts returns the bursts in time order.
func (s SlowReads) ListBursts() (bursts []Burst) {
	keys := slices.SortedFunc(maps.Keys(s), func(left, right SlowReadKey) int { return cmp.Compare(left.Start, right.Start) })
	for len(keys) > 0 {
		burst := Burst{Start: keys[0].Start, End: keys[0].Start}
		countsByServer, countsByGenerator := map[string]int64{}, map[string]int64{}
		for ; len(keys) > 0 && keys[0].Start <= burst.End; keys = keys[1:] {
			key, group := keys[0], s[keys[0]]
			burst.End, burst.SlowReadGroup = key.Start+burstInterval, burst.addGroup(group)
			countsByServer[key.Server] += group.Count
			countsByGenerator[key.Generator] += group.Count
		}
		burst.Server, burst.Generator = findDominantName(countsByServer, burst.Count), findDominantName(countsByGenerator, burst.Count)
		bursts = append(bursts, burst)
	}
	return bursts
}

func findDominantName(counts map[string]int64, totalCount int64) string {
	for name, count := range counts {
		if float64(count) >= minAttributedFraction*float64(totalCount) {
			return name
		}
	}
	return ""
}
