package region

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	// A tier is at least minTierFileCount adjacent files whose merge is at least
	// tierGrowthFactor times the largest of them. So a byte is rewritten at most
	// log3(region size / flush size) times.
	minTierFileCount = 4
	tierGrowthFactor = 3
	// Each region adds its own part of tierGrowthSpread to that factor, so that regions of
	// equal age reach their large compactions at different times.
	tierGrowthSpread = 0.5
	// minTierFileBytes is the size that smaller files count as.
	minTierFileBytes = 64 << 10
	// A region below smallRegionBytes has no tier until it has smallRegionFileCount
	// files. Its compaction costs mostly a commit and three file copies, and every
	// failover or move adds a file.
	smallRegionBytes     = 128 << 10
	smallRegionFileCount = 10
	// A region is compacted fully when tombstones hide 1/hiddenShare of it.
	hiddenShare = 4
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

// fileInterval is the files [start, end) of a manifest.
type fileInterval struct{ start, end int }

func (i fileInterval) isEmpty() bool { return i.start == i.end }

// compactionPlan is the most useful compaction of a region.
type compactionPlan struct {
	inputs fileInterval
	// needsFlush is set if the reads may be paying for the memtable too.
	needsFlush bool
	// priority orders the plans of a server. Zero means that none is needed.
	priority float64
}

// planCompaction chooses a compaction at the TTL clock now. Request ids below requestFloor
// are obsolete.
//
// avoidableReadCost is what reads have paid since the last full compaction, beyond what they
// would pay after one. Compacting when that reaches the compaction's own cost
// never spends more than twice the optimum.
func planCompaction(manifest *pb.Manifest, now, requestFloor int64, avoidableReadCost uint64) compactionPlan {
	if inputs := selectPrecedingFiles(manifest); !inputs.isEmpty() {
		return compactionPlan{inputs: inputs, priority: math.Inf(1)}
	}
	totalBytes := sumReferencedBytes(manifest.Files)
	readPressure := float64(avoidableReadCost) / (float64(totalBytes)*compactedByteCost + fixedCompactionCost)
	plan := compactionPlan{inputs: selectAllFiles(manifest), needsFlush: readPressure >= 1}
	if !plan.needsFlush && !exceedsReclaimThreshold(sumHiddenBytes(manifest.Files), totalBytes, hiddenShare) {
		plan.inputs = selectTier(manifest.Files, getGrowthFactor(manifest.RegionId))
		if plan.inputs.isEmpty() {
			plan.inputs = selectObsoleteFiles(manifest.Files, now, requestFloor)
		}
		if plan.inputs.isEmpty() {
			return compactionPlan{}
		}
	}
	plan.priority = float64(max(len(manifest.Files), 1)) * (1 + 10*readPressure)
	return plan
}

func selectAllFiles(manifest *pb.Manifest) fileInterval { return fileInterval{0, len(manifest.Files)} }

func selectPrecedingFiles(manifest *pb.Manifest) fileInterval {
	end := 0
	for end < len(manifest.Files) && manifest.Files[end].PrecedesSchemaChange {
		end++
	}
	return fileInterval{0, end}
}

func getGrowthFactor(regionID uint64) float64 {
	return tierGrowthFactor + tierGrowthSpread*rand.New(rand.NewPCG(regionID, 0)).Float64()
}

// selectTier returns the tier with the most files.
func selectTier(files []*pb.FileReference, growthFactor float64) (best fileInterval) {
	if len(files) < smallRegionFileCount && sumReferencedBytes(files) < smallRegionBytes {
		return fileInterval{}
	}
	for start := range files {
		var totalBytes, largestBytes uint64
		for end := start + 1; end <= len(files); end++ {
			size := max(files[end-1].ReferencedBytes, minTierFileBytes)
			totalBytes, largestBytes = totalBytes+size, max(largestBytes, size)
			if end-start >= max(minTierFileCount, best.end-best.start) && float64(totalBytes) >= growthFactor*float64(largestBytes) {
				best = fileInterval{start, end}
			}
		}
	}
	return best
}

// selectObsoleteFiles returns the files that still hold the other half of a
// split, or else one file whose cells or request ids have expired.
func selectObsoleteFiles(files []*pb.FileReference, now, requestFloor int64) (selected fileInterval) {
	for index, reference := range files {
		if reference.ReferencedBytes < reference.File.SizeBytes {
			selected.end = index + 1
		}
	}
	if !selected.isEmpty() {
		return selected
	}
	if index := slices.IndexFunc(files, func(reference *pb.FileReference) bool {
		return reference.ExpiryTimestamp != 0 && reference.ExpiryTimestamp < now ||
			isMostlyRequestIDs(reference) && reference.NewestRequestTime < requestFloor
	}); index >= 0 {
		return fileInterval{index, index + 1}
	}
	return fileInterval{}
}

// exceedsReclaimThreshold reports whether obsoleteBytes are at least 1/share of totalBytes.
func exceedsReclaimThreshold(obsoleteBytes, totalBytes, share uint64) bool {
	return obsoleteBytes >= max(totalBytes/share, minReclaimedBytes)
}

// isMostlyRequestIDs holds for what remains of rows that were written and deleted recently.
func isMostlyRequestIDs(reference *pb.FileReference) bool {
	return reference.HasOnlyRequests || reference.RequestBytes >= max(reference.File.SizeBytes*3/4, minReclaimedBytes)
}

// estimateHiddenBytes returns how much of older a new file's tombstones hide.
// The result only guides compaction, so an unreadable file counts as nothing.
func estimateHiddenBytes(older []*file, tombstoneCount uint64, rangeTombstones []row.Range) (hiddenBytes uint64) {
	if tombstoneCount == 0 && len(rangeTombstones) == 0 {
		return 0
	}
	var storedBytes, rowCount uint64
	for _, olderFile := range older {
		properties, err := olderFile.reader.GetProperties()
		if err != nil {
			continue
		}
		storedBytes, rowCount = storedBytes+olderFile.reference.File.SizeBytes, rowCount+properties.RowCount
		for _, keys := range rangeTombstones {
			if size, err := olderFile.reader.EstimateSize(keys); err == nil {
				hiddenBytes += size
			}
		}
	}
	return hiddenBytes + min(tombstoneCount, rowCount)*storedBytes/max(rowCount, 1)
}

func sumReferencedBytes(files []*pb.FileReference) (totalBytes uint64) {
	for _, reference := range files {
		totalBytes += reference.ReferencedBytes
	}
	return totalBytes
}

func sumHiddenBytes(files []*pb.FileReference) (totalBytes uint64) {
	for _, reference := range files {
		totalBytes += reference.HiddenBytes
	}
	return totalBytes
}
