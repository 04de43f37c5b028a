package server_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"path"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

// listFilesWith returns the sorted files and journal files in which value is stored.
func (f *fixture) listFilesWith(value string) (paths []string) {
	for serverName, disk := range f.Disks {
		for _, directory := range []string{"files", "log"} {
			directory = path.Join(memcluster.DataDirectory, directory)
			names, err := disk.ListDirectory(directory)
			require.NoError(f.t, err)
			for _, name := range names {
				if file, err := disk.OpenFile(path.Join(directory, name)); err == nil {
					content, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
					require.NoError(f.t, errors.Join(err, file.Close()))
					if bytes.Contains(content, []byte(value)) {
						paths = append(paths, path.Join(serverName, directory, name))
					}
				}
			}
		}
	}
	return paths
}

func TestPurgeRemovesADeletedValueFromEveryDisk(t *testing.T) {
	flushTable := func(f *fixture) { require.NoError(f.t, f.table.Flush(f.t.Context())) }
	for name, afterWrite := range map[string]func(*fixture){
		"unflushed": func(*fixture) {},
		"flushed":   flushTable,
		"split":     func(f *fixture) { require.NoError(f.t, f.table.SplitRegion(f.t.Context(), []byte("row005"))) },
		"moved":     func(f *fixture) { require.NoError(f.t, f.table.MoveRegion(f.t.Context(), []byte("name"), "")) },
		"restarted": func(f *fixture) {
			owner := f.findOwner("name")
			f.KillServer(owner)
			f.StartServer(owner)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
				require.NoError(t, f.client.SetSettings(t.Context(), client.Settings{BalancerPaused: true, CompactionPaused: true}))
				value := newRandomValue(5000)
				f.putRows(10, "value")
				f.mutateRow(newPut("name", value))
				afterWrite(f)
				f.mutateRow(client.NewMutation([]byte("name")).DeleteRow())
				value = value[2000:2100]
				require.GreaterOrEqual(t, len(f.listFilesWith(value)), 3)

				ctx, cancel := context.WithCancel(t.Context())
				var writer sync.WaitGroup
				writer.Go(func() {
					for clock.Sleep(ctx, 5*time.Millisecond) {
						_, err := f.table.Mutate(t.Context(), newPut("row009", "value"))
						assert.NoError(t, err)
					}
				})
				err := f.table.PurgeDeleted(t.Context(), client.Range{Start: []byte("name"), End: []byte("namf")})
				remainingPaths := f.listFilesWith(value)
				cancel()
				writer.Wait()
				require.NoError(t, err)
				require.Empty(t, remainingPaths)
				require.Len(t, f.scanTable(), 10)
			})
		})
	}
}

func TestPurgeNamesAServerThatIsDown(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		f.putRows(10, "value")
		owner := f.findOwner("row")
		f.KillServer(owner)
		err := f.table.PurgeDeleted(t.Context(), client.Range{})
		require.ErrorIs(t, err, client.ErrConflict)
		require.ErrorContains(t, err, "down ("+owner+")")
	})
}

func TestPurgeReportsTheFirstStoredChange(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		retention, value := time.Minute, newRandomValue(5000)
		require.NoError(t, f.table.Alter(t.Context(), client.TableChange{ChangeRetention: &retention}))
		f.mutateRow(newPut("name", value))
		f.mutateRow(client.NewMutation([]byte("name")).DeleteRow())
		deletionTime := time.Now()
		purgeTable := func() (firstChangeTime time.Time) {
			snapshots, err := f.client.ListSnapshots(t.Context())
			require.NoError(t, err)
			for _, snapshot := range snapshots {
				require.NoError(t, f.client.DropSnapshot(t.Context(), snapshot.Name))
			}
			info, err := f.table.Describe(t.Context())
			require.NoError(t, err)
			purge := &pb.AdminRequest_PurgeDeleted{PurgeDeleted: &pb.PurgeDeleted{}}
			response, err := extension.CallAdmin(f.client, t.Context(), &pb.AdminRequest{Table: info.Name, Operation: purge})
			require.NoError(t, err)
			return time.UnixMicro(response.FirstChangeTime)
		}
		for _, delay := range []time.Duration{0, retention + time.Second} {
			time.Sleep(delay)
			require.WithinRange(t, purgeTable(), deletionTime.Add(-time.Second), deletionTime)
			require.NotEmpty(t, f.listFilesWith(value[2000:2100]))
		}
		time.Sleep(retention)
		require.WithinRange(t, purgeTable(), deletionTime.Add(retention), time.Now())
		require.Empty(t, f.listFilesWith(value[2000:2100]))
	})
}
