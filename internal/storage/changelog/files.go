package changelog

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
)

const (
	// fanIn files of one size class are merged. The classes differ by that factor, so a change
	// is rewritten once per class, and each class has fewer than fanIn recent files.
	fanInBits = 3
	fanIn     = 1 << fanInBits
	// Above maxFileCount, as after many merges of regions, the smallest files are merged at any age.
	maxFileCount = 48
)

// SelectMergeInputs returns the files that should become one, or nil. It leaves out those that
// start in the older half of the retention, which their merge would keep for too long.
func SelectMergeInputs(manifest *pb.Manifest, clusterTime int64) []*pb.FileReference {
	files := manifest.ChangeLog.GetFiles()
	if len(files) < fanIn {
		return nil
	}
	files = slices.SortedStableFunc(slices.Values(files), func(left, right *pb.FileReference) int {
		return cmp.Compare(left.ReferencedBytes, right.ReferencedBytes)
	})
	if len(files) > maxFileCount {
		return files[:fanIn]
	}
	minTime := clusterTime - manifest.Schema.ChangeRetentionMicroseconds/2
	files = slices.DeleteFunc(files, func(file *pb.FileReference) bool { return file.FirstChangeTime < minTime })
	getSizeClass := func(file *pb.FileReference) int { return bits.Len64(file.ReferencedBytes) / fanInBits }
	for ; len(files) >= fanIn; files = files[1:] {
		if getSizeClass(files[0]) == getSizeClass(files[fanIn-1]) {
			return files[:fanIn]
		}
	}
	return nil
}

// ReplaceFiles replaces those of inputs that log still has by output, which may be nil.
func ReplaceFiles(log *pb.ChangeLog, inputs []*pb.FileReference, output *pb.FileReference) {
	log.Files = slices.DeleteFunc(log.Files, func(file *pb.FileReference) bool {
		return slices.ContainsFunc(inputs, func(input *pb.FileReference) bool {
			return input.File.Number == file.File.Number && input.File.Incarnation == file.File.Incarnation && bytes.Equal(input.StartKey, file.StartKey)
		})
	})
	if output != nil {
		log.Files = append(log.Files, output)
	}
}

// RetainChanges follows a change of the retention at clusterTime. The next restore base after
// the start of a shorter retention can be one previous interval later, so the changes since the
// one before stay until the base that follows this change covers the whole retention.
func RetainChanges(log *pb.ChangeLog, previous, next *pb.Schema, clusterTime int64) {
	if next.GetChangeRetention() >= previous.GetChangeRetention() {
		return
	}
	startTime := clusterTime - (next.GetChangeRetention() + 2*previous.GetRestoreBaseInterval()).Microseconds()
	log.RetainedFrom, log.RetainedUntil = limitDiscardTime(log, startTime, clusterTime), clusterTime+next.GetChangeLifetime().Microseconds()
}

// GetDiscardTime returns the time before which the changes of manifest are not needed at clusterTime.
func GetDiscardTime(manifest *pb.Manifest, clusterTime int64) int64 {
	return limitDiscardTime(manifest.ChangeLog, clusterTime-manifest.Schema.GetChangeLifetime().Microseconds(), clusterTime)
}

func limitDiscardTime(log *pb.ChangeLog, discardTime, clusterTime int64) int64 {
	if clusterTime < log.GetRetainedUntil() {
		return min(discardTime, log.RetainedFrom)
	}
	return discardTime
}

// HasFileBefore reports whether DiscardFiles would remove a file.
func HasFileBefore(log *pb.ChangeLog, time int64) bool {
	return slices.ContainsFunc(log.GetFiles(), func(file *pb.FileReference) bool { return file.LastChangeTime < time })
}

// DiscardFiles removes the files whose changes all precede time.
func DiscardFiles(log *pb.ChangeLog, time int64) {
	log.Files = slices.DeleteFunc(log.Files, func(file *pb.FileReference) bool {
		if file.LastChangeTime >= time {
			return false
		}
		log.StartTime = max(log.StartTime, file.LastChangeTime)
		return true
	})
}

// HasSameChanges reports whether two logs, which may be nil, have the same last change and the same losses.
func HasSameChanges(left, right *pb.ChangeLog) bool {
	return left.GetTimeMark() == right.GetTimeMark() && left.GetLossTime() == right.GetLossTime() && left.GetHasLostFile() == right.GetHasLostFile()
}

// CoalesceLogs returns the log of a region that replaces two. Either may be nil.
func CoalesceLogs(left, right *pb.ChangeLog) *pb.ChangeLog {
	if left == nil || right == nil {
		return cmp.Or(left, right)
	}
	return &pb.ChangeLog{
		Files: slices.Concat(left.Files, right.Files), StartTime: max(left.StartTime, right.StartTime), TimeMark: max(left.TimeMark, right.TimeMark),
		LossTime: max(left.LossTime, right.LossTime), HasLostFile: left.HasLostFile || right.HasLostFile,
		LostTimes:    dedup.UniteIssueTimeRanges(listLostTimes(left), listLostTimes(right)),
		ClockSteps:   dedup.UniteIssueTimeRanges(left.ClockSteps, right.ClockSteps),
		RetainedFrom: min(left.RetainedFrom, right.RetainedFrom), RetainedUntil: max(left.RetainedUntil, right.RetainedUntil),
	}
}
