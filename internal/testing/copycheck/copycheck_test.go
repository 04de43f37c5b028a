package copycheck_test

import (
	"path"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/vfs"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/server"
	"github.com/kobalt-grid/regiondb/internal/testing/copycheck"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/memkv"
)

// copyMetastoreWithMergedRacks returns a copy of source in which server-3 is in rack "a",
// and a further server is in rack "c".
func copyMetastoreWithMergedRacks(t *testing.T, source metastore.KV) metastore.KV {
	entries, _, err := metastore.ListEntries(t.Context(), source, "")
	require.NoError(t, err)
	target := memkv.New()
	for _, entry := range append(entries, metastore.NewPut(metastore.FormatKey("server/", 1<<40), &pb.Server{Name: "added", Rack: "c"})) {
		var record pb.Server
		if path.Dir(entry.Key) == "server" && metastore.DecodeValue(entry, &record) == nil && record.Name == "server-3" {
			record.Rack = "a"
			entry = metastore.NewPut(entry.Key, &record)
		}
		_, err := target.Txn(t.Context(), &metastore.Txn{Puts: []*metastore.Entry{{Key: entry.Key, Value: entry.Value}}})
		require.NoError(t, err)
	}
	return target
}

func TestCheckFindsWhatTheStatusOmits(t *testing.T) {
	testCases := []struct {
		name, emptiedDirectory, expectedText string
		isDropped, mergesRacks               bool
	}{
		{name: "all copies"},
		{name: "file of a table", emptiedDirectory: "files", expectedText: "of region"},
		{name: "file of a dropped table", emptiedDirectory: "files", isDropped: true, expectedText: "of snapshot"},
		{name: "log segment", emptiedDirectory: "log", expectedText: "the segment of log"},
		{name: "two copies in one rack", mergesRacks: true, expectedText: `"server-3 in a"`},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := memcluster.Start(t, memcluster.Options{
					ServerCount: 3, Racks: []string{"a", "b", "c"}, ConfigureServer: func(config *server.Config) { config.LogSegmentBytes = 1 << 10 },
				})
				administrator := cluster.OpenClient()
				require.NoError(t, administrator.CreateTable(t.Context(), client.TableSpec{Name: "t", Families: []client.Family{{Name: "f"}}}))
				table := administrator.Table("t")
				for index := range 4 {
					_, err := table.Mutate(t.Context(), client.NewMutation([]byte("row")).Set("f", "q", make([]byte, 2<<10)))
					require.NoError(t, err)
					if index == 0 {
						require.NoError(t, table.Flush(t.Context()))
					}
				}
				if testCase.isDropped {
					require.NoError(t, table.Drop(t.Context()))
				}
				time.Sleep(time.Second)

				disk := cluster.Disks["server-3"].Clone()
				if testCase.emptiedDirectory != "" {
					directory := path.Join(memcluster.DataDirectory, testCase.emptiedDirectory)
					names, err := disk.ListDirectory(directory)
					require.NoError(t, err)
					for _, name := range names {
						require.NoError(t, disk.RemoveFile(path.Join(directory, name)))
					}
				}
				checker := copycheck.Checker{Metastore: cluster.Metastore, GetStatus: administrator.GetStatus}
				checker.OpenDisk = func(name string) (vfs.FS, string) {
					if name == "server-3" || name == "added" {
						return disk, memcluster.DataDirectory
					}
					return cluster.Disks[name], memcluster.DataDirectory
				}
				if testCase.mergesRacks {
					checker.Metastore = copyMetastoreWithMergedRacks(t, cluster.Metastore)
				}
				err := checker.CheckRepaired(t.Context())
				if testCase.expectedText == "" {
					require.NoError(t, err)
					return
				}
				require.ErrorIs(t, err, copycheck.ErrMissingCopies)
				require.ErrorContains(t, err, testCase.expectedText)
			})
		})
	}
}
