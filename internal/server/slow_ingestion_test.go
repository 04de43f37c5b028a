package server_test

import (
	"context"
	"fmt"
	"iter"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/server"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestSlowIngestionsDelayNoOtherIngestion(t *testing.T) {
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
		require.NoError(t, err)
	})
}

// A new route makes the client cancel its first step and resend it on the same connection. Both attempts then arrive.
func TestResentFirstStepOfAnUploadDelaysNoIngestion(t *testing.T) {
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
		require.Less(t, time.Since(startTime), 15*time.Second)
	})
}

func TestLateRowsOfAnUploadWaitForItsBuffers(t *testing.T) {
	options := memcluster.Options{ConfigureServer: func(config *server.Config) { config.EngineBytes = 8 << 20 }}
	runCluster(t, options, func(t *testing.T, f *fixture) {
		lateCommit, otherCommit := f.beginUpload(encodeReplacements("row100")), f.beginUpload(nil)
		_, err := f.sendIngestStep(clientrpc.IngestRequest{Step: clientrpc.IngestRows, UploadID: otherCommit.UploadID, Index: 1, Rows: encodeReplacements("row101")})
		require.NoError(t, err)
		var isCommitted atomic.Bool
		var commit sync.WaitGroup
		commit.Go(func() {
			reply, err := f.sendIngestStep(lateCommit)
			isCommitted.Store(err == nil && reply.State == clientrpc.UploadCommitted)
		})
		time.Sleep(3 * time.Second)
		require.False(t, isCommitted.Load(), "the engine has memory for one upload")
		otherCommit.Index++
		f.requireUploadState(otherCommit, clientrpc.UploadCommitted)
		commit.Wait()
		require.True(t, isCommitted.Load())
	})
}
