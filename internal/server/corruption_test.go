package server_test

import (
	"path"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
)

// corruptCopies overwrites every copy of every file, at its start or entirely.
func (f *fixture) corruptCopies(disks map[string]*memfs.FS, isEntire bool) (copyCount int) {
	directory := path.Join(memcluster.DataDirectory, "files")
	for _, disk := range disks {
		names, err := disk.ListDirectory(directory)
		require.NoError(f.t, err)
		for _, name := range names {
			if !strings.HasSuffix(name, ".v1") {
				continue
			}
			file, err := disk.OpenFile(path.Join(directory, name))
			require.NoError(f.t, err)
			byteCount := int64(8)
			if isEntire {
				byteCount, err = file.GetSize()
				require.NoError(f.t, err)
			}
			_, err = file.WriteAt([]byte(strings.Repeat("?", int(byteCount))), 0)
			require.NoError(f.t, err)
			require.NoError(f.t, file.Sync())
			require.NoError(f.t, file.Close())
			copyCount++
		}
	}
	return copyCount
}

func TestThreeCorruptCopiesFailAtOnce(t *testing.T) {
	for name, testCase := range map[string]struct{ isEntire, shouldReopen bool }{
		"one block": {}, "whole file": {isEntire: true}, "one block, reopened": {shouldReopen: true}, "whole file, reopened": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
				ctx, key := t.Context(), []byte("row000")
				f.putRows(10, "value")
				require.NoError(t, f.table.Flush(ctx))
				time.Sleep(3 * time.Minute)
				require.Equal(t, 3, f.corruptCopies(f.Disks, testCase.isEntire))
				if testCase.shouldReopen {
					owner := f.findOwner("row000")
					require.NoError(t, f.StopServer(owner))
					f.StartServer(owner)
				}
				startTime := time.Now()
				_, err := f.table.Get(ctx, key, nil)
				require.ErrorIs(t, err, client.ErrCorrupt)
				_, err = f.table.MultiGet(ctx, [][]byte{key}, nil)
				require.ErrorIs(t, err, client.ErrCorrupt)
				var scanErrs []error
				for _, err := range f.table.Scan(ctx, client.Range{}, client.ScanOptions{}) {
					scanErrs = append(scanErrs, err)
				}
				require.Len(t, scanErrs, 1)
				require.ErrorIs(t, scanErrs[0], client.ErrCorrupt)
				_, err = f.table.Mutate(ctx, client.NewMutation(key).Append(family, qualifier, []byte("!")))
				require.ErrorIs(t, err, client.ErrCorrupt)
				require.NotErrorIs(t, err, client.ErrOutcomeUnknown)
				require.Less(t, time.Since(startTime), 5*time.Second)
			})
		})
	}
}
