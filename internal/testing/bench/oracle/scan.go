package oracle

import (
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/dataset"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
)

// Scan describes a scan to its checker.
type Scan struct {
	// First and Last are inclusive bounds in the order of the scan.
	First, Last dataset.Row
	Reverse     bool
	// Limit is the maximum number of rows; zero means no limit.
	Limit int
}

// ScanChecker checks the rows of one scan as they arrive: their content, their
// order, and that every row between them may be absent.
type ScanChecker struct {
	checker *Checker
	scan    Scan
	// direction is 1 for a forward scan and -1 for a reverse one.
	direction int
	// previous is the last row received; meaningful once rowCount > 0.
	previous dataset.Row
	rowCount int
}

// BeginScan starts checking a scan. Call BeginRead first.
func (c *Checker) BeginScan(scan Scan) ScanChecker {
	direction := 1
	if scan.Reverse {
		direction = -1
	}
	return ScanChecker{checker: c, scan: scan, direction: direction}
}

// CheckNext checks the next row that the store returned.
func (s *ScanChecker) CheckNext(key []byte, cells []driver.Cell) error {
	row, isValid := s.checker.oracle.dataset.ParseKey(key)
	isAdjacent := s.rowCount > 0 && row == dataset.Row{Meter: s.previous.Meter, Reading: s.previous.Reading + s.direction}
	switch {
	case isValid && isAdjacent && s.compareRows(row, s.scan.Last) <= 0 && !s.isAtLimit():
		s.previous = row
		s.rowCount++
		return s.checker.CheckRow(row, cells)
	case !isValid || s.compareRows(row, s.scan.First) < 0 || s.compareRows(row, s.scan.Last) > 0:
		return fmt.Errorf("key %q is outside the scan from %v to %v: %w", key, s.scan.First, s.scan.Last, ErrUnexpectedRow)
	case s.rowCount > 0 && row == s.previous:
		return fmt.Errorf("%v: %w", row, ErrDuplicateRow)
	case s.rowCount > 0 && s.compareRows(row, s.previous) < 0:
		return fmt.Errorf("%v follows %v: %w", row, s.previous, ErrOutOfOrder)
	case s.isAtLimit():
		return fmt.Errorf("%v exceeds limit=%d: %w", row, s.scan.Limit, ErrUnexpectedRow)
	}
	err := s.checkGap(dataset.Row{Meter: row.Meter, Reading: row.Reading - s.direction})
	s.previous = row
	s.rowCount++
	if err != nil {
		return err
	}
	return s.checker.CheckRow(row, cells)
}

// CheckEnd checks that the scan did not end early.
func (s *ScanChecker) CheckEnd() error {
	if s.isAtLimit() {
		return nil
	}
	return s.checkGap(s.scan.Last)
}

func (s *ScanChecker) isAtLimit() bool {
	return s.scan.Limit > 0 && s.rowCount == s.scan.Limit
}

func (s *ScanChecker) compareRows(left, right dataset.Row) int {
	return left.Compare(right) * s.direction
}

// checkGap checks the absence of all rows after the previous one, up to and
// including last. A reading in the bounds may be one beyond the valid range.
func (s *ScanChecker) checkGap(last dataset.Row) error {
	low, high := s.scan.First, last
	if s.rowCount > 0 {
		low = dataset.Row{Meter: s.previous.Meter, Reading: s.previous.Reading + s.direction}
	}
	if s.scan.Reverse {
		low, high = high, low
	}
	for meterID := low.Meter; meterID <= high.Meter; meterID++ {
		firstReading, lastReading := 0, dataset.Status
		if meterID == low.Meter {
			firstReading = low.Reading
		}
		if meterID == high.Meter {
			lastReading = high.Reading
		}
		if err := s.checkMeterGap(meterID, firstReading, lastReading); err != nil {
			return fmt.Errorf("scan skipped %w", err)
		}
	}
	return nil
}

func (s *ScanChecker) checkMeterGap(meterID, firstReading, lastReading int) error {
	if firstReading > lastReading {
		return nil
	}
	oracle := s.checker.oracle
	readingCount := oracle.foreign.permanentCount
	if oracle.partition.Contains(meterID) {
		readingCount = oracle.getAppendedCount(meterID)
	}
	for reading := firstReading; reading <= min(lastReading, readingCount-1); reading++ {
		if err := s.checker.CheckAbsent(dataset.Row{Meter: meterID, Reading: reading}); err != nil {
			return err
		}
	}
	if lastReading == dataset.Status {
		return s.checker.CheckAbsent(dataset.Row{Meter: meterID, Reading: dataset.Status})
	}
	return nil
}

func (o *Oracle) getAppendedCount(meterID int) int {
	m := o.lockMeter(meterID)
	defer m.mutex.Unlock()
	return int(m.appendedCount)
}
