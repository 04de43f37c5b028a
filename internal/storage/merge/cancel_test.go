package merge_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

func TestReadOfAWideRowEndsWithItsCaller(t *testing.T) {
	const columnCount = 20_000
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	files := newStore(t, &pb.Family{Name: "all"})
	operations := make([]row.Operation, columnCount)
	for index := range operations {
		operations[index] = newSetCell("all", fmt.Sprintf("%06d", index), 1, "sixteen bytes ok")
	}
	files.mutateRow("wide", operations...)
	files.flushMemtable()
	query, memory := files.newQuery(&row.Selection{}), admission.NewAllowance(1<<30) // No charge grows it, which would notice ctx too.
	query.Memory = &memory
	err := memory.Run(ctx, time.Second, func() error { return files.reader.Get(query, []byte("wide"), new(row.PageBuilder)) })
	require.ErrorIs(t, err, context.Canceled)
}
