package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
)

// An upload waits for its turn only while its error matches ErrOverloaded.
func TestTimeoutDuringASlowRefusalMatchesErrOverloaded(t *testing.T) {
	const refusalDelay = 4 * time.Second
	runWithCluster(t, nil, func(t *testing.T, cluster *fakeCluster, table *Table) {
		cluster.intercept = func(uint64, rpc.Method, func() ([]byte, error)) ([]byte, error) {
			time.Sleep(refusalDelay)
			return nil, rpc.Errorf(rpc.CodeOverloaded, "the queue is full")
		}
		_, err := table.Get(t.Context(), []byte("key"), nil)
		require.ErrorIs(t, err, ErrOverloaded)
		time.Sleep(refusalDelay)
	})
}
