package region

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// One request in 2^keySampleBits is a candidate for the sample.
	keySampleBits     = 6
	keySampleInterval = 1 << keySampleBits
	// keySampleCount bounds the keys with which a standby is warmed at a time.
	keySampleCount = 64
	// The sample spans keySampleWindow, with at most maxSampleEntryCount keys.
	keySampleWindow     = 4 * time.Second
	maxSampleEntryCount = 1024
	// Fewer keys have no distribution, and a key that occurs less often is not hot.
	minDescribedKeyCount, minHotKeyCount = 8, 6
	// sequentialShare of the newest keys lie beyond all the oldest ones if the keys are sequential.
	sequentialShare = 0.9
)

// keySample holds the keys of some recent requests, oldest first.
type keySample struct {
	mutex   sync.Mutex
	entries []sampledKey
	// A candidate is kept after skipLimit skipped ones.
	skipLimit, skippedCount uint64
	// newCount counts the last entries that takeNewKeys has not returned.
	newCount int
}

// sampledKey has as its weight the cost of the requests for which it stands; see pb.GetScanCost.
type sampledKey struct {
	weightedKey
	uptime time.Duration
	// isScan is set if the cost lies in the rows after the key.
	isScan bool
}

// isSampled hashes number, because a fixed stride would see one key of a client that cycles through 64.
func isSampled(number uint64) bool {
	const goldenRatio = 0x9e3779b97f4a7c15
	return (number*goldenRatio)>>(64-keySampleBits) == 0
}

// offerKey samples the key of a single-row request.
func (s *keySample) offerKey(requestNumber uint64, key []byte) {
	if isSampled(requestNumber) {
		s.addCandidate(key, keySampleInterval, false)
	}
}

// addCandidate never waits.
func (s *keySample) addCandidate(key []byte, weight uint64, isScan bool) {
	if !s.mutex.TryLock() {
		return
	}
	defer s.mutex.Unlock()
	if s.skippedCount < s.skipLimit {
		s.skippedCount++
		return
	}
	now := clock.GetUptime()
	buffer := s.removeExpired(now)
	s.entries = append(s.entries, sampledKey{weightedKey{append(buffer[:0], key...), weight * (s.skipLimit + 1)}, now, isScan})
	s.skippedCount, s.newCount = 0, s.newCount+1
	if len(s.entries) < maxSampleEntryCount/4 {
		s.skipLimit /= 2
	} else if len(s.entries) == maxSampleEntryCount {
		s.halveSample()
	}
}

// removeExpired returns the memory of a removed key, or nil.
func (s *keySample) removeExpired(now time.Duration) (buffer []byte) {
	for len(s.entries) > 0 && now-s.entries[0].uptime > keySampleWindow {
		buffer, s.entries = s.entries[0].key, s.entries[1:]
	}
	if len(s.entries) == 0 {
		s.entries, s.skipLimit = nil, 0
	}
	return buffer
}

func (s *keySample) halveSample() {
	keptCount := len(s.entries) / 2
	for index := range keptCount {
		s.entries[index] = s.entries[2*index+1]
		s.entries[index].weight *= 2
	}
	s.entries, s.skipLimit, s.newCount = s.entries[:keptCount], 2*s.skipLimit+1, s.newCount/2
}

// takeNewKeys returns copies of the keys that were kept since its last call.
func (s *keySample) takeNewKeys() (keys [][]byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, entry := range s.entries[len(s.entries)-min(s.newCount, len(s.entries), keySampleCount):] {
		keys = append(keys, bytes.Clone(entry.key))
	}
	s.newCount = 0
	return keys
}

// listEntries returns copies, oldest first, or nil if there are fewer than minCount.
func (s *keySample) listEntries(minCount int) []sampledKey {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.removeExpired(clock.GetUptime()); len(s.entries) < minCount {
		return nil
	}
	entries := slices.Clone(s.entries)
	for index := range entries {
		entries[index].key = bytes.Clone(entries[index].key)
	}
	return entries
}

// describeKeys returns nil for a sample with few keys.
func (s *keySample) describeKeys() *pb.KeyDistribution {
	entries := s.listEntries(minDescribedKeyCount)
	if entries == nil {
		return nil
	}
	distribution := &pb.KeyDistribution{IsSequential: isSequential(entries)}
	groups, totalWeight := groupByKey(entries)
	for _, group := range groups {
		if share := float64(group.rowWeight) / float64(totalWeight); group.rowCount >= minHotKeyCount && share > distribution.HottestKeyShare {
			distribution.HottestKey, distribution.HottestKeyShare = group.key, share
		}
	}
	return distribution
}

func compareSampledKeys(a, b sampledKey) int { return bytes.Compare(a.key, b.key) }

// isSequential compares the oldest quarter of entries with the newest, so that the keys of one moment may be in any order.
func isSequential(entries []sampledKey) bool {
	oldest, newest := entries[:len(entries)/4], entries[len(entries)-len(entries)/4:]
	lowest, highest := slices.MinFunc(oldest, compareSampledKeys), slices.MaxFunc(oldest, compareSampledKeys)
	var lowerCount, higherCount float64
	for _, entry := range newest {
		if compareSampledKeys(entry, lowest) < 0 {
			lowerCount++
		} else if compareSampledKeys(entry, highest) > 0 {
			higherCount++
		}
	}
	return max(lowerCount, higherCount) >= sequentialShare*float64(len(newest))
}

// keyGroup sums the entries with one key. rowWeight and rowCount omit the scans.
type keyGroup struct {
	weightedKey
	rowWeight uint64
	rowCount  int
}

// groupByKey sorts entries, and returns their groups in key order.
func groupByKey(entries []sampledKey) (groups []keyGroup, totalWeight uint64) {
	slices.SortFunc(entries, compareSampledKeys)
	for index, entry := range entries {
		if index == 0 || compareSampledKeys(entries[index-1], entry) != 0 {
			groups = append(groups, keyGroup{weightedKey: weightedKey{key: entry.key}})
		}
		group := &groups[len(groups)-1]
		group.weight, totalWeight = group.weight+entry.weight, totalWeight+entry.weight
		if !entry.isScan {
			group.rowWeight, group.rowCount = group.rowWeight+entry.weight, group.rowCount+1
		}
	}
	return groups, totalWeight
}
