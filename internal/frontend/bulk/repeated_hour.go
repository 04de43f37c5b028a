package bulk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/bulk/spool"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// The values of ImportOptions.AmbiguousTime.
const (
	AmbiguousTimeEarlier = "earlier"
	AmbiguousTimeLater   = "later"
)

const ambiguousTimeAdvice = "add its UTC offset, or pass --ambiguous-time earlier or later"

// transitionLine describes a line with a local time near a transition.
type transitionLine struct {
	// series is the transition and the row key without its time. It is empty
	// for any other line.
	series []byte
	seriesLine
}

// seriesLine is a transitionLine without its series.
type seriesLine struct {
	origin spool.Origin
	// wallClock is the first time in microseconds, read as if it were UTC, or 0 unless it is local and near the transition.
	wallClock int64
	// phase is -1 before the repeated interval, 0 in it and 1 after it.
	phase int64
	// edge is -1 or 1 for the end of an interval at the first or the last time of the repeated interval, and otherwise 0.
	edge int64
	// times has the first time, and then the others that are near it.
	times []seriesTime
	// records is empty unless a time is repeated. It then holds a record for each choice of occurrences,
	// whose index has bit N set if it has the later occurrence of the Nth repeated time.
	records []byte
	// occurrence is AmbiguousTimeEarlier or AmbiguousTimeLater once the order has decided the first time.
	occurrence string
}

// seriesTime is the time in one column of a seriesLine, in microseconds.
type seriesTime struct {
	name           string
	earlier, later int64
}

func (t *seriesTime) isRepeated() bool { return t.earlier != t.later }

// repeatedHourResolver decides which occurrence of a repeated local time each
// line of one file means. A spool groups the lines by series, so any number of
// series may be interleaved.
type repeatedHourResolver struct {
	lines         spool.Spool
	record        []byte
	ambiguousTime string
}

func (r *repeatedHourResolver) addLine(line *transitionLine, from spool.Origin) error {
	r.record = row.AppendBytes(r.record[:0], line.series)
	for _, number := range []int64{line.wallClock, line.phase + 1, line.edge + 1, int64(len(line.times))} {
		r.record = binary.AppendUvarint(r.record, uint64(number))
	}
	for _, parsed := range line.times {
		r.record = binary.AppendUvarint(binary.AppendUvarint(row.AppendBytes(r.record, []byte(parsed.name)), uint64(parsed.earlier)), uint64(parsed.later-parsed.earlier))
	}
	r.record = append(r.record, line.records...)
	return r.lines.AddRecord(r.record, from)
}

// resolveLines calls acceptRow or rejectLine for each line with a repeated time.
func (r *repeatedHourResolver) resolveLines(acceptRow func(client.Row, spool.Origin) error, rejectLine func(error) error) error {
	var series []byte
	var lines []seriesLine
	err := r.lines.VisitRange(client.Range{}, func(record []byte, from spool.Origin) error {
		decoder := row.NewDecoder(record)
		if next := decoder.ReadBytes(); !bytes.Equal(next, series) {
			if err := r.resolveSeries(series, lines, acceptRow, rejectLine); err != nil {
				return err
			}
			series, lines = append(series[:0], next...), lines[:0]
		}
		wallClock, phase, edge := int64(decoder.ReadUvarint()), int64(decoder.ReadUvarint())-1, int64(decoder.ReadUvarint())-1
		times := make([]seriesTime, decoder.ReadCount())
		for index := range times {
			name, earlier := string(decoder.ReadBytes()), int64(decoder.ReadUvarint())
			times[index] = seriesTime{name, earlier, earlier + int64(decoder.ReadUvarint())}
		}
		records, err := decoder.GetRest("spooled line")
		lines = append(lines, seriesLine{origin: from, wallClock: wallClock, phase: phase, edge: edge, times: times, records: bytes.Clone(records)})
		return err
	})
	if err != nil {
		return err
	}
	return r.resolveSeries(series, lines, acceptRow, rejectLine)
}

