package integration

import (
	"testing"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/testing/openbug"
)

func TestScansOfThousandsOfClientsStayWithinTheMemoryLimit(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	const memoryMiB, limitMiB, clientCount, rowCount, batchRowCount = 128, 160, 4800, 40_000, 500
	f := newCostlyFixture(t, memoryMiB)
	f.runCalls(rowCount/batchRowCount, 2, func(batchIndex int) error {
		mutations := make([]*client.Mutation, batchRowCount)
		for index := range mutations {
			mutations[index] = client.NewMutation(formatCostlyKey("scan", batchIndex*batchRowCount+index)).Set(family, "q", f.randomBytes[index<<10:][:1<<10])
		}
		_, err := f.costlyTable.MutateBatch(f.ctx, mutations)
		return err
	})
	f.flushTable()
	tables := make([]*client.Table, clientCount)
	for index := range tables {
		tables[index] = f.openClient().Table(costlyTableName)
	}
	f.runCalls(2*clientCount, clientCount, func(index int) (err error) {
		keys := client.Range{Start: formatCostlyKey("scan", index*batchRowCount%rowCount)}
		for _, err = range tables[index%clientCount].Scan(f.ctx, keys, client.ScanOptions{Limit: 300}) {
			if err != nil {
				break
			}
		}
		return err
	})
	peakMiB := f.getPeakBytes() >> 20
	openbug.RequireCorrect(t, peakMiB <= limitMiB, "a server with a budget of %d MiB took %d MiB, expected at most %d", memoryMiB, peakMiB, limitMiB)
}
