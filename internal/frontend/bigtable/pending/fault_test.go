package pending

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

func TestFaultOfTheMappingRefusesWritesAndKeepsRecords(t *testing.T) {
	tracker, err := Open(t.TempDir())
	require.NoError(t, err)
	defer tracker.Close()
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	running, refused := Write{Digest: 7, Mutation: client.NewMutation(nil)}, Write{Digest: 8, Mutation: client.NewMutation(nil)}
	require.NoError(t, tracker.addWrite(&running))

	// A store beyond the end of the file raises SIGBUS, as one on a full btrfs does.
	require.NoError(t, tracker.file.file.Truncate(0))
	require.ErrorIs(t, tracker.addWrite(&refused), admission.ErrExhausted)
	running.record.storeID(row.NewRequestID(time.Now()))
	require.True(t, running.record.hasIssuedID())
	tracker.file.freeRecord(running.record)

	require.NoError(t, tracker.file.file.Truncate(int64(chunkBytes)))
	require.NoError(t, tracker.addWrite(&refused))
	require.Equal(t, 1, tracker.file.countRecords())
}
