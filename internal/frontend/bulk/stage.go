package bulk

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"runtime"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/bulk/spool"
)

const (
	maxWorkerCount = 16
	// The staged rows are checked and ingested in parts of these sizes.
	minPartBytes, maxPartBytes = 8 << 20, 1 << 30
)

func getWorkerCount() int { return min(runtime.GOMAXPROCS(0), maxWorkerCount) }

// stager parses and checks the inputs of an import into a spool. It writes
// nothing to the table.
type stager struct {
	options ImportOptions
	info    client.TableInfo

	startTime time.Time
	fileNames []string
	rows      spool.Spool
	wideRows  wideRowSorter
	result    ImportResult
	// parts are adjacent key ranges of about equal size.
	parts []client.Range
	// rowDigest identifies the rows, whatever files and lines they are in.
	rowDigest uint64
	// hasRepeatedCell is set if several lines give a value to one cell.
	hasRepeatedCell bool
	// maxRowMemoryBytes estimates what a rowAssembler needs for the widest row.
	maxRowMemoryBytes int
}

func (s *stager) stageSources(ctx context.Context, sources []Source) error {
	if err := s.options.validateChoices(); err != nil {
		return err
	}
	nameEncoding, err := findNameEncoding(s.options.ZipNameEncoding)
	if err != nil {
		return err
	}
	s.startTime = time.Now()
	for _, source := range sources {
		err := source.visitFiles(nameEncoding, &s.options, func(name string, format Format, columns []partitionColumn, content io.Reader) error {
			s.fileNames = append(s.fileNames, name)
			options := s.options
			options.Format, options.partitionColumns = cmp.Or(options.Format, format), columns
			options.ReportWarning = func(message string) { s.options.ReportWarning(name + ": " + message) }
			if err := s.stageFile(ctx, content, &options); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	if err := s.rows.FinishRuns(); err != nil {
		return err
	}
	if err := s.checkParts(ctx); err != nil {
		return err
	}
	return s.checkWideRows(ctx)
}

// checkParts divides the rows into parts, and returns the conflict with the lowest key. It leaves
// the rows above maxAssembledRowBytes to checkWideRows.
func (s *stager) checkParts(ctx context.Context) (err error) {
	roundCount := s.rows.GetSize()/(maxWorkerCount*maxPartBytes) + 1
	s.parts, err = s.rows.DivideKeys(int(min(s.rows.GetSize()/minPartBytes, roundCount*maxWorkerCount)))
	if err != nil {
		return err
	}
	return s.runChecks(len(s.parts), func(index int) partOutcome { return s.checkPart(ctx, s.parts[index]) })
}

// checkWideRows sorts the cells of s.wideRows, and returns the conflict with the lowest key.
func (s *stager) checkWideRows(ctx context.Context) error {
	if err := s.wideRows.sortRows(ctx, &s.rows); err != nil {
		return err
	}
	return s.runChecks(len(s.wideRows.keys), func(rowIndex int) partOutcome {
		checker := s.newDuplicateChecker()
		err := checker.checkWideRow(ctx, &s.wideRows, rowIndex)
		return partOutcome{hasRepeatedCell: checker.hasRepeatedCell, retention: checker.retention, err: err}
	})
}

// runChecks adds the outcomes of checkCount concurrent checks to s, and returns the error with the lowest index.
func (s *stager) runChecks(checkCount int, runCheck func(index int) partOutcome) error {
	outcomes := make([]partOutcome, checkCount)
	var group errgroup.Group
	group.SetLimit(getWorkerCount())
	for index := range outcomes {
		group.Go(func() error {
			outcomes[index] = runCheck(index)
			return nil
		})
	}
	err := group.Wait()
	for _, outcome := range outcomes {
		s.result.RowCount, err = s.result.RowCount+outcome.keyCount, cmp.Or(err, outcome.err)
		s.rowDigest, s.hasRepeatedCell = s.rowDigest+outcome.rowDigest, s.hasRepeatedCell || outcome.hasRepeatedCell
		s.result.ExpiredCellCount += outcome.retention.expiredCount
		s.result.DroppedVersionCount += outcome.retention.droppedCount
		s.maxRowMemoryBytes = max(s.maxRowMemoryBytes, outcome.maxRowMemoryBytes)
		s.wideRows.keys = append(s.wideRows.keys, outcome.wideKeys...)
	}
	return err
}

type partOutcome struct {
	keyCount          int64
	rowDigest         uint64
	hasRepeatedCell   bool
	maxRowMemoryBytes int
	retention         retentionChecker
	wideKeys          [][]byte
	err               error
}

func (s *stager) newDuplicateChecker() *duplicateChecker {
	retention := retentionChecker{families: s.info.Families, now: s.startTime, options: &s.options}
	return &duplicateChecker{allowsConflicts: s.options.OnDuplicate == OnDuplicateLast, fileNames: s.fileNames, retention: retention}
}

func (s *stager) checkPart(ctx context.Context, keys client.Range) partOutcome {
	checker := s.newDuplicateChecker()
	var rowDigest, recordIndex uint64
	var rowMemoryBytes, maxRowMemoryBytes int
	err := s.rows.VisitRange(keys, func(record []byte, from spool.Origin) error {
		previousKeyCount := checker.keyCount
		err := checker.checkRecord(record, from)
		if checker.keyCount != previousKeyCount {
			rowMemoryBytes, recordIndex = 0, 0
		}
		rowDigest += xxh3.HashSeed(record, recordIndex) // A sum does not depend on the parts.
		if checker.allowsConflicts {                    // Only then does the order of a key's records matter.
			recordIndex++
		}
		rowMemoryBytes += estimateAssembledBytes(record)
		maxRowMemoryBytes = max(maxRowMemoryBytes, rowMemoryBytes)
		if rowMemoryBytes > maxAssembledRowBytes {
			checker.deferRow()
		}
		return cmp.Or(ctx.Err(), err)
	})
	return partOutcome{checker.keyCount, rowDigest, checker.hasRepeatedCell, maxRowMemoryBytes, checker.retention, checker.deferredKeys, err}
}
