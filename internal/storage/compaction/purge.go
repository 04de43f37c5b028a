package compaction

import (
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// A purge of several windows first sets AwaitsPurge in every file up to the newest with deletions. It then
// rewrites those of one window after another, oldest first and at their own positions, without what
// newer files delete. The marks only guide that order: a rewrite keeps each tombstone that still hides a cell.

// A purge merges all windows if it leaves at most 1/remainderDivisor of the bytes.
const remainderDivisor = 4

// HasDeletions reports whether the file may hide cells of older ones.
func HasDeletions(reference *pb.FileReference) bool {
	return reference.DeletionTimestamp != 0 || reference.HiddenBytes > 0
}

// AwaitsPurge reports whether any of files does.
func AwaitsPurge(files []*pb.FileReference) bool {
	return slices.ContainsFunc(files, (*pb.FileReference).GetAwaitsPurge)
}

// PlanPurge returns the first step of a purge of deletions.
func (p Policy) PlanPurge(manifest *pb.Manifest, deletions Deletions) Plan {
	regionBytes := SumReferencedBytes(manifest.Files)
	return Plan{
		Inputs:      SelectAllFiles(manifest),
		BeginsPurge: len(p.ListWindows(manifest)) > 1 && deletions.HiddenBytes < regionBytes-regionBytes/remainderDivisor,
		Priority:    float64(p.CountUnmergedFiles(manifest)) * (1 + 10*min(float64(deletions.HiddenBytes)/float64(regionBytes+1), 1)),
	}
}

// BeginPurge sets AwaitsPurge in the files of manifest.
func BeginPurge(manifest *pb.Manifest) {
	hasNewerDeletions := false
	for _, reference := range slices.Backward(manifest.Files) {
		hasNewerDeletions = hasNewerDeletions || HasDeletions(reference)
		reference.AwaitsPurge = hasNewerDeletions
	}
}

// CompletesPurge reports whether every older file has lost what the deletions of inputs hide.
func CompletesPurge(manifest *pb.Manifest, inputs Interval) bool {
	isUnmarked := func(reference *pb.FileReference) bool { return !reference.AwaitsPurge }
	return !AwaitsPurge(manifest.Files[:inputs.Start]) && !slices.ContainsFunc(inputs.ListFiles(manifest), isUnmarked)
}

// selectPurgeStep returns a tier of the files that were flushed since the purge began, or else its next inputs.
func selectPurgeStep(manifest *pb.Manifest, windows []Interval) Interval {
	newer := windows[len(windows)-1]
	for index := newer.Start; index < newer.End; index++ {
		if manifest.Files[index].AwaitsPurge {
			newer.Start = index + 1
		}
	}
	if tier := selectTier(manifest, newer); !tier.IsEmpty() {
		return tier
	}
	start := slices.IndexFunc(manifest.Files, (*pb.FileReference).GetAwaitsPurge)
	window := windows[slices.IndexFunc(windows, func(window Interval) bool { return start < window.End })]
	end := start + 1
	for end < window.End && manifest.Files[end].AwaitsPurge {
		end++
	}
	return Interval{start, end}
}
