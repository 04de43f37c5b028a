package region

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestJobsWriteOversizedCellsOneAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cellBytes = 16 << 20
		engine := NewEngine(Config{MemoryBytes: 128 << 20})
		defer engine.Close()
		first, second := jobMemory{engine: engine}, jobMemory{engine: engine}
		require.NoError(t, first.reserveCells(t.Context(), cellBytes))
		require.EqualValues(t, largeCellsCopyCount*cellBytes, engine.GetCounters().Cache.ReservedBytes)

		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		require.NoError(t, second.reserveCells(ctx, largeCellsBytes))
		require.ErrorIs(t, second.reserveCells(ctx, cellBytes), context.DeadlineExceeded)
		first.releaseCells()
		require.NoError(t, second.reserveCells(t.Context(), cellBytes))
		second.releaseCells()
		require.Zero(t, engine.GetCounters().Cache.ReservedBytes)
	})
}
