package compaction

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func newReference(sizeBytes uint64) *pb.FileReference {
	return &pb.FileReference{File: &pb.StoredFile{SizeBytes: sizeBytes}, ReferencedBytes: sizeBytes}
}

// TestTieringBoundsWriteAmplificationAndFileCount grows a region to 1,000 flushes.
func TestTieringBoundsWriteAmplificationAndFileCount(t *testing.T) {
	const flushCount, flushBytes = 1000, 512 << 10
	manifest := &pb.Manifest{}
	var compactedBytes uint64
	var maxFileCount, totalFileCount int
	for range flushCount {
		manifest.Files = append(manifest.Files, newReference(flushBytes))
		for plan := (Policy{}).SelectPlan(manifest, 0, 0, 0); plan.Priority > 0; plan = (Policy{}).SelectPlan(manifest, 0, 0, 0) {
			output := newReference(SumReferencedBytes(manifest.Files[plan.Inputs.Start:plan.Inputs.End]))
			manifest.Files = slices.Replace(manifest.Files, plan.Inputs.Start, plan.Inputs.End, output)
			compactedBytes += output.ReferencedBytes
		}
		maxFileCount, totalFileCount = max(maxFileCount, len(manifest.Files)), totalFileCount+len(manifest.Files)
	}
	amplification := 1 + float64(compactedBytes)/(flushCount*flushBytes)
	t.Logf("write amplification %.1f, files: mean %.1f, max %d", amplification, float64(totalFileCount)/flushCount, maxFileCount)
	require.Less(t, amplification, 6.5)
	require.LessOrEqual(t, maxFileCount, 14)
}

func TestRegionWhoseReadsPayMostIsCompactedFirst(t *testing.T) {
	newManifest := func(fileCount int) *pb.Manifest {
		return &pb.Manifest{Files: slices.Repeat([]*pb.FileReference{newReference(1 << 20)}, fileCount)}
	}
	require.Zero(t, (Policy{}).SelectPlan(newManifest(3), 0, 0, 0).Priority)
	require.Equal(t, Interval{0, 3}, (Policy{}).SelectPlan(newManifest(3), 0, 0, 1e9).Inputs)
	require.Greater(t, (Policy{}).SelectPlan(newManifest(12), 0, 0, 0).Priority, (Policy{}).SelectPlan(newManifest(6), 0, 0, 0).Priority)
	require.Greater(t, (Policy{}).SelectPlan(newManifest(6), 0, 0, 1e8).Priority, (Policy{}).SelectPlan(newManifest(12), 0, 0, 0).Priority)
}

func TestSmallRegionWaitsForMoreFiles(t *testing.T) {
	planFiles := func(fileCount int, sizeBytes uint64) Interval {
		return (Policy{}).SelectPlan(&pb.Manifest{Files: slices.Repeat([]*pb.FileReference{newReference(sizeBytes)}, fileCount)}, 0, 0, 0).Inputs
	}
	require.Equal(t, Interval{0, 4}, planFiles(4, 40<<10))
	require.Zero(t, planFiles(9, 6<<10))
	require.Equal(t, Interval{0, 10}, planFiles(10, 6<<10))
}

// TestRegionsOfEqualAgeCompactInDifferentCycles grows the regions of a server by 1,000 flushes each.
func TestRegionsOfEqualAgeCompactInDifferentCycles(t *testing.T) {
	const regionCount, cycleCount, flushBytes = 133, 1000, 512 << 10
	var bytesByCycle [cycleCount]uint64
	var compactedBytes uint64
	var maxFileCount, totalFileCount int
	for regionID := range uint64(regionCount) {
		manifest := &pb.Manifest{RegionId: regionID}
		for cycle := range cycleCount {
			manifest.Files = append(manifest.Files, newReference(flushBytes))
			for plan := (Policy{}).SelectPlan(manifest, 0, 0, 0); plan.Priority > 0; plan = (Policy{}).SelectPlan(manifest, 0, 0, 0) {
				output := newReference(SumReferencedBytes(manifest.Files[plan.Inputs.Start:plan.Inputs.End]))
				manifest.Files = slices.Replace(manifest.Files, plan.Inputs.Start, plan.Inputs.End, output)
				compactedBytes += output.ReferencedBytes
				bytesByCycle[cycle] += output.ReferencedBytes
			}
			maxFileCount, totalFileCount = max(maxFileCount, len(manifest.Files)), totalFileCount+len(manifest.Files)
		}
	}
	amplification, peakBytes := 1+float64(compactedBytes)/(regionCount*cycleCount*flushBytes), slices.Max(bytesByCycle[:])
	t.Logf("write amplification %.2f, files: mean %.2f, max %d, busiest cycle: %d MiB",
		amplification, float64(totalFileCount)/(regionCount*cycleCount), maxFileCount, peakBytes>>20)
	require.Less(t, amplification, 6.5)
	require.LessOrEqual(t, maxFileCount, 14)
	require.Less(t, peakBytes, uint64(5<<30))
}

func TestDeletionOfAnySizeIsPurgedWithinTheMaximumAge(t *testing.T) {
	require.False(t, Deletions{}.IsPurgeDue(0, 1))
	require.False(t, Deletions{HiddenBytes: 100, Age: MaxObsoleteAge - time.Hour}.IsPurgeDue(1<<30, 1))
	require.True(t, Deletions{Age: MaxObsoleteAge}.IsPurgeDue(1<<40, 1))
	require.True(t, Deletions{Age: MaxObsoleteAge}.IsPurgeDue(1000, 100_000))
	require.True(t, Deletions{Age: time.Minute}.IsPurgeDue(1000, 1))
	require.Equal(t, MaxObsoleteAge.Microseconds(), GetMaxExpiredAge((365*24*time.Hour).Microseconds(), MaxObsoleteAge))
}

func TestObsoleteDataIsDueADayBeforeTheEndOfItsWeek(t *testing.T) {
	require.True(t, Deletions{HiddenBytes: 1, Age: 6 * day}.IsPurgeDue(1<<40, 1))
	require.LessOrEqual(t, GetMaxExpiredAge((365*day).Microseconds(), GetMaxObsoleteAge(nil)), (6 * day).Microseconds())
}
