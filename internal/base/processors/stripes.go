package processors

import (
	"sync/atomic"
	_ "unsafe" // for go:linkname

	"golang.org/x/sys/cpu"
)

// StripeCount is the number of copies of a value that every request changes. With a single
// copy, its cache line would move to another core for each; see journal/request-cpu-floor.md.
const StripeCount = 8

// The runtime keeps both functions linkable; see go.dev/issue/67401.

//go:linkname pinProcessor runtime.procPin
func pinProcessor() int

//go:linkname unpinProcessor runtime.procUnpin
func unpinProcessor()

// GetStripeIndex returns the copy of the current processor. Other goroutines may use it at the same time.
func GetStripeIndex() int {
	processorID := pinProcessor()
	unpinProcessor()
	return processorID % StripeCount
}

// StripedCounter is safe for concurrent use. Its stripes share no cache line with each other or with adjacent fields.
type StripedCounter struct {
	_       cpu.CacheLinePad
	stripes [StripeCount]struct {
		count atomic.Uint64
		_     cpu.CacheLinePad
	}
}

// AddCount adds count.
func (c *StripedCounter) AddCount(count uint64) { c.stripes[GetStripeIndex()].count.Add(count) }

// TakeCount returns what has been added since its previous call.
func (c *StripedCounter) TakeCount() (totalCount uint64) {
	for index := range c.stripes {
		totalCount += c.stripes[index].count.Swap(0)
	}
	return totalCount
}
