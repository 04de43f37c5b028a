package vfs_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/vfs"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
)

func TestAppenderPreservesEarlierBytes(t *testing.T) {
	t.Run("os", func(t *testing.T) { checkAppends(t, vfs.OS{}) })
	t.Run("memory", func(t *testing.T) { checkAppends(t, memfs.New()) })
}

// checkAppends overwrites and extends a file, with cached and uncached reads in between.
func checkAppends(t *testing.T, disk vfs.FS) {
	directory := t.TempDir()
	require.NoError(t, disk.CreateDirectory(directory))
	path := filepath.Join(directory, "journal")
	appender := vfs.NewAppender(writeFile(t, disk, path, bytes.Repeat([]byte{0xff}, 1<<20)), []byte("probe"))
	source := rand.NewChaCha8([32]byte{})
	var expected []byte
	for index, sizeBytes := range []int{1, 4094, 1, 4096, 300, 5000, 7, 7, 7, 200 << 10, 9<<20 + 1, 300, 4 << 20, 1} {
		data := make([]byte, sizeBytes)
		_, _ = source.Read(data)
		expected = append(expected, data...)
		paddedEnd := (len(expected)+vfs.BlockBytes-1)/vfs.BlockBytes*vfs.BlockBytes + index%2*8*vfs.BlockBytes
		require.NoError(t, appender.AppendDurably(data, int64(paddedEnd)))
		if index%3 == 0 {
			stored := readFile(t, disk, path)
			require.True(t, bytes.HasPrefix(stored, expected), "append %d", index)
			require.Empty(t, bytes.Trim(stored[len(expected):paddedEnd], "\x00"), "append %d", index)
		}
	}
	require.NoError(t, appender.Close())

	reader, err := disk.OpenUncachedFile(path)
	if errors.Is(err, syscall.EINVAL) { // The file system lacks O_DIRECT.
		reader, err = disk.OpenFile(path)
	}
	require.NoError(t, err)
	defer reader.Close()
	stored := make([]byte, len(expected))
	_, err = reader.ReadAt(stored, 0)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, stored))
}
