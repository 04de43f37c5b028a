package dataset

import "time"

const (
	// regiondb compacts within windows of windowSeconds, or of the TTL over windowsPerTTL if that is less.
	windowSeconds = 30 * 24 * 60 * 60
	windowsPerTTL = 8
)

// ListClosedWindows returns the reading count of each window of the history but the
// newest, oldest first. A history of up to two windows has none.
func (d *Dataset) ListClosedWindows() (readingCounts []int) {
	seconds := windowSeconds
	if d.TTLSeconds > 0 {
		seconds = min(seconds, d.TTLSeconds/windowsPerTTL)
	}
	readingsPerWindow := (seconds + d.IntervalSeconds - 1) / d.IntervalSeconds
	historyCount := d.ReadingsPerMeter - 1 // The newest reading is an ordinary write.
	if historyCount <= 2*readingsPerWindow {
		return nil
	}
	for remainingCount := historyCount - readingsPerWindow; remainingCount > 0; {
		readingCount := (remainingCount-1)%readingsPerWindow + 1
		readingCounts = append(readingCounts, readingCount)
		remainingCount -= readingCount
	}
	return readingCounts
}

// HasTimestamps reports whether the cells of the history are dated by GetTimestamp.
func (d *Dataset) HasTimestamps() bool { return d.TTLSeconds > 0 || len(d.ListClosedWindows()) > 0 }

// GetTimestamp returns the time of a preloaded reading in Unix microseconds, at least 1.
// The newest is at HistoryEnd. The times in the keys are unsuitable, because they
// start at a fixed date and may reach the future.
func (d *Dataset) GetTimestamp(reading int) int64 {
	age := time.Duration(d.ReadingsPerMeter-1-reading) * time.Duration(d.IntervalSeconds) * time.Second
	return max(1, d.HistoryEnd.UnixMicro()-age.Microseconds())
}

// CountExpiredReadings returns the number of a meter's oldest readings whose preloaded
// version has expired at the given time. No other write expires during a benchmark.
func (d *Dataset) CountExpiredReadings(at time.Time) int {
	if d.TTLSeconds == 0 {
		return 0
	}
	minAgeSeconds := d.TTLSeconds - int(at.Sub(d.HistoryEnd)/time.Second)
	liveCount := max(1, (minAgeSeconds+d.IntervalSeconds-1)/d.IntervalSeconds)
	return max(0, d.ReadingsPerMeter-liveCount)
}
