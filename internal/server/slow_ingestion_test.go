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
