package aggregate

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/timezone"
)

// Period is a unit of the calendar by which rows are grouped. The values are part of the
// wire format.
type Period string

// The periods. The zero value groups by prefix only.
const (
	PeriodHour  Period = "hour"
	PeriodDay   Period = "day"
	PeriodMonth Period = "month"
)

// startTimeBytes is the size of the Unix seconds with which the Prefix of a period's group ends.
const startTimeBytes = 8

func (q Query) validatePeriod() error {
	switch {
	case q.Period == "" && q.TimeZone == "" && !q.IsIntervalEnd:
		return nil
	case q.Period != PeriodHour && q.Period != PeriodDay && q.Period != PeriodMonth:
		return fmt.Errorf("group period is %.64q, expected hour, day or month: %w", q.Period, row.ErrInvalid)
	}
	_, err := loadRules(q.TimeZone)
	return err
}

// CutStartTime divides the Prefix of a period's group into the key's bytes and the period's start.
func CutStartTime(prefix []byte) (keyPrefix []byte, startTime time.Time, _ error) {
	keyBytes := len(prefix) - startTimeBytes
	if keyBytes < 0 {
		return nil, time.Time{}, fmt.Errorf("group %q has no start time: %w", prefix, row.ErrMalformed)
	}
	return prefix[:keyBytes], time.Unix(int64(binary.BigEndian.Uint64(prefix[keyBytes:])), 0), nil
}

// getBounds returns the Unix seconds of the period that contains a time, as if its UTC offset never changed.
func (p Period) getBounds(seconds, offset int64) (start, end int64) {
	if length := p.getUsualSeconds(); length > 0 {
		start = roundDown(seconds+offset, length) - offset
		return start, start + length
	}
	year, month, _ := time.Unix(seconds+offset, 0).UTC().Date()
	return time.Date(year, month, 1, 0, 0, 0, 0, time.UTC).Unix() - offset, time.Date(year, month+1, 1, 0, 0, 0, 0, time.UTC).Unix() - offset
}

// findStart returns the first second of the period that contains a time. A repeated
// hour is two periods, and a change of the UTC offset begins an hour.
// A day need not begin at midnight, which some zones skip or repeat.
func (p Period) findStart(rules *timezone.Rules, seconds int64) int64 {
	for {
		offset, transition, _ := rules.FindSpan(seconds)
		start, _ := p.getBounds(seconds, offset)
		if transition < start {
			return start
		}
		previousOffset := rules.FindOffset(transition - 1)
		if previousStart, _ := p.getBounds(transition-1, previousOffset); previousStart+previousOffset != start+offset || p == PeriodHour && previousOffset != offset {
			return transition
		}
		seconds = transition - 1
	}
}

// findPeriodStart returns the Unix seconds at which the period that contains seconds starts.
func (o *operand) findPeriodStart(period Period, seconds int64) int64 {
	if seconds >= o.firstSeconds && seconds < o.endSeconds {
		return o.result
	}
	offset := o.getOffset(seconds)
	if length := period.getUsualSeconds(); length > 0 {
		// Between two changes of the offset, hours and days need no calendar.
		if start := roundDown(seconds+offset, length) - offset; start > o.zoneStartSeconds && start+length <= o.zoneEndSeconds {
			o.firstSeconds, o.endSeconds, o.result = start, start+length, start
			return start
		}
	}
	_, periodEnd := period.getBounds(seconds, offset)
	o.firstSeconds, o.endSeconds, o.result = seconds, min(periodEnd, o.zoneEndSeconds), period.findStart(o.rules, seconds)
	return o.result
}

// getUsualSeconds returns the length of a period within one UTC offset, or 0 if that varies.
func (p Period) getUsualSeconds() int64 {
	switch p {
	case PeriodHour:
		return 3600
	case PeriodDay:
		return 24 * 3600
	default:
		return 0
	}
}
