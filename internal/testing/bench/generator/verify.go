package generator

import (
	"context"
	"fmt"
	"iter"
	"sync"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/dataset"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/measure"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/oracle"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

// Verification is the result of the final scan.
type Verification struct {
	RowCount   int64
	Violations measure.Errors
}

// Accumulate adds the result of another part of the table.
func (v *Verification) Accumulate(other *Verification) {
	v.RowCount += other.RowCount
	v.Violations.Accumulate(other.Violations)
}

// VerifyRows scans the generator's share of meters and compares every row with what
// was acknowledged. The scans of all generators cover those keys exactly once.
func (g *Generator) VerifyRows(ctx context.Context, meters []dataset.MeterRange) (Verification, error) {
	var (
		mutex sync.Mutex
		total Verification
	)
	err := g.processBlocks(ctx, meters, func(ctx context.Context, client driver.Client, blocks iter.Seq[dataset.MeterRange]) error {
		var result Verification
		checker := g.oracle.NewChecker()
		for block := range blocks {
			if err := g.verifyBlock(ctx, client, checker, block, &result); err != nil {
				return fmt.Errorf("scan of meters %d to %d: %w", block.Start, block.End-1, err)
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		total.Accumulate(&result)
		return nil
	})
	return total, err
}

func (g *Generator) verifyBlock(ctx context.Context, client driver.Client, checker *oracle.Checker, block dataset.MeterRange, result *Verification) error {
	const name = "table scan"
	var scan driver.Scan
	if block.Start > 0 {
		scan.Start = dataset.AppendPrefix(nil, block.Start)
	}
	if block.End < g.dataset.Meters {
		scan.End = dataset.AppendPrefix(nil, block.End)
	}
	checker.BeginRead(g.getAllColumns())
	scanChecker := checker.BeginScan(oracle.Scan{
		First: dataset.Row{Meter: block.Start},
		Last:  dataset.Row{Meter: block.End - 1, Reading: dataset.Status},
	})
	ctx, cancel := context.WithTimeout(ctx, 4*workload.OperationTimeout)
	defer cancel()
	err := client.Scan(ctx, scan, func(key []byte, cells []driver.Cell) {
		result.RowCount++
		result.Violations.Add(name, scanChecker.CheckNext(key, cells))
	})
	if err != nil {
		return err
	}
	result.Violations.Add(name, scanChecker.CheckEnd())
	return nil
}
