package dataset

import (
	"bytes"
	"iter"
	"sort"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

// maxBlockMeterCount keeps a narrow hot range spread over the generators.
const maxBlockMeterCount = 64

// MeterRange is the set of meters in [Start, End).
type MeterRange struct {
	Start, End int
}

// Partition is the share of the meters that one generator owns. Meters are
// assigned round-robin in blocks small enough to give every generator a part
// of every region, so that its clients talk to all servers.
type Partition struct {
	index, count    int
	blockMeterCount int
	meterCount      int
}

// NewPartition returns the partition of generator index out of count.
func NewPartition(w *workload.Workload, index, count int) Partition {
	blockMeterCount := min(max(1, w.Data.Meters/w.Cluster.Regions/count), maxBlockMeterCount)
	return Partition{index: index, count: count, blockMeterCount: blockMeterCount, meterCount: w.Data.Meters}
}

// Contains reports whether the generator owns meter.
func (p Partition) Contains(meter int) bool {
	return p.count == 1 || meter/p.blockMeterCount%p.count == p.index
}

// GetLocalIndex numbers the meters of the partition densely.
func (p Partition) GetLocalIndex(meter int) int {
	if p.count == 1 {
		return meter
	}
	return meter/(p.blockMeterCount*p.count)*p.blockMeterCount + meter%p.blockMeterCount
}

// GetCapacity returns a bound on the results of GetLocalIndex.
func (p Partition) GetCapacity() int {
	return p.meterCount/p.count + p.blockMeterCount + 1
}

// IterateBlocks yields the partition's meters that lie within bounds.
func (p Partition) IterateBlocks(bounds MeterRange) iter.Seq[MeterRange] {
	return func(yield func(MeterRange) bool) {
		stride := p.blockMeterCount * p.count
		for start := bounds.Start/stride*stride + p.index*p.blockMeterCount; start < bounds.End; start += stride {
			block := MeterRange{max(start, bounds.Start), min(start+p.blockMeterCount, bounds.End)}
			if block.Start < block.End && !yield(block) {
				return
			}
		}
	}
}

// GetMeterRanges returns, for each region, the meters whose status row it holds.
func (d *Dataset) GetMeterRanges(regions []driver.Region) []MeterRange {
	ranges := make([]MeterRange, len(regions))
	for index, region := range regions {
		ranges[index] = MeterRange{Start: d.findFirstMeter(region.StartKey), End: d.Meters}
		if len(region.EndKey) > 0 {
			ranges[index].End = d.findFirstMeter(region.EndKey)
		}
	}
	return ranges
}

// findFirstMeter returns the first meter whose status row is not below key,
// which may be any byte string.
func (d *Dataset) findFirstMeter(key []byte) int {
	var buffer [KeyBytes]byte
	return sort.Search(d.Meters, func(meter int) bool {
		return bytes.Compare(d.AppendKey(buffer[:0], Row{meter, Status}), key) >= 0
	})
}
