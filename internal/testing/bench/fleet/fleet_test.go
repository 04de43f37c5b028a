package fleet

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/generator"
)

// acceptFleet has one generator join for each identity. The channel receives
// the result of each Join.
func acceptFleet(t *testing.T, count int, identities ...Identity) (*Fleet, <-chan error, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	results := make(chan error, len(identities))
	for _, identity := range identities {
		go func() { results <- Join(t.Context(), transport.TCP{}, listener.Addr().String(), identity, nil) }()
	}
	f, err := Accept(t.Context(), listener, count)
	return f, results, err
}

func TestGeneratorsExitCleanlyOnlyAfterFinish(t *testing.T) {
	for _, isFinished := range []bool{true, false} {
		f, results, err := acceptFleet(t, 2, Identity{1, 2}, Identity{0, 2})
		require.NoError(t, err)
		require.ErrorContains(t, f.LoadStep(t.Context(), generator.LoadStep{}), errNotConfigured.Error())
		if isFinished {
			require.NoError(t, f.FinishBenchmark(t.Context()))
		}
		f.Close()
		for range 2 {
			require.Equal(t, isFinished, <-results == nil)
		}
	}
}

func TestLeaderRefusesInconsistentIdentities(t *testing.T) {
	_, _, err := acceptFleet(t, 2, Identity{0, 2}, Identity{0, 2})
	require.ErrorContains(t, err, "index=0, expected an unused index")
	_, _, err = acceptFleet(t, 2, Identity{0, 3})
	require.ErrorContains(t, err, "count=3, expected 2")
}
