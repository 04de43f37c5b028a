package server_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/server"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/openbug"
)

func TestSlowIngestionsDelayNoOtherIngestion(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	options := memcluster.Options{ConfigureServer: func(config *server.Config) { config.EngineBytes = 42 << 20 }}
	runCluster(t, options, func(t *testing.T, f *fixture) {
		var slowIngestions sync.WaitGroup
		for runIndex := range 2 {
			slowIngestions.Go(func() {
				assert.NoError(t, f.table.Ingest(t.Context(), client.SortedRun{Rows: func([]byte) iter.Seq2[*client.Mutation, error] {
					return func(yield func(*client.Mutation, error) bool) {
						for index := 0; index < 45 && yield(newPut(fmt.Sprintf("slow%d-%02d", runIndex, index), strings.Repeat("v", 100<<10)), nil); index++ {
							time.Sleep(time.Second)
						}
					}
				}}))
			})
		}
		time.Sleep(3 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		err := f.table.Ingest(ctx, newRun(newPut("small", "v")))
		slowIngestions.Wait()
		openbug.RequireCorrect(t, !errors.Is(err, context.DeadlineExceeded), "an ingestion of one row waited for 30 s: %v", err)
		require.NoError(t, err)
	})
}

// A new route makes the client cancel its first step and resend it on the same connection. Both attempts then arrive.
func TestResentFirstStepOfAnUploadDelaysNoIngestion(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	options := memcluster.Options{ConfigureServer: func(config *server.Config) { config.EngineBytes = 8 << 20 }}
	runCluster(t, options, func(t *testing.T, f *fixture) {
		require.NoError(t, f.table.Ingest(t.Context(), newRun(newPut("a", "v"))))
		config := f.GetClientConfig()
		config.Network = f.Fabric.GetHost("operator")
		operator, err := client.Open(config)
		require.NoError(t, err)
		defer operator.Close()
		owner, startTime := f.findOwner("a"), time.Now()
		f.Fabric.SetLinkDelay(memcluster.ClientHost, owner, 3*time.Second, 3*time.Second)
		var ingestion sync.WaitGroup
		ingestion.Go(func() { assert.NoError(t, f.table.Ingest(t.Context(), newRun(newPut("b", "v")))) })
		assert.NoError(t, operator.Table(tableName).SplitRegion(t.Context(), []byte("m")))
		// A failover of the other half makes the client's poll return the new routes.
		assert.NoError(t, operator.Table(tableName).MoveRegion(t.Context(), []byte("m"), ""))
		f.KillServer(f.findOwner("m"))
		time.Sleep(2 * time.Second)
		f.Fabric.SetLinkDelay(memcluster.ClientHost, owner, 0, 0)
		ingestion.Wait()
		elapsed := time.Since(startTime)
		openbug.RequireCorrect(t, elapsed < 30*time.Second, "an ingestion of one row took %v", elapsed)
	})
}
