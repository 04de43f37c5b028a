package bulk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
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

// transitionLine describes a line whose local time is near a transition.
type transitionLine struct {
	// series is the transition and the row key without its time. It is empty
	// for any other line.
	series []byte
	// wallClock is the local time in microseconds, read as if it were UTC.
	wallClock int64
	// phase is -1 before the repeated interval, 0 in it and 1 after it.
	phase int
	// edge is -1 or 1 for the end of an interval at the first or the last time of the repeated interval, and otherwise 0.
	edge int
	// laterRow is, in phase 0, the row if the line is the second occurrence of its time.
	laterRow client.Row
}

func (l *transitionLine) isRepeated() bool { return len(l.series) > 0 && l.phase == 0 }

// seriesLine is a transitionLine as the spool returns it.
type seriesLine struct {
	origin                 spool.Origin
	wallClock, phase, edge int64
	// records holds, in phase 0, the records of the first and the second occurrence.
	records []byte
	// occurrence is AmbiguousTimeEarlier or AmbiguousTimeLater once the order has decided it.
	occurrence string
}

// repeatedHourResolver decides which occurrence of a repeated local time each
// line of one file means. A spool groups the lines by series, so any number of
// series may be interleaved.
type repeatedHourResolver struct {
	lines         spool.Spool
	record        []byte
	ambiguousTime string
}

func (r *repeatedHourResolver) addLine(line *transitionLine, earlierRow client.Row, from spool.Origin) error {
	r.record = row.AppendBytes(r.record[:0], line.series)
	r.record = binary.AppendUvarint(binary.AppendUvarint(r.record, uint64(line.wallClock)), uint64(line.phase+1))
	r.record = binary.AppendUvarint(r.record, uint64(line.edge+1))
	if line.isRepeated() {
		r.record = spool.AppendRecord(spool.AppendRecord(r.record, earlierRow.Key, earlierRow.Cells), line.laterRow.Key, line.laterRow.Cells)
	}
	return r.lines.AddRecord(r.record, from)
}

// resolveLines calls acceptRow or rejectLine for each line with a repeated time.
func (r *repeatedHourResolver) resolveLines(acceptRow func(client.Row, spool.Origin) error, rejectLine func(error) error) error {
	var series []byte
	var lines []seriesLine
	err := r.lines.VisitRange(client.Range{}, func(record []byte, from spool.Origin) error {
		decoder := row.NewDecoder(record)
		if next := decoder.ReadBytes(); !bytes.Equal(next, series) {
			if err := r.resolveSeries(lines, acceptRow, rejectLine); err != nil {
				return err
			}
			series, lines = append(series[:0], next...), lines[:0]
		}
		wallClock, phase, edge := int64(decoder.ReadUvarint()), int64(decoder.ReadUvarint())-1, int64(decoder.ReadUvarint())-1
		records, err := decoder.GetRest("spooled line")
		lines = append(lines, seriesLine{origin: from, wallClock: wallClock, phase: phase, edge: edge, records: bytes.Clone(records)})
		return err
	})
	if err != nil {
		return err
	}
	return r.resolveSeries(lines, acceptRow, rejectLine)
}

func (r *repeatedHourResolver) resolveSeries(lines []seriesLine, acceptRow func(client.Row, spool.Origin) error, rejectLine func(error) error) error {
	excludeSingleEdge(lines)
	if !decideByRestart(lines) {
		decideByPairs(lines)
	}
	var decoded client.Row
	for index := range lines {
		line := &lines[index]
		if len(line.records) == 0 {
			continue
		}
		if line.phase != 0 {
			line.occurrence = selectOccurrence(line.phase > 0)
		}
		laterRecord, err := spool.DecodeRecord(line.records, &decoded)
		occurrence := cmp.Or(line.occurrence, r.ambiguousTime)
		if err == nil && occurrence == AmbiguousTimeLater {
			_, err = spool.DecodeRecord(laterRecord, &decoded)
		}
		switch {
		case err != nil:
		case occurrence != "" || len(decoded.Cells) == 0:
			err = acceptRow(decoded, line.origin)
		default:
			err = rejectLine(&lineError{line.origin.GetLine(), fmt.Errorf(
				"local time %s occurs twice, and the order of the lines with the same key apart from the time does not show which is meant; "+
					"pass --interval-end if times are the ends of intervals, or else %s",
				time.UnixMicro(line.wallClock).UTC().Format(time.DateTime), ambiguousTimeAdvice)})
		}
		if err != nil {
			return err
		}
	}
	return nil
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
