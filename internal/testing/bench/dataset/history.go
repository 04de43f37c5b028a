package dataset

import "time"

// windowSeconds is the length of regiondb's compaction windows.
const windowSeconds = 30 * 24 * 60 * 60

// ListClosedWindows returns the reading count of each window of the history but the
// newest, oldest first. A history of up to two windows has none.
func (d *Dataset) ListClosedWindows() (readingCounts []int) {
	windowCount := (windowSeconds + d.IntervalSeconds - 1) / d.IntervalSeconds
	historyCount := d.ReadingsPerMeter - 1 // The newest reading is an ordinary write.
	if historyCount <= 2*windowCount {
		return nil
	}
	for remainingCount := historyCount - windowCount; remainingCount > 0; {
		readingCount := (remainingCount-1)%windowCount + 1
		readingCounts = append(readingCounts, readingCount)
		remainingCount -= readingCount
	}
	return readingCounts
}

// GetTimestamp returns the time of a preloaded reading in Unix microseconds, at least 1.
// The newest is at HistoryEnd. The times in the keys are unsuitable, because they
// start at a fixed date and may reach the future.
func (d *Dataset) GetTimestamp(reading int) int64 {
	age := time.Duration(d.ReadingsPerMeter-1-reading) * time.Duration(d.IntervalSeconds) * time.Second
	return max(1, d.HistoryEnd.UnixMicro()-age.Microseconds())
}
