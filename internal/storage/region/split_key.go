package region

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	keySampleInterval = 64
	keySampleCount    = 64
)

// keySample holds the keys of some recent requests.
type keySample struct {
	mutex     sync.Mutex
	keys      [][]byte
	nextIndex int
	// newCount counts the keys before nextIndex that takeNewKeys has not returned.
	newCount int
}

// offerKey keeps the key of every keySampleInterval-th request. It never waits.
func (s *keySample) offerKey(requestNumber uint64, key []byte) {
	if requestNumber%keySampleInterval != 0 || !s.mutex.TryLock() {
		return
	}
	if s.nextIndex == len(s.keys) {
		s.keys = append(s.keys, nil)
	}
	s.keys[s.nextIndex] = append(s.keys[s.nextIndex][:0], key...)
	s.nextIndex = (s.nextIndex + 1) % keySampleCount
	s.newCount = min(s.newCount+1, keySampleCount)
	s.mutex.Unlock()
}

// takeNewKeys returns copies of the keys that were kept since its last call.
func (s *keySample) takeNewKeys() (keys [][]byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ; s.newCount > 0; s.newCount-- {
		keys = append(keys, bytes.Clone(s.keys[(s.nextIndex+keySampleCount-s.newCount)%keySampleCount]))
	}
	return keys
}

type weightedKey struct {
	key    []byte
	weight uint64
}

// FindSplitKey returns an inner key that about halves the region's data or, if
// byLoad is set, its recent requests. It returns nil if there is none, as when
// one row takes all the load. It may read indexes.
func (r *Region) FindSplitKey(byLoad bool) ([]byte, error) {
	if byLoad {
		return findMedianKey(r.keys, r.keySample.listWeightedKeys()), nil
	}
	set, _ := r.acquireSources()
	if set == nil {
		return nil, ErrClosed
	}
	defer set.releaseReference()
	// A memtable is about this many times larger than its file.
	const memtableExpansion = 4
	candidates := []weightedKey{{set.active.table.FindMiddleKey(), uint64(r.getBufferState().activeBytes) / memtableExpansion}}
	for _, listed := range set.files {
		key, err := listed.reader.FindMiddleKey()
		if err != nil {
			return nil, fmt.Errorf("find the split key of region %d: %w", r.id, err)
		}
		candidates = append(candidates, weightedKey{key, listed.reference.ReferencedBytes})
	}
	return findMedianKey(r.keys, candidates), nil
}

// listWeightedKeys returns nil unless the sample has two different keys. The
// lowest key counts as its successor, so that the lower half gets its load.
func (s *keySample) listWeightedKeys() (candidates []weightedKey) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	keys := slices.SortedFunc(slices.Values(s.keys), bytes.Compare)
	second := slices.IndexFunc(keys, func(key []byte) bool { return !bytes.Equal(key, keys[0]) })
	if second < 0 {
		return nil
	}
	for index := range keys {
		candidates = append(candidates, weightedKey{bytes.Clone(keys[max(index, second)]), 1})
	}
	return candidates
}

func findMedianKey(keys row.Range, candidates []weightedKey) []byte {
	candidates = slices.DeleteFunc(candidates, func(candidate weightedKey) bool {
		return !keys.Contains(candidate.key) || bytes.Equal(candidate.key, keys.Start)
	})
	slices.SortFunc(candidates, func(left, right weightedKey) int { return bytes.Compare(left.key, right.key) })
	var totalWeight, lowerWeight uint64
	for _, candidate := range candidates {
		totalWeight += candidate.weight
	}
	for _, candidate := range candidates {
		lowerWeight += candidate.weight
		if 2*lowerWeight >= totalWeight {
			return bytes.Clone(candidate.key)
		}
	}
	return nil
}
