package bigtable

import (
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/filter"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/pingconn"
)

const (
	// pageBytes is the memory of a scan's current and next page.
	pageBytes = 1 << 20
	// maxUnpagedRowCount is the most rows that a read fetches without reserving pageBytes.
	maxUnpagedRowCount = 16
	// cellOverheadBytes is the size of a decoded cell without its names and value.
	cellOverheadBytes = 96
	// callerTimeout is how long a read keeps its pages for a caller that does not read.
	callerTimeout = 50 * time.Millisecond
)

// errPaused makes a read drop the rows that it has fetched. It waits for its caller
// and for memory, and continues after rowReader.lastKey. So a waiting read holds
// only the messages that it has already encoded.
var errPaused = errors.New("read is paused")

// readScratch is the memory that the next call reuses.
type readScratch struct {
	buffer    client.Buffer
	evaluator filter.Evaluator
}

var readScratches = sync.Pool{New: func() any { return new(readScratch) }}

// readMemory is the memory of a rowReader.
type readMemory struct {
	*readScratch
	reservation admission.Reservation
	// requiredBytes is the size of reservation. While the read is paused, it is the size to wait for.
	requiredBytes int
	// fetchedBytes is the memory of the fetched rows other than the current one.
	fetchedBytes int
	// hasLargeRow keeps readScratch out of the pool.
	hasLargeRow bool
}

// estimateRowBytes returns the memory that it takes to filter and forward stored.
func estimateRowBytes(stored client.Row) int {
	byteCount := len(stored.Key) + len(stored.Cells)*cellOverheadBytes
	for index := range stored.Cells {
		byteCount += len(stored.Cells[index].Qualifier) + len(stored.Cells[index].Value)
	}
	return copyCount * byteCount
}

// admitDecodedRows returns a handle on table that calls reserveBytes before it decodes a
// large row, and refuses a row whose decoded cells alone would exceed budget.
func admitDecodedRows(table *client.Table, budget *admission.Budget, reserveBytes func(byteCount int) error) *client.Table {
	return extension.WithRowAdmission(table, func(cellCount, encodedBytes int) error {
		if maxCellCount := budget.CapacityBytes / (copyCount * cellOverheadBytes); int64(cellCount) > maxCellCount {
			return status.Errorf(codes.FailedPrecondition,
				"the read selects %d cells of one row, but the memory budget permits %d; select fewer columns or versions, or raise --memory-mib",
				cellCount, maxCellCount)
		}
		if lentBytes := budget.GetLentBytes(); int64(cellCount)*copyCount*cellOverheadBytes > budget.CapacityBytes-lentBytes {
			return status.Errorf(codes.Unavailable, "the read selects %d cells of one row, and needs some of the %d bytes that SQL queries hold", cellCount, lentBytes)
		}
		if err := budget.CheckSize("the selected part of a row", encodedBytes); err != nil {
			return err
		}
		return reserveBytes(copyCount * (encodedBytes + cellCount*cellOverheadBytes))
	})
}

// prepareMemory precedes each fetch of up to rowCount rows.
func (m *readMemory) prepareMemory(ctx context.Context, rowCount int64) error {
	m.fetchedBytes = 0
	if rowCount > maxUnpagedRowCount {
		m.fetchedBytes = pageBytes
	}
	if m.readScratch != nil {
		return m.reserveRow(0)
	}
	if m.fetchedBytes > 0 {
		m.requiredBytes = max(m.requiredBytes, m.fetchedBytes+admission.MaxSmallBytes)
	}
	if err := m.reservation.Acquire(ctx, m.requiredBytes, admissionTimeout); err != nil {
		return err
	}
	m.readScratch = readScratches.Get().(*readScratch)
	return nil
}

// reserveRow returns errPaused unless the memory for the current row is available.
func (m *readMemory) reserveRow(rowBytes int) error {
	m.hasLargeRow = m.hasLargeRow || rowBytes > admission.MaxSmallBytes
	if m.fetchedBytes+rowBytes <= m.requiredBytes {
		return nil
	}
	m.requiredBytes = m.fetchedBytes + rowBytes
	if !m.reservation.TryResize(m.requiredBytes) {
		return errPaused
	}
	return nil
}

// checkCallerReads returns errPaused if the next message would have to wait.
func (r *rowReader) checkCallerReads(ctx context.Context) error {
	if r.writer.queuedBytes.Load() <= sendQuotaBytes {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callerTimeout)
	defer cancel()
	if r.writer.waitForQueuedBytes(ctx, sendQuotaBytes) != nil {
		return errPaused
	}
	return nil
}

// waitForCaller keeps only the encoded rows until the caller has taken them.
func (r *rowReader) waitForCaller(ctx context.Context) error {
	r.releaseScratch()
	r.reservation.Resize(int(r.writer.queuedBytes.Load()) + cap(r.writer.chunks))
	if err := r.writer.flushChunks(); err != nil {
		return err
	}
	return r.writer.waitForQueuedBytes(ctx, 0)
}

func (m *readMemory) releaseScratch() {
	if m.readScratch != nil && !m.hasLargeRow {
		readScratches.Put(m.readScratch)
	}
	m.readScratch, m.hasLargeRow = nil, false
}

// getUnsentLimit bounds the replies that wait for their callers after their handlers have returned.
func getUnsentLimit(budget *admission.Budget) int64 { return budget.CapacityBytes / 3 }

// releaseMemory ends the call. gRPC keeps unread messages after that, so they must be charged to the connection.
func (r *rowReader) releaseMemory(ctx context.Context) {
	if r.writer.totalBytes > sendQuotaBytes {
		_ = r.waitForCaller(ctx) // It fails only if the stream has ended, which frees the messages.
	} else {
		pingconn.ChargeReply(ctx, int32(r.writer.queuedBytes.Load()))
	}
	r.releaseScratch()
	r.reservation.Release()
}
