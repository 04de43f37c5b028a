package postgres

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/internal/frontend/localcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/localclustertest"
)

func TestMain(m *testing.M) { localclustertest.RunTests(m) }

// BenchmarkPreparedRead reports the CPU time of a gateway's process for one row by its key. The target is 80 µs.
func BenchmarkPreparedRead(b *testing.B) {
	cluster := localclustertest.StartCluster(b, localcluster.Options{ServerCount: 3, CoordinatorCount: 1, Gateway: true})
	native, err := cluster.OpenClient()
	require.NoError(b, err)
	defer native.Close()
	createReadings(b, native)
	getCPUSeconds := func() float64 {
		usage, err := cluster.GetUsage(localcluster.GatewayName)
		require.NoError(b, err)
		return usage.CPUSeconds
	}
	for _, callerCount := range []int{1, 16} {
		b.Run(fmt.Sprint("callers=", callerCount), func(b *testing.B) {
			var readCount atomic.Int64
			var callers errgroup.Group
			startSeconds := getCPUSeconds()
			for range callerCount {
				connection, err := pgconn.Connect(b.Context(), "postgres://analyst@"+cluster.GetPostgresAddress()+"/meters")
				require.NoError(b, err)
				defer connection.Close(b.Context())
				_, err = connection.Prepare(b.Context(), "read", "SELECT * FROM readings WHERE meter_id = $1 AND time = $2", nil)
				require.NoError(b, err)
				callers.Go(func() error {
					for readCount.Add(1) <= int64(b.N) {
						meter := fmt.Sprint(rand.IntN(100))
						result := connection.ExecPrepared(b.Context(), "read", [][]byte{[]byte(meter), []byte("2027-01-15 08:00:00+00")}, nil, nil).Read()
						if result.Err != nil || len(result.Rows) != 1 || string(result.Rows[0][2]) != meter+".250" {
							return fmt.Errorf("meter %s: got %+v", meter, result)
						}
					}
					return nil
				})
			}
			require.NoError(b, callers.Wait())
			b.ReportMetric(1e6*(getCPUSeconds()-startSeconds)/float64(b.N), "gateway-µs/op")
		})
	}
}
