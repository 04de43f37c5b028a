// Package compaction chooses the files of a region to rewrite, from its manifest alone.
// The inputs of a compaction are always adjacent in age.
package compaction

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// A tier is at least minTierFileCount adjacent files whose total size is at least
	// tierGrowthFactor times the largest of them. So a byte is rewritten at most
	// log3(region size / flush size) times.
	minTierFileCount = 4
	tierGrowthFactor = 3
	// Each region adds its own part of tierGrowthSpread to that factor, so that regions of
	// equal age reach their large compactions at different times.
	tierGrowthSpread = 0.5
	// minTierFileBytes is the size that smaller files count as.
	minTierFileBytes = 64 << 10
	// SmallRegionFileCount files are the least for a tier of a region below smallRegionBytes.
	// Its compaction costs mostly a commit and three file copies, and every failover or
	// move adds a file.
	SmallRegionFileCount = 10
	smallRegionBytes     = 128 << 10
	// minReclaimedBytes is the least that is worth a compaction to reclaim.
	minReclaimedBytes = 16 << 10

	// Approximate CPU costs, in nanoseconds. Only their ratios matter.
	extraSourceCost     = 1500
	skippedDeltaCost    = 50
	compactedByteCost   = 15
	fixedCompactionCost = 200e6
	// freeSourceCount is what a read of a compacted region merges: a memtable and a file.
	freeSourceCount = 2
)

// Interval is the files [Start, End) of a manifest.
type Interval struct{ Start, End int }

// IsEmpty reports whether i has no file.
func (i Interval) IsEmpty() bool { return i.Start == i.End }

// ListFiles returns the files of i in manifest.
func (i Interval) ListFiles(manifest *pb.Manifest) []*pb.FileReference {
	return manifest.Files[i.Start:i.End]
}

// Plan is the most useful compaction of a region.
type Plan struct {
	Inputs Interval
	// NeedsFlush is set if the memtable may contribute to the cost of reads.
	NeedsFlush bool
	// BeginsPurge asks for BeginPurge, in place of a compaction of Inputs.
	BeginsPurge bool
	// Priority orders the plans of a server. Zero means that none is needed.
	Priority float64
}

// EstimateAvoidableCost returns what a full compaction would have saved a read that
// merged sourceCount sources and skipped skippedCount entries.
func EstimateAvoidableCost(sourceCount, skippedCount int) uint64 {
	return uint64(max(sourceCount-freeSourceCount, 0)*extraSourceCost + skippedCount*skippedDeltaCost)
}

// SelectPlan chooses a compaction at the TTL clock now. Request ids below requestFloor
// are obsolete.
//
// avoidableReadCost is the sum of EstimateAvoidableCost since the newest window was last compacted.
// Compacting it when that reaches the cost of a full compaction never spends more than the reads have.
func (p Policy) SelectPlan(manifest *pb.Manifest, now, requestFloor int64, avoidableReadCost uint64) Plan {
	if inputs := SelectPrecedingFiles(manifest); !inputs.IsEmpty() {
		return Plan{Inputs: inputs, Priority: math.Inf(1)}
	}
	if inputs := SelectMarkedFiles(manifest); !inputs.IsEmpty() {
		return Plan{Inputs: inputs, Priority: float64(len(manifest.Files))}
	}
	windows := p.ListWindows(manifest)
	closed, open := windows[:len(windows)-1], windows[len(windows)-1]
	readPressure := float64(avoidableReadCost) / (float64(SumReferencedBytes(manifest.Files))*compactedByteCost + fixedCompactionCost)
	plan := Plan{Priority: float64(max(len(manifest.Files)-len(closed), 1)) * (1 + 10*readPressure)}
	switch {
	case AwaitsPurge(manifest.Files):
		plan.Inputs = selectPurgeStep(manifest, windows)
	case p.hasOverwrittenWindows(manifest, windows):
		plan.Inputs = SelectAllFiles(manifest)
	case readPressure >= 1:
		plan.Inputs, plan.NeedsFlush = open, true
	default:
		if plan.Inputs = p.selectClosedWindow(manifest, closed, now); plan.Inputs.IsEmpty() {
			plan.Inputs = selectWithinWindows(manifest, windows, now, requestFloor)
		}
		if plan.Inputs.IsEmpty() {
			return Plan{}
		}
	}
	return plan
}

