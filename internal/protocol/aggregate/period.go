package aggregate

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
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

const (
	secondsDigitCount = 10
	// startTimeBytes is the size of the Unix seconds with which the Prefix of a period's group ends.
	startTimeBytes = 8
)

// lastLocation saves the pages of a query from reading the zone's file.
var lastLocation atomic.Pointer[time.Location]

// LoadLocation validates the period, and returns its zone.
func (q Query) LoadLocation() (*time.Location, error) {
	switch {
	case q.Period == "" && q.TimeZone == "" && !q.IsIntervalEnd:
		return time.UTC, nil
	case q.Period != PeriodHour && q.Period != PeriodDay && q.Period != PeriodMonth:
		return nil, fmt.Errorf("group period is %.64q, expected hour, day or month: %w", q.Period, row.ErrInvalid)
	}
	if last := lastLocation.Load(); last != nil && last.String() == q.TimeZone {
		return last, nil
	}
	location, err := timezone.LoadLocation(q.TimeZone)
	if err != nil || location == time.Local { // Local would differ between the servers.
		return nil, fmt.Errorf("time zone is %.64q, expected a name such as Europe/Berlin, or an offset such as UTC+1: %w", q.TimeZone, row.ErrInvalid)
	}
	lastLocation.Store(location)
	return location, nil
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

// periodNamer names the groups of a query with a period.
type periodNamer struct {
	location *time.Location
	// The times from firstSeconds until before endSeconds are in the period of startSeconds.
	firstSeconds, endSeconds, startSeconds int64
	// The times from zoneStartSeconds until before zoneEndSeconds have the UTC offset offsetSeconds.
	zoneStartSeconds, zoneEndSeconds, offsetSeconds int64
	name                                            []byte
	// The time of the last key is its bytes [timeStart, timeEnd).
	timeStart, timeEnd int
}

// buildName returns the key up to its time, followed by the start of that time's period. The
// time is the first digits after the prefix. The result is valid until the next call.
func (n *periodNamer) buildName(query *Query, key []byte) (_ []byte, err error) {
	start := min(len(key), query.PrefixLength)
	for start < len(key) && key[start]-'0' > 9 {
		start++
	}
	end, seconds := start, int64(0)
	for ; end < len(key) && key[end]-'0' <= 9; end++ {
		if end-start < secondsDigitCount {
			seconds = 10*seconds + int64(key[end]-'0')
		}
	}
	if extraCount := end - start - secondsDigitCount; extraCount < 0 || extraCount > 9 || extraCount%3 != 0 {
		return nil, fmt.Errorf("row %q has %d digits after the prefix of %d bytes, expected a Unix time of 10, 13, 16 or 19 digits", key, end-start, query.PrefixLength)
	}
	if query.IsIntervalEnd && len(bytes.TrimLeft(key[start+secondsDigitCount:end], "0")) == 0 {
		seconds-- // An interval that ends with a period belongs to it.
	}
	if n.location == nil {
		if n.location, err = query.LoadLocation(); err != nil {
			return nil, err
		}
	}
	if seconds < n.firstSeconds || seconds >= n.endSeconds {
		n.enterPeriod(query.Period, seconds)
	}
	n.timeStart, n.timeEnd = start, end
	n.name = binary.BigEndian.AppendUint64(append(n.name[:0], key[:start]...), uint64(n.startSeconds))
	return n.name, nil
}

// enterPeriod sets the period to the one that contains seconds.
func (n *periodNamer) enterPeriod(period Period, seconds int64) {
	if length := period.getUsualSeconds(); length > 0 && seconds+n.offsetSeconds >= 0 {
		// Between two changes of the offset, hours and days need no calendar.
		if start := seconds - (seconds+n.offsetSeconds)%length; start > n.zoneStartSeconds && start+length <= n.zoneEndSeconds {
			n.firstSeconds, n.endSeconds, n.startSeconds = start, start+length, start
			return
		}
	}
	local := time.Unix(seconds, 0).In(n.location)
	_, offset := local.Zone()
	zoneStart, zoneEnd := local.ZoneBounds()
	n.zoneStartSeconds, n.zoneEndSeconds, n.offsetSeconds = zoneStart.Unix(), zoneEnd.Unix(), int64(offset)
	if zoneEnd.IsZero() {
		n.zoneEndSeconds = math.MaxInt64
	}
	_, periodEnd := period.getBounds(local)
	n.firstSeconds, n.endSeconds, n.startSeconds = seconds, min(periodEnd.Unix(), n.zoneEndSeconds), period.findStart(local).Unix()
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

// findPeriodEnd returns an index after start, before which all keys have the name of key. That
// is the key at start, and was the argument of the last buildName.
func (n *periodNamer) findPeriodEnd(query *Query, key []byte, keys *columnar.Keys, start int) int {
	switch format := keys.GetRunAt(start).Format; {
	case n.timeEnd < len(key)-format.GetLength():
		_, end := keys.GetSeries(start)
		return end
	case format == columnar.NoSuffix || format > columnar.MaxDecimalSuffix:
		return start + 1
	}
	// The time ends the key, and increases as its suffix does.
	var keyTime uint64
	for _, digit := range key[n.timeStart:] {
		keyTime = 10*keyTime + uint64(digit-'0')
	}
	unitsPerSecond := uint64(powersOfTen[n.timeEnd-n.timeStart-secondsDigitCount])
	lastTime := uint64(n.endSeconds) * unitsPerSecond
	if !query.IsIntervalEnd {
		lastTime--
	}
	// A larger time would carry into the digits before it.
	lastTime = min(lastTime, uint64(powersOfTen[secondsDigitCount])*unitsPerSecond-1)
	return keys.SkipSuffixes(start, lastTime-keyTime)
}