func (r *repeatedHourResolver) resolveSeries(series []byte, lines []seriesLine, acceptRow func(client.Row, spool.Origin) error, rejectLine func(error) error) error {
	excludeSingleEdge(lines)
	if !decideByRestart(lines) {
		decideByPairs(lines)
	}
	isUndecided, err := mayBeOneOccurrence(lines)
	if err != nil {
		return err
	}
	for index := range lines {
		if line := &lines[index]; line.phase != 0 {
			line.occurrence = selectOccurrence(line.phase > 0)
		} else if line.occurrence == "" || isUndecided {
			line.occurrence = r.ambiguousTime
		}
	}
	var decoded client.Row
	transitionSeconds, _ := binary.Varint(series)
	distances := measureDistances(lines, transitionSeconds*1e6)
	for index := range lines {
		line := &lines[index]
		if len(line.records) == 0 {
			continue
		}
		recordIndex, cause := r.selectRecord(line, distances)
		var err error
		for records := line.records; recordIndex >= 0 && err == nil; recordIndex-- {
			records, err = spool.DecodeRecord(records, &decoded)
		}
		switch {
		case err != nil:
		case cause == nil || len(decoded.Cells) == 0:
			err = acceptRow(decoded, line.origin)
		default:
			err = rejectLine(&lineError{line.origin.GetLine(), cause})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// mayBeOneOccurrence reports whether each cell of the later occurrence equals one of the earlier, as in a retransmission, or is in
// a column that the earlier lacks, as a second register is, while no line after the repeated interval shows that the series has reached the later occurrence.
func mayBeOneOccurrence(lines []seriesLine) (bool, error) {
	if slices.ContainsFunc(lines, func(line seriesLine) bool { return line.phase > 0 }) {
		return false, nil
	}
	var decoded client.Row
	var hasLaterLine, hasLaterCell bool
	earlierColumns, earlierCells := map[[2]string]bool{}, map[string]bool{}
	for _, occurrence := range []string{AmbiguousTimeEarlier, AmbiguousTimeLater} {
		for _, line := range lines {
			if line.occurrence != occurrence || len(line.records) == 0 {
				continue
			}
			if _, err := spool.DecodeRecord(line.records, &decoded); err != nil {
				return false, err
			}
			if occurrence == AmbiguousTimeLater {
				hasLaterLine, hasLaterCell = true, hasLaterCell || len(decoded.Cells) > 0
			}
			for index, cell := range decoded.Cells {
				column, encoding := [2]string{string(cell.Family), string(cell.Qualifier)}, string(spool.AppendRecord(nil, decoded.Key, decoded.Cells[index:index+1]))
				if occurrence == AmbiguousTimeEarlier {
					earlierColumns[column], earlierCells[encoding] = true, true
				} else if earlierColumns[column] && !earlierCells[encoding] {
					return false, nil
				}
			}
		}
	}
	return !hasLaterLine || hasLaterCell == (len(earlierCells) > 0), nil // Lines without a value are neither.
}

// columnDistances describes the times of one column of a series, relative to the first times of their lines.
type columnDistances struct {
	// candidates are the distances that every line can have.
	candidates []int64
	// firstTimes are those of the lines.
	firstTimes []int64
	// These are set if a line in which the column's time is repeated has its first time on that side.
	isBeforeTransition, isAfterTransition bool
}

func (l *seriesLine) getFirstInstant() int64 {
	if l.occurrence == AmbiguousTimeLater {
		return l.times[0].later
	}
	return l.times[0].earlier
}

// measureDistances describes each column of times but the first, by name.
func measureDistances(lines []seriesLine, transition int64) (columns map[string]columnDistances) {
	for _, line := range lines {
		for _, other := range line.times[1:] {
			if line.occurrence == "" {
				break
			} else if columns == nil {
				columns = map[string]columnDistances{}
			}
			column, isKnown := columns[other.name]
			first := line.getFirstInstant()
			possible := []int64{other.earlier - first, other.later - first}
			if !isKnown {
				column.candidates = slices.Compact(slices.Clone(possible))
			}
			column.candidates = slices.DeleteFunc(column.candidates, func(distance int64) bool { return !slices.Contains(possible, distance) })
			if other.isRepeated() {
				column.isBeforeTransition, column.isAfterTransition = column.isBeforeTransition || first < transition, column.isAfterTransition || first >= transition
			}
			column.firstTimes = append(column.firstTimes, first)
			columns[other.name] = column
		}
	}
	for name, column := range columns {
		if len(column.candidates) == 1 && !isIntervalLength(column.candidates[0], column.firstTimes) {
			column.candidates = nil
			columns[name] = column
		}
	}
	return columns
}

// isIntervalLength reports whether distance is zero, or firstTimes are a series of intervals: at least three, of which
// two adjoin or three are evenly spaced. Other lines can have one length by chance.
func isIntervalLength(distance int64, firstTimes []int64) bool {
	const minLineCount = 3
	slices.Sort(firstTimes)
	firstTimes = slices.Compact(firstTimes)
	for index := 1; len(firstTimes) >= minLineCount && index < len(firstTimes); index++ {
		step := firstTimes[index] - firstTimes[index-1]
		_, isAdjoined := slices.BinarySearch(firstTimes, firstTimes[index]-max(distance, -distance))
		if isAdjoined || (index > 1 && step == firstTimes[index-1]-firstTimes[index-2]) {
			return true
		}
	}
	return distance == 0
}

// selectRecord returns an index in line.records. A time other than the first is decided if exactly one
// distance from the first fits all lines of the series, and passes isIntervalLength.
func (r *repeatedHourResolver) selectRecord(line *seriesLine, distances map[string]columnDistances) (recordIndex int, _ error) {
	if line.occurrence == "" {
		return 0, fmt.Errorf("local time %s occurs twice, and the order of the lines with the same key apart from the time does not show which is meant; "+
			"pass --interval-end if times are the ends of intervals, or else %s", time.UnixMicro(line.wallClock).UTC().Format(time.DateTime), ambiguousTimeAdvice)
	}
	bit := 1
	for index, parsed := range line.times {
		if !parsed.isRepeated() {
			continue
		}
		column, occurrence := distances[parsed.name], r.ambiguousTime
		switch {
		case index == 0:
			occurrence = line.occurrence
		case len(column.candidates) == 1:
			occurrence = selectOccurrence(line.getFirstInstant()+column.candidates[0] == parsed.later)
		case column.isBeforeTransition && column.isAfterTransition:
			return 0, fmt.Errorf("the local time of %s occurs twice, in lines from before and after the clock change, and has no constant distance from %s; add its UTC offset", parsed.name, line.times[0].name)
		case occurrence == "":
			return 0, fmt.Errorf("the local time of %s occurs twice, and its distance from %s in other lines does not show which is meant; %s", parsed.name, line.times[0].name, ambiguousTimeAdvice)
		}
		if occurrence == AmbiguousTimeLater {
			recordIndex += bit
		}
		bit *= 2
	}
	return recordIndex, nil
}

// excludeSingleEdge finds which edge of the repeated interval a series of interval ends repeats. Some
// meters write the instant of the transition as 02:00, in the new offset, and others as 03:00, in the old one.
// If only one edge is listed twice, the other is outside the repeated interval.
func excludeSingleEdge(lines []seriesLine) {
	lineCounts := map[int64]int{}
	for _, line := range lines {
		lineCounts[line.edge]++
	}
	for index := range lines {
		if line := &lines[index]; line.edge != 0 && lineCounts[line.edge] == 1 && lineCounts[-line.edge] == 2 {
			line.phase = line.edge
		}
	}
}

func selectOccurrence(isLater bool) string {
	if isLater {
		return AmbiguousTimeLater
	}
	return AmbiguousTimeEarlier
}

// decideByRestart sets the occurrences if exactly one reading puts lines in time order.
func decideByRestart(lines []seriesLine) bool {
	ascendingIndex, canAscend := findRestart(lines, 1)
	descendingIndex, canDescend := findRestart(lines, -1)
	restartIndex := cmp.Or(ascendingIndex, descendingIndex)
	if canAscend == canDescend || restartIndex == 0 {
		return false
	}
	for index := range lines {
		lines[index].occurrence = selectOccurrence((index >= restartIndex) == canAscend)
	}
	return true
}

// decideByPairs sets the occurrences of the times that are listed twice in lines sorted by
// local time, as in 02:00, 02:00, 02:30, 02:30. Every repeated time, and no other, must be listed twice.
func decideByPairs(lines []seriesLine) {
	if len(lines) < 2 {
		return
	}
	direction := int64(cmp.Compare(lines[len(lines)-1].wallClock, lines[0].wallClock))
	var secondIndexes []int
	for index := 1; index < len(lines); index++ {
		step := (lines[index].wallClock - lines[index-1].wallClock) * direction
		if step > 0 {
			continue
		}
		if direction == 0 || step < 0 || lines[index].phase != 0 || (index > 1 && lines[index-2].wallClock == lines[index].wallClock) {
			return
		}
		secondIndexes = append(secondIndexes, index)
	}
	repeatedCount := 0
	for _, line := range lines {
		if line.phase == 0 {
			repeatedCount++
		}
	}
	if repeatedCount != 2*len(secondIndexes) {
		return
	}
	for _, index := range secondIndexes {
		lines[index-1].occurrence, lines[index].occurrence = selectOccurrence(direction < 0), selectOccurrence(direction > 0)
	}
}

// isOnlyTimeListedTwice reports whether the repeated interval has one time, and no time outside it has
// several lines. Otherwise a second line of a time can be another register or a retransmission.
func isOnlyTimeListedTwice(lines []seriesLine) bool {
	repeatedTimes, otherTimes := map[int64]bool{}, map[int64]bool{}
	for _, line := range lines {
		switch {
		case line.phase == 0:
			repeatedTimes[line.wallClock] = true
		case otherTimes[line.wallClock]:
			return false
		default:
			otherTimes[line.wallClock] = true
		}
	}
	return len(repeatedTimes) == 1
}

// findRestart reports whether lines can be ascending (direction 1) or descending
// (-1) in time. If so, it returns the index at which the repeated interval begins
// again, or 0 if no line shows that. In 00:30, 01:00, 01:30, 01:00 it is 3.
func findRestart(lines []seriesLine, direction int64) (restartIndex int, isPossible bool) {
	mayRestartAtEqualTime := isOnlyTimeListedTwice(lines)
	for index := 1; index < len(lines); index++ {
		previous, line := &lines[index-1], &lines[index]
		step := (line.wallClock - previous.wallClock) * direction
		isRestart := previous.phase == 0 && line.phase == 0 && (step < 0 || (step == 0 && mayRestartAtEqualTime))
		if (line.phase-previous.phase)*direction < 0 || (isRestart && restartIndex != 0) {
			return 0, false
		}
		if isRestart {
			restartIndex = index
		}
	}
	return restartIndex, true
}