// SelectPlanAbove chooses among the files that are newer than the unreadable one at index.
// It ignores their tombstones, which must stay for as long as that file does.
func (p Policy) SelectPlanAbove(manifest *pb.Manifest, index int, now, requestFloor int64) Plan {
	start := max(index+1, SelectPrecedingFiles(manifest).End)
	windows := slices.DeleteFunc(p.ListWindows(manifest), func(window Interval) bool { return window.End <= start })
	if len(windows) == 0 {
		return Plan{}
	}
	windows[0].Start = start
	inputs := p.selectClosedWindow(manifest, windows[:len(windows)-1], now)
	if inputs.IsEmpty() {
		inputs = selectWithinWindows(manifest, windows, now, requestFloor)
	}
	if inputs.IsEmpty() {
		return Plan{}
	}
	return Plan{Inputs: inputs, Priority: float64(len(manifest.Files) - start - len(windows) + 1)}
}

// selectWithinWindows returns the newest tier, or else the oldest obsolete files.
func selectWithinWindows(manifest *pb.Manifest, windows []Interval, now, requestFloor int64) Interval {
	for _, window := range slices.Backward(windows) {
		if tier := selectTier(manifest, window); !tier.IsEmpty() {
			return tier
		}
	}
	extension := getExpiryExtension(manifest.Schema)
	for _, window := range windows {
		if obsolete := selectObsoleteFiles(window.ListFiles(manifest), now, requestFloor, extension); !obsolete.IsEmpty() {
			return Interval{window.Start + obsolete.Start, window.Start + obsolete.End}
		}
	}
	return Interval{}
}

// SelectAllFiles returns the inputs of a full compaction.
func SelectAllFiles(manifest *pb.Manifest) Interval { return Interval{0, len(manifest.Files)} }

// SelectMarkedFiles returns all files if any is marked, and otherwise none.
func SelectMarkedFiles(manifest *pb.Manifest) Interval {
	if slices.ContainsFunc(manifest.Files, (*pb.FileReference).GetIsMarkedForCompaction) {
		return SelectAllFiles(manifest)
	}
	return Interval{}
}

// SelectPrecedingFiles returns the files that were written before a schema change.
func SelectPrecedingFiles(manifest *pb.Manifest) Interval {
	end := 0
	for end < len(manifest.Files) && manifest.Files[end].PrecedesSchemaChange {
		end++
	}
	return Interval{0, end}
}

func getGrowthFactor(regionID uint64) float64 {
	return tierGrowthFactor + tierGrowthSpread*rand.New(rand.NewPCG(regionID, 0)).Float64()
}

// selectTier returns the tier of window with the most files.
func selectTier(manifest *pb.Manifest, window Interval) (best Interval) {
	files := window.ListFiles(manifest)
	if len(files) < minTierFileCount || len(files) < SmallRegionFileCount && SumReferencedBytes(files) < smallRegionBytes {
		return Interval{}
	}
	growthFactor := getGrowthFactor(manifest.RegionId)
	for start := range files {
		var totalBytes, largestBytes uint64
		for end := start + 1; end <= len(files); end++ {
			size := max(files[end-1].ReferencedBytes, minTierFileBytes)
			totalBytes, largestBytes = totalBytes+size, max(largestBytes, size)
			if end-start >= max(minTierFileCount, best.End-best.Start) && float64(totalBytes) >= growthFactor*float64(largestBytes) {
				best = Interval{window.Start + start, window.Start + end}
			}
		}
	}
	return best
}

// selectObsoleteFiles returns the files that still hold the other half of a
// split, or else one file whose cells or request ids have expired.
func selectObsoleteFiles(files []*pb.FileReference, now, requestFloor, expiryExtension int64) (selected Interval) {
	for index, reference := range files {
		if reference.ReferencedBytes < reference.File.SizeBytes {
			selected.End = index + 1
		}
	}
	if !selected.IsEmpty() {
		return selected
	}
	if index := slices.IndexFunc(files, func(reference *pb.FileReference) bool {
		return hasOverdueCells(reference, now, expiryExtension) || isMostlyRequestIDs(reference) && reference.NewestRequestTime < requestFloor
	}); index >= 0 {
		return Interval{index, index + 1}
	}
	return Interval{}
}

// isMostlyRequestIDs holds for what remains of rows that were written and deleted recently.
func isMostlyRequestIDs(reference *pb.FileReference) bool {
	return reference.HasOnlyRequests || reference.RequestBytes >= max(reference.File.SizeBytes*3/4, minReclaimedBytes)
}

// SumReferencedBytes returns the bytes of files that lie within their key bounds.
func SumReferencedBytes(files []*pb.FileReference) (totalBytes uint64) {
	for _, reference := range files {
		totalBytes += reference.ReferencedBytes
	}
	return totalBytes
}
