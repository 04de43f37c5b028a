package server_test

import (
	"context"
	"fmt"
	"iter"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func (f *fixture) ingestFiles(fileCount int) {
	for range fileCount {
		require.NoError(f.t, f.table.Ingest(f.t.Context(), newRun(newPut("row101", "other"))))
	}
}

func TestFilesBeforeItsCommitDoNotAffectResolveUpload(t *testing.T) {
	for _, history := range []string{"slow upload", "repeated upload", "clock repair"} {
		for _, shouldCommit := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/commit=%v", history, shouldCommit), func(t *testing.T) {
				runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
					delayUpload := sync.OnceFunc(func() {
						if history != "clock repair" {
							f.ingestFiles(16)
						}
						if history == "repeated upload" {
							require.NoError(t, regionChanges["move"](f))
						}
					})
					if history == "clock repair" {
						f.stepClocks(14*time.Minute, coordinatorNames...)
						f.ingestFiles(16)
						f.stepClocks(0, coordinatorNames...)
						require.NoError(t, f.table.RepairClocks(t.Context()))
					}
					var pending client.Upload
					err := f.table.Ingest(t.Context(), client.SortedRun{
						Rows: func([]byte) iter.Seq2[*client.Mutation, error] {
							return func(yield func(*client.Mutation, error) bool) {
								if yield(newPut("row100", "ingested"), nil) {
									delayUpload()
								}
							}
						},
						BeforeCommit: func(upload client.Upload) error {
							if pending = upload; !shouldCommit {
								return context.Canceled
							}
							return nil
						},
					})
					require.Equal(t, shouldCommit, err == nil, err)
					f.ingestFiles(15)
					isCommitted, err := f.table.ResolveUpload(t.Context(), pending)
					require.NoError(t, err)
					require.Equal(t, shouldCommit, isCommitted)
					f.ingestFiles(1)
					_, err = f.table.ResolveUpload(t.Context(), pending)
					require.ErrorIs(t, err, client.ErrOutcomeUnknown)
				})
			})
		}
	}
}
