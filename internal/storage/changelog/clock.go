package changelog

import (
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
)

// maxClockError is how far a change time may be ahead of cluster time outside a clock step.
// It exceeds the difference between the cluster times of two servers.
const maxClockError = 100 * time.Millisecond

// Stamp is the change time of a write, or zero for none.
type Stamp struct {
	Time int64
	// Lead is zero, or by how much cluster time was behind Time after a step backwards.
	Lead int64
}

// Clock assigns the change times of a region. A copy is unaffected by the original's later use.
type Clock struct {
	// MaxLag is by how much each clusterTime argument may be behind. A stamp is later by as
	// much, so that it never precedes the call of its write.
	MaxLag time.Duration
	// IsEndUnconfirmed is set during a replay if writes may be missing between the last stamp and the next.
	IsEndUnconfirmed bool

	// time is that of the last write, durable or not.
	time, watermark, lossTime int64
	// lostTimes is pb.ChangeLog.LostTimes.
	steps, lostTimes []*pb.IssueTimeRange
}

// GetTime returns the time of the last write.
func (c *Clock) GetTime() int64 { return c.time }

// GetNextStamp returns the stamp of a write at clusterTime.
func (c *Clock) GetNextStamp(clusterTime int64) Stamp {
	clusterTime += c.MaxLag.Microseconds()
	stamp := Stamp{Time: max(c.time+1, clusterTime)}
	if lead := stamp.Time - clusterTime; lead > maxClockError.Microseconds() {
		stamp.Lead = lead
	}
	return stamp
}

// RecordStamp follows a write or its replay.
func (c *Clock) RecordStamp(stamp Stamp) {
	if c.IsEndUnconfirmed {
		c.addLostTimes(c.getUnconfirmedStart(), stamp.Time-1)
	}
	c.time = max(c.time, stamp.Time)
	if c.IsStepUnrecorded(stamp) {
		// The margin lets one range cover the writes that follow, each a microsecond later.
		c.steps = dedup.UniteIssueTimeRanges(c.steps, []*pb.IssueTimeRange{{Start: stamp.Time - stamp.Lead, End: stamp.Time + maxClockError.Microseconds()}})
	}
}

// IsStepUnrecorded reports whether stamp shows a step of cluster time that no earlier one has.
func (c *Clock) IsStepUnrecorded(stamp Stamp) bool {
	last := len(c.steps) - 1
	return stamp.Lead != 0 && (last < 0 || stamp.Time-stamp.Lead < c.steps[last].Start || stamp.Time >= c.steps[last].End)
}

// MarkDurable raises the watermark to the time of a durable write.
func (c *Clock) MarkDurable(time int64) { c.watermark = max(c.watermark, time) }

// RecordLoss makes every existing cursor fail, from now on.
func (c *Clock) RecordLoss(clusterTime int64) { c.recordLossSince(0, clusterTime) }

// EndUnconfirmedTimes makes the existing cursors fail that are beyond the last write.
func (c *Clock) EndUnconfirmedTimes(clusterTime int64) {
	c.recordLossSince(c.getUnconfirmedStart(), clusterTime)
}

// getUnconfirmedStart returns the first position time that no page or snapshot up to the last write has given.
func (c *Clock) getUnconfirmedStart() int64 { return max(c.time, 1) + 2 }

func (c *Clock) recordLossSince(startTime, clusterTime int64) {
	c.RecordStamp(c.GetNextStamp(clusterTime))
	c.addLostTimes(startTime, c.time)
}

func (c *Clock) addLostTimes(firstTime, lastTime int64) {
	c.IsEndUnconfirmed = false
	if firstTime <= lastTime {
		c.lostTimes = dedup.UniteIssueTimeRanges(c.lostTimes, []*pb.IssueTimeRange{{Start: firstTime, End: lastTime + 1}})
		c.lossTime = max(c.lossTime, lastTime)
	}
}

// skipLostTimes returns the first time from positionTime on at which a query may start.
func (c *Clock) skipLostTimes(positionTime int64) int64 {
	for _, lost := range c.lostTimes {
		if lost.Start <= positionTime && positionTime < lost.End {
			return lost.End
		}
	}
	return positionTime
}

// ListUnconfirmedTimes returns the times of EndUnconfirmedTimes that end after discardTime, in order.
func (c *Clock) ListUnconfirmedTimes(discardTime int64) (times []row.TimeRange) {
	for _, lost := range c.lostTimes {
		if lost.Start != 0 && lost.End > discardTime {
			times = append(times, row.TimeRange{Start: lost.Start, End: lost.End})
		}
	}
	return times
}

// listLostTimes returns all times up to the loss time of a log in which an earlier release has set it.
func listLostTimes(log *pb.ChangeLog) []*pb.IssueTimeRange {
	if log.LossTime == 0 {
		return nil
	}
	if count := len(log.LostTimes); count > 0 && log.LostTimes[count-1].End > log.LossTime {
		return log.LostTimes
	}
	return []*pb.IssueTimeRange{{End: log.LossTime + 1}}
}

// AdoptLog follows the commit or the loading of log, which may be nil.
func (c *Clock) AdoptLog(log *pb.ChangeLog) {
	if log == nil {
		return
	}
	c.lossTime, c.watermark = max(c.lossTime, log.LossTime), max(c.watermark, log.TimeMark)
	c.time, c.lostTimes = max(c.time, c.lossTime, c.watermark), dedup.UniteIssueTimeRanges(c.lostTimes, listLostTimes(log))
	c.steps = removeDiscardedSteps(dedup.UniteIssueTimeRanges(c.steps, log.ClockSteps), log)
}

// StoreInLog precedes each commit of log, which may end the replay that has found a loss or a step.
func (c *Clock) StoreInLog(log *pb.ChangeLog) {
	log.LossTime, log.HasLostFile, log.ClockSteps = c.lossTime, false, removeDiscardedSteps(c.steps, log)
	log.LostTimes = c.lostTimes
}

// AddCommittedFile gives file, which has untimed entries or is nil, the next time, and adds it
// to log. The region has no unflushed record, and accepts none until the commit has ended.
func (c *Clock) AddCommittedFile(log *pb.ChangeLog, file *pb.FileReference, clusterTime int64) {
	c.RecordStamp(c.GetNextStamp(clusterTime))
	log.TimeMark = c.time
	if file != nil {
		file.FirstChangeTime, file.LastChangeTime = c.time, c.time
		log.Files = append(log.Files, file)
	}
}

// removeDiscardedSteps returns the steps in which log may store a change. A merged file can begin before log.StartTime.
func removeDiscardedSteps(steps []*pb.IssueTimeRange, log *pb.ChangeLog) []*pb.IssueTimeRange {
	startTime := log.StartTime
	for _, file := range log.Files {
		startTime = min(startTime, file.FirstChangeTime)
	}
	return slices.DeleteFunc(slices.Clone(steps), func(step *pb.IssueTimeRange) bool { return step.End <= startTime })
}
