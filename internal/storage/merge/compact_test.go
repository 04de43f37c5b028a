package merge_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

// After its seek past the tombstone, the group takes the common prefix from a block. In one
// case, the first key with another prefix is decoded into that block's buffer.
func TestCompactionOrdersLongKeysWhileBuffersAreReused(t *testing.T) {
	for prefixedCount := 1; prefixedCount < 20; prefixedCount++ {
		files := newStore(t, &pb.Family{Name: "f"})
		files.blockBytes = 1
		for parity := range 2 {
			for index := range 2 * prefixedCount {
				key := fmt.Sprintf("%d#%020d", index/prefixedCount, index%prefixedCount*2+1-parity)
				files.mutateRow(key, row.Operation{Kind: row.SetCell, Family: []byte("f"), Value: []byte(key)})
			}
			files.flushMemtable()
		}
		files.sources = []merge.Source{merge.NewGroup(files.sources, files.retention)}
		files.deleteRange(row.Range{End: fmt.Appendf(nil, "0#%020d", 2)})
		files.flushMemtable()
		expectedRows := files.scanRows(row.Range{}, false, merge.Limits{}, nil)
		require.Len(t, expectedRows, 4*prefixedCount-2)
		files.compactFiles(0, 2)
		require.Equal(t, expectedRows, files.scanRows(row.Range{}, false, merge.Limits{}, nil))
	}
}
