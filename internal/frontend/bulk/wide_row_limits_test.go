package bulk

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestWideRowsReduceIngestWorkerCount(t *testing.T) {
	getWorkerCountFor := func(keyTemplate string) int {
		var input strings.Builder
		input.WriteString("meter,time,x,y\n")
		for index := range 100_000 {
			fmt.Fprintf(&input, "1,%d,1,2\n", 1_700_000_000+index)
		}
		staged := stager{options: ImportOptions{KeyTemplate: keyTemplate, TimestampColumn: "time"}, info: client.TableInfo{Families: []client.Family{{Name: "m"}}}}
		defer staged.rows.ReleaseFile()
		require.NoError(t, staged.stageSources(t.Context(), []Source{newSource("input", strings.NewReader(input.String()))}))
		return staged.getIngestWorkerCount()
	}
	require.Equal(t, maxWorkerCount, getWorkerCountFor("{meter}#{time}"))
	require.LessOrEqual(t, getWorkerCountFor("{meter}"), 3)
}

func TestWideRowWithCommonPrefixTakesFewReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cellCount, valueBytes, delay = 6, 10 << 20, 10 * time.Millisecond
		cluster := memcluster.Start(t, memcluster.Options{ServerCount: 3})
		f := fixture{T: t, client: cluster.OpenClient()}
		table, prefix := f.createTable("wide"), strings.Repeat("p", 20)
		for index := range cellCount {
			f.setCell(table, "a", "m", fmt.Sprint(prefix, index), 1, strings.Repeat("v", valueBytes))
		}
		cluster.Fabric.SetDelay(delay, delay)
		visitedCount, startTime := 0, time.Now()
		scanner := tableScanner{table: table, visitRow: func(part client.Row) error {
			visitedCount += len(part.Cells)
			return nil
		}}
		require.NoError(t, scanner.readWideRow(t.Context(), []byte("a")))
		require.Equal(t, cellCount, visitedCount)
		require.Less(t, time.Since(startTime), time.Duration(8*len(prefix))*2*delay, "expected fewer round trips than the prefix has bits")
	})
}
