package bulk

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/bulk/spool"
	"github.com/kobalt-grid/regiondb/internal/testing/openbug"
)

func TestOneVeryWideRowFitsTheBudgetOfTheAssemblers(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	const cellCount = 2_500_000
	var memory runtime.MemStats
	assembler := rowAssembler{visit: func(client.Row) error {
		runtime.GC()
		runtime.ReadMemStats(&memory)
		return nil
	}}
	for index := range int64(cellCount) {
		cell := client.Cell{Family: []byte("m"), Qualifier: []byte("kwh"), Timestamp: cellCount - index, Value: []byte("1.5")}
		require.NoError(t, assembler.addRecord(spool.AppendRecord(nil, []byte("key"), []client.Cell{cell})))
	}
	require.NoError(t, assembler.yieldRow())
	runtime.KeepAlive(assembler)
	openbug.RequireCorrect(t, memory.HeapAlloc <= assemblerBudgetBytes, "a row of %d cells takes %d bytes, expected at most %d", cellCount, memory.HeapAlloc, assemblerBudgetBytes)
}
