package memtable

import (
	"bytes"
	"math/bits"
	"math/rand/v2"
	"sync/atomic"
	"unsafe"
)

const (
	maxHeight = 12
	linkBytes = 4
	// nodeBytes is the size of a node without its links and key.
	nodeBytes = int(unsafe.Sizeof(node{}))
)

// node is the header of one key. In the arena it is followed by height links
// and then the key.
type node struct {
	newestVersion atomic.Uint32
	previous      atomic.Uint32
	keyLength     uint16
	height        uint16
}

func (n *node) getLink(level int) *atomic.Uint32 {
	return (*atomic.Uint32)(unsafe.Add(unsafe.Pointer(n), nodeBytes+level*linkBytes))
}

// getKey must not be called on the head, which has no key.
func (n *node) getKey() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(n.getLink(int(n.height)))), n.keyLength)
}

// skiplist is a sorted set of keys for one writer and lock-free readers. A
// node is complete before a link to it is stored, and is never removed.
type skiplist struct {
	arena arena
	// head is zero until the first insertion.
	head   atomic.Uint32
	height atomic.Int32
	// path holds, for each level, the last node at or below the key that was
	// inserted last without a hint.
	path [maxHeight]address
	// isSequential is set while each key directly follows the previous one, as in a
	// bulk load.
	isSequential bool
	hints        insertionHints
}

func (s *skiplist) getNode(location address) *node {
	if location == 0 {
		return nil
	}
	return (*node)(s.arena.getPointer(location))
}

// getNext returns the node after current at level, or nil.
func (s *skiplist) getNext(current *node, level int) *node {
	return s.getNode(address(current.getLink(level).Load()))
}

// getPrevious returns the node before current, or nil.
func (s *skiplist) getPrevious(current *node) *node {
	return s.getNode(address(current.previous.Load()))
}

// findNeighbors returns the last node below key and the first node at or above
// it; either may be nil. A nil key is above every key. If path is not nil, it
// receives the last node below key at each level.
func (s *skiplist) findNeighbors(key []byte, path *[maxHeight]address) (lower, upper *node) {
	head := address(s.head.Load())
	if head == 0 {
		return nil, nil
	}
	lower = s.getNode(head)
	lowerAddress := head
	var upperAddress address
	for level := int(s.height.Load()) - 1; level >= 0; level-- {
		for {
			nextAddress := address(lower.getLink(level).Load())
			if nextAddress == upperAddress {
				break
			}
			next := s.getNode(nextAddress)
			if next == nil || key != nil && bytes.Compare(next.getKey(), key) >= 0 {
				upper, upperAddress = next, nextAddress
				break
			}
			lower, lowerAddress = next, nextAddress
		}
		if path != nil {
			path[level] = lowerAddress
		}
	}
	if lowerAddress == head {
		lower = nil
	}
	return lower, upper
}

// isPredecessor reports whether key belongs directly after the node at location,
// which may be nil or the head.
func (s *skiplist) isPredecessor(location address, key []byte) bool {
	if location == 0 || location == address(s.head.Load()) {
		return false
	}
	lower := s.getNode(location)
	upper := s.getNext(lower, 0)
	return bytes.Compare(lower.getKey(), key) < 0 && (upper == nil || bytes.Compare(key, upper.getKey()) < 0)
}

// insertKey adds a key that is absent.
func (s *skiplist) insertKey(key []byte, firstVersion address) address {
	if s.head.Load() == 0 {
		head, _ := s.arena.allocateBytes(nodeBytes + maxHeight*linkBytes)
		for level := range s.path {
			s.path[level] = head
		}
		s.head.Store(uint32(head))
	}
	// Each level holds a quarter of the nodes of the level below.
	height := min(1+bits.TrailingZeros64(rand.Uint64())/2, maxHeight)
	location, _ := s.arena.allocateBytes(nodeBytes + height*linkBytes + len(key))
	inserted := s.getNode(location)
	inserted.keyLength, inserted.height = uint16(len(key)), uint16(height)
	copy(inserted.getKey(), key)
	inserted.newestVersion.Store(uint32(firstVersion))
	if !s.isSequential || !s.isPredecessor(s.path[0], key) {
		// A node of height one changes no upper level, so it leaves path valid.
		if hint := s.hints.exchangeHint(key, location); height == 1 && hint != s.path[0] && s.isPredecessor(hint, key) {
			s.isSequential = false
			s.linkNode(location, []address{hint})
			return location
		}
		s.updatePath(key)
	}
	s.linkNode(location, s.path[:height])
	return location
}

func (s *skiplist) updatePath(key []byte) {
	previous := s.path[0]
	if lower, upper := s.findNeighbors(key, &s.path); lower != nil && upper != nil {
		s.hints.observeInsertion(lower.getKey(), key, upper.getKey())
	}
	s.isSequential = s.path[0] == previous
}

// linkNode publishes the node at location after its predecessor at each level, and
// replaces the predecessors by it.
func (s *skiplist) linkNode(location address, predecessors []address) {
	inserted := s.getNode(location)
	if predecessors[0] != address(s.head.Load()) {
		inserted.previous.Store(uint32(predecessors[0]))
	}
	for level, predecessor := range predecessors {
		link := s.getNode(predecessor).getLink(level)
		inserted.getLink(level).Store(link.Load())
		link.Store(uint32(location))
		predecessors[level] = location
	}
	if next := s.getNext(inserted, 0); next != nil {
		next.previous.Store(uint32(location))
	}
	if height := int32(len(predecessors)); height > s.height.Load() {
		s.height.Store(height)
	}
}

// sampleNodes returns the highest level with minSampleCount nodes, or else all nodes,
// and the expected number of keys per returned node.
func (s *skiplist) sampleNodes(minSampleCount int) (sample []*node, keysPerNode uint64) {
	head := s.getNode(address(s.head.Load()))
	for level := int(s.height.Load()) - 1; head != nil && level >= 0 && len(sample) < minSampleCount; level-- {
		sample, keysPerNode = sample[:0], 1<<(2*level)
		for current := s.getNext(head, level); current != nil; current = s.getNext(current, level) {
			sample = append(sample, current)
		}
	}
	return sample, keysPerNode
}

// findMiddleKey returns nil if there are fewer than two keys.
func (s *skiplist) findMiddleKey() []byte {
	const minSampleCount = 64
	sample, _ := s.sampleNodes(minSampleCount)
	if len(sample) < 2 {
		return nil
	}
	return sample[len(sample)/2].getKey()
}
