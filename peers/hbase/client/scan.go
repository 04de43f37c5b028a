package client

import (
	"bytes"
	"context"
	"errors"
	"math"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
	"github.com/kobalt-grid/regiondb/peers/hbase/client/pb"
)

const (
	// pageBytes is the default of hbase.client.scanner.max.result.size.
	pageBytes = 2 << 20
	// readTypePositional keeps a scan from opening its own readers on each file.
	readTypePositional = 2
)

func (c *client) Scan(ctx context.Context, scan driver.Scan, visit driver.RowVisitor) error {
	if scan.Limit == 0 {
		scan.Limit = math.MaxInt32
	}
	initialLimit, columns := scan.Limit, selectColumns(scan.Columns)
	for isDone := false; !isDone; {
		var (
			failed  *region
			failure error
		)
		err := retryWithBackoff(ctx, func() error {
			from := position{key: scan.Start}
			if scan.Reverse {
				from = position{key: scan.End, isBefore: true}
			}
			target, err := c.locateRegion(ctx, from)
			if err != nil {
				return err
			}
			hasStarted := scan.Limit < initialLimit
			isDone, err = c.scanRegion(ctx, target, &scan, columns, visit)
			if err != nil {
				c.invalidateLocation(target, err)
				failed, failure = target, err
			} else if failed != nil && hasStarted {
				c.countReroute(failed, target, failure)
			}
			// The server has lost the scanner, so a new one resumes after the last row.
			if remote, isRemote := errors.AsType[remoteError](err); isRemote && scan.Limit < initialLimit {
				remote.DoNotRetry = nil
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// scanRegion visits the rows of the scan in one region, and narrows the scan to
// what remains, also if it fails.
func (c *client) scanRegion(ctx context.Context, target *region, scan *driver.Scan, columns []*pb.Column, visit driver.RowVisitor) (isDone bool, err error) {
	open := &pb.Scan{
		Columns: columns, StartRow: scan.Start, StopRow: scan.End, IncludeStartRow: new(!scan.Reverse), IncludeStopRow: &scan.Reverse,
		Reversed: &scan.Reverse, MaxResultBytes: new(uint64(pageBytes)), ReadType: new(int32(readTypePositional)),
	}
	if scan.Reverse {
		open.StartRow, open.StopRow, open.IncludeStartRow = scan.End, scan.Start, new(len(scan.End) == 0)
	}
	request := &pb.ScanRequest{Region: target.specifier, Scan: open}
	for sequence := uint64(0); ; sequence++ {
		rowLimit, response := uint32(scan.Limit), &pb.ScanResponse{}
		request.NumberOfRows, request.LimitOfRows, request.NextCallSequence = &rowLimit, &rowLimit, &sequence
		page := call{method: "Scan", priority: target.priority, request: request, response: response}
		if err := c.invokeCall(ctx, target.address, &page); err != nil {
			return false, err
		}
		visitPage(scan, response.CellCounts, page.responseCells, visit)
		// In both cases the server has closed the scanner.
		if scan.Limit == 0 || !response.GetMoreResults() {
			return true, nil
		}
		if !response.GetMoreResultsInRegion() {
			return skipRegion(scan, target), nil
		}
		request = &pb.ScanRequest{ScannerId: response.ScannerId}
	}
}

// visitPage visits the rows of a response and removes them from the scan.
func visitPage(scan *driver.Scan, cellCounts []uint32, cells cellBlock, visit driver.RowVisitor) {
	if len(cellCounts) == 0 {
		return
	}
	var current row
	for _, cellCount := range cellCounts {
		cells.takeRow(int(cellCount), &current)
		current.visitIfPresent(visit)
	}
	scan.Limit -= len(cellCounts)
	if scan.Reverse {
		scan.End = current.key
	} else {
		scan.Start = append(bytes.Clone(current.key), 0)
	}
}

// skipRegion removes an exhausted region from the scan.
func skipRegion(scan *driver.Scan, exhausted *region) (isDone bool) {
	if scan.Reverse {
		scan.End = exhausted.startKey
		return bytes.Compare(scan.End, scan.Start) <= 0
	}
	scan.Start = exhausted.endKey
	return len(scan.Start) == 0 || len(scan.End) > 0 && bytes.Compare(scan.Start, scan.End) >= 0
}

func (c *client) countReroute(failed, replacement *region, failure error) {
	isWithin := func(inner, outer *region) bool {
		return bytes.Compare(inner.startKey, outer.startKey) >= 0 &&
			(len(outer.endKey) == 0 || position{key: inner.endKey, isBefore: true}.precedes(outer.endKey))
	}
	_, isRemote := errors.AsType[remoteError](failure)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case !isWithin(replacement, failed):
		c.reroutes.Merge++
	case !isWithin(failed, replacement):
		c.reroutes.Split++
	case isRemote:
		c.reroutes.Move++
	default:
		c.reroutes.Failure++
	}
}
