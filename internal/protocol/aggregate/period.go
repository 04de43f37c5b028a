package aggregate

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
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

// LoadLocation validates the period, and returns its zone.
func (q Query) LoadLocation() (*time.Location, error) {
	switch {
	case q.Period == "" && q.TimeZone == "" && !q.IsIntervalEnd:
		return time.UTC, nil
	case q.Period != PeriodHour && q.Period != PeriodDay && q.Period != PeriodMonth:
		return nil, fmt.Errorf("group period is %.64q, expected hour, day or month: %w", q.Period, row.ErrInvalid)
	}
	return loadLocation(q.TimeZone)
}

// CutStartTime divides the Prefix of a period's group into the key's bytes and the period's start.
func CutStartTime(prefix []byte) (keyPrefix []byte, startTime time.Time, _ error) {
	keyBytes := len(prefix) - startTimeBytes
	if keyBytes < 0 {
		return nil, time.Time{}, fmt.Errorf("group %q has no start time: %w", prefix, row.ErrMalformed)
	}
	return prefix[:keyBytes], time.Unix(int64(binary.BigEndian.Uint64(prefix[keyBytes:])), 0), nil
}

// getBounds returns the period that contains a local time, as if its UTC offset never changed.
func (p Period) getBounds(local time.Time) (start, end time.Time) {
	_, offset := local.Zone()
	zone := time.FixedZone("", offset)
	year, month, day := local.Date()
	switch p {
	case PeriodHour:
		start = time.Date(year, month, day, local.Hour(), 0, 0, 0, zone)
		return start, start.Add(time.Hour)
	case PeriodDay:
		start = time.Date(year, month, day, 0, 0, 0, 0, zone)
		return start, start.AddDate(0, 0, 1)
	default:
		start = time.Date(year, month, 1, 0, 0, 0, 0, zone)
		return start, start.AddDate(0, 1, 0)
	}
}

// findStart returns the first instant of the period that contains a local time. A repeated
// hour is two periods, and a change of the UTC offset begins an hour.
// A day need not begin at midnight, which some zones skip or repeat.
func (p Period) findStart(local time.Time) time.Time {
	start, _ := p.getBounds(local)
	transition, _ := local.ZoneBounds()
	if transition.Before(start) {
		return start
	}
	previous := transition.Add(-time.Second)
	if p == PeriodHour {
		// ZoneBounds also reports the start of a year, and a change of only the zone's name.
		_, offset := local.Zone()
		if _, previousOffset := previous.Zone(); previousOffset != offset {
			return transition
		}
		return start
	}
	if previousStart, _ := p.getBounds(previous); previousStart.Format(time.DateOnly) != start.Format(time.DateOnly) {
		return transition
	}
	return p.findStart(previous)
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
	local := time.Unix(seconds, 0).In(o.location)
	_, periodEnd := period.getBounds(local)
	o.firstSeconds, o.endSeconds, o.result = seconds, min(periodEnd.Unix(), o.zoneEndSeconds), period.findStart(local).Unix()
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
