package bigtable

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/openbug"
)

// A Python program is blocked for 11 minutes before it reads a reply, and its operation timeout is longer.
func TestResendAfterItsRecordHasExpiredUndoesNoLaterWrite(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, address := f.startAdapter("gateway", nil)
		caller := f.dialAdapter(address, asPythonClient)
		sendBatch := func() {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			require.NoError(t, getError(caller.mutateRows(ctx, formatEntry("k1", putText))))
		}
		sendBatch()
		f.deleteWrittenRow("k1")
		time.Sleep(11 * time.Minute)
		sendBatch()
		values := f.readValues(t, "")
		openbug.RequireCorrect(t, len(values) == 0, "the resend has restored a deleted row: %v", values)
	})
}
