package region

import (
	"slices"
	"testing"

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
		for plan := planCompaction(manifest, 0, 0, 0); plan.priority > 0; plan = planCompaction(manifest, 0, 0, 0) {
			output := newReference(sumReferencedBytes(manifest.Files[plan.inputs.start:plan.inputs.end]))
			manifest.Files = slices.Replace(manifest.Files, plan.inputs.start, plan.inputs.end, output)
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
	require.Zero(t, planCompaction(newManifest(3), 0, 0, 0).priority)
	require.Equal(t, fileInterval{0, 3}, planCompaction(newManifest(3), 0, 0, 1e9).inputs)
	require.Greater(t, planCompaction(newManifest(12), 0, 0, 0).priority, planCompaction(newManifest(6), 0, 0, 0).priority)
	require.Greater(t, planCompaction(newManifest(6), 0, 0, 1e8).priority, planCompaction(newManifest(12), 0, 0, 0).priority)
}

func TestSmallRegionWaitsForMoreFiles(t *testing.T) {
	planFiles := func(fileCount int, sizeBytes uint64) fileInterval {
		return planCompaction(&pb.Manifest{Files: slices.Repeat([]*pb.FileReference{newReference(sizeBytes)}, fileCount)}, 0, 0, 0).inputs
	}
	require.Equal(t, fileInterval{0, 4}, planFiles(4, 40<<10))
	require.Zero(t, planFiles(9, 6<<10))
	require.Equal(t, fileInterval{0, 10}, planFiles(10, 6<<10))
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
			for plan := planCompaction(manifest, 0, 0, 0); plan.priority > 0; plan = planCompaction(manifest, 0, 0, 0) {
				output := newReference(sumReferencedBytes(manifest.Files[plan.inputs.start:plan.inputs.end]))
				manifest.Files = slices.Replace(manifest.Files, plan.inputs.start, plan.inputs.end, output)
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
