package compaction

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// A window is the adjacent files whose WindowTimestamps lie in one interval of time. Flushes go to
// the newest window, and the others are closed. See journal/time-windows.md.
const (
	defaultWindowDuration = 30 * 24 * time.Hour
	// Cells that all expire have at least windowsPerTTL windows, so most expire with their whole file.
	windowsPerTTL = 8
	// A window joins the next one while it is smaller than defaultMinWindowBytes, or than
	// 1/maxWindowCount of its region.
	defaultMinWindowBytes = 1 << 20
	maxWindowCount        = 128
	// A closed window becomes one file after one to two times 1/closingDelayDivisor of a window without a
	// write, so that a bulk load is not rewritten at once. With maxSurplusFileCount files to save it does not wait.
	closingDelayDivisor, maxSurplusFileCount = 8, 8
	// A file is cut only if it has the bytes of minCutWindowCount windows, so that its halves do not join again.
	minCutWindowCount = 4
	// Windows keep overwritten rows. They are all merged once this share of the bytes overwrites older windows.
	defaultMaxOverlapPercent = 25
)

// Policy has the parameters that tests shorten. Zero selects each default.
type Policy struct {
	WindowDuration                    time.Duration
	MinWindowBytes, MaxOverlapPercent uint64
	// MaxDeletionAge replaces GetMaxObsoleteAge for deletions.
	MaxDeletionAge time.Duration
}

// GetMinWindowBytes returns the size below which no window closes.
func (p Policy) GetMinWindowBytes() uint64 { return cmp.Or(p.MinWindowBytes, defaultMinWindowBytes) }

// getWindowDuration returns microseconds.
func (p Policy) getWindowDuration(schema *pb.Schema) int64 {
	duration, longestTTL, hasPermanentFamily := cmp.Or(p.WindowDuration, defaultWindowDuration).Microseconds(), int64(0), false
	for _, family := range schema.GetFamilies() {
		longestTTL = max(longestTTL, family.TtlMicroseconds)
		hasPermanentFamily = hasPermanentFamily || family.TtlMicroseconds <= 0 || family.MinVersions > 0
	}
	if longestTTL == 0 || hasPermanentFamily {
		return duration
	}
	return min(duration, longestTTL/windowsPerTTL)
}

// getPhase returns the part of a window by which a region's windows are shifted, so that regions close theirs at different times.
func getPhase(regionID uint64) float64 { return rand.New(rand.NewPCG(regionID, 2)).Float64() }

// ListWindows divides the files of manifest, oldest first. There is at least one window. A file
// whose timestamp is not above those of the older files joins their window, so windows are adjacent in age.
func (p Policy) ListWindows(manifest *pb.Manifest) (windows []Interval) {
	duration := p.getWindowDuration(manifest.Schema)
	if duration == 0 {
		return []Interval{SelectAllFiles(manifest)}
	}
	shift := int64(getPhase(manifest.RegionId) * float64(duration))
	// The oldest window shrinks as it expires, which must not cause the rewrite of the next one.
	minBytes, laterMinBytes := p.GetMinWindowBytes(), max(p.GetMinWindowBytes(), SumReferencedBytes(manifest.Files)/maxWindowCount)
	start, windowBytes, lastNumber := 0, uint64(0), int64(-1)
	for index, reference := range manifest.Files {
		if reference.WindowTimestamp > 0 {
			number := (reference.WindowTimestamp + shift) / duration
			if number > lastNumber && lastNumber >= 0 && windowBytes >= minBytes {
				windows = append(windows, Interval{start, index})
				start, windowBytes, minBytes = index, 0, laterMinBytes
			}
			lastNumber = max(lastNumber, number)
		}
		windowBytes += reference.ReferencedBytes
	}
	return append(windows, Interval{start, len(manifest.Files)})
}

// InterleaveFiles merges two lists of files that share no key, so that each file stays in its window. Each list keeps
// its order, except that files without rows come last, where they cause no rewrite of a closed window.
func InterleaveFiles(left, right []*pb.FileReference) []*pb.FileReference {
	timestamps := map[*pb.FileReference]int64{}
	for _, files := range [][]*pb.FileReference{left, right} {
		var maxTimestamp int64
		for _, reference := range files {
			if reference.HasOnlyRequests {
				timestamps[reference] = math.MaxInt64
			} else {
				maxTimestamp = max(maxTimestamp, reference.WindowTimestamp)
				timestamps[reference] = maxTimestamp
			}
		}
	}
	files := slices.Concat(left, right)
	slices.SortStableFunc(files, func(first, second *pb.FileReference) int { return cmp.Compare(timestamps[first], timestamps[second]) })
	return files
}

// CountUnmergedFiles returns the number of files without the first one of each closed window.
// Limits on the number of files apply to it.
func (p Policy) CountUnmergedFiles(manifest *pb.Manifest) int {
	return len(manifest.Files) - (len(p.ListWindows(manifest)) - 1)
}

// SumOtherWindowBytes returns the bytes outside the largest window.
func (p Policy) SumOtherWindowBytes(manifest *pb.Manifest) uint64 {
	var largestBytes uint64
	for _, window := range p.ListWindows(manifest) {
		largestBytes = max(largestBytes, SumReferencedBytes(window.ListFiles(manifest)))
	}
	return SumReferencedBytes(manifest.Files) - largestBytes
}

// selectClosedWindow returns the oldest of closed that is due to become one file.
func (p Policy) selectClosedWindow(manifest *pb.Manifest, closed []Interval, now int64) Interval {
	surplusCount := 0
	for _, window := range closed {
		surplusCount += window.End - window.Start - 1
	}
	if surplusCount == 0 {
		return Interval{}
	}
	delay := int64(float64(p.getWindowDuration(manifest.Schema)) * (1 + getPhase(manifest.RegionId)) / closingDelayDivisor)
	for _, window := range closed {
		if window.End-window.Start > 1 && (surplusCount >= maxSurplusFileCount || now-manifest.Files[window.End-1].WriteTimestamp >= delay) {
			return window
		}
	}
	return Interval{}
}

// hasOverwrittenWindows judges each window by its first file, whose older files are all in other windows.
func (p Policy) hasOverwrittenWindows(manifest *pb.Manifest, windows []Interval) bool {
	var overlapBytes uint64
	for _, window := range windows[1:] {
		overlapBytes += manifest.Files[window.Start].OverlapBytes
	}
	return overlapBytes > 0 && overlapBytes*100 >= SumReferencedBytes(manifest.Files)*cmp.Or(p.MaxOverlapPercent, defaultMaxOverlapPercent)
}

// SelectCutTimestamp returns the cell timestamp at which the compaction of inputs divides its rows between two
// files, or zero. The oldest file is cut when its cells expire and span several windows, as after an import or a
// full compaction. Its newer half then needs no rewrite for long, so a row is cut about log2(windows) times.
func (p Policy) SelectCutTimestamp(manifest *pb.Manifest, inputs Interval, now, minTimestamp, maxTimestamp int64) int64 {
	oldest, duration := manifest.Files[0], p.getWindowDuration(manifest.Schema)
	if inputs != (Interval{0, 1}) || duration == 0 || !hasOverdueCells(oldest, now, 0) || oldest.IsMarkedForCompaction ||
		oldest.ReferencedBytes < minCutWindowCount*p.GetMinWindowBytes() {
		return 0
	}
	start, end := max(minTimestamp, now-manifest.Schema.GetShortestTTL()), min(maxTimestamp, cmp.Or(oldest.WindowTimestamp, now))
	if end-start < 2*duration {
		return 0
	}
	return start + (end-start)/2
}
