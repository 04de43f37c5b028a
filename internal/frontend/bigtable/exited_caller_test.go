package bigtable

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/openbug"
)

func TestWriteOfAnExitedCallerFailsNoEqualWrite(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, address := f.startAdapter("gateway", nil)
		exited, connection := f.dialFrom("caller", address)
		f.Fabric.SetLinkDelay("gateway", "caller", 100*time.Millisecond, 100*time.Millisecond)
		time.AfterFunc(50*time.Millisecond, func() { f.Fabric.Block("caller", "gateway") }) // It never answers the ping after the reply.
		require.NoError(t, exited.mutateRow(t.Context(), "k1", putText))
		connection.Close()
		f.deleteWrittenRow("k1")
		next, _ := f.dialFrom("client", address)
		err := next.mutateRow(t.Context(), "k1", putText)
		openbug.RequireCorrect(t, err == nil, "the equal write of another process failed: %v", err)
	})
}
