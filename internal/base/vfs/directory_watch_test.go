package vfs_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/vfs"
)

func TestWatchedDirectoryChangesOnlyWithItsInode(t *testing.T) {
	path := filepath.Join(t.TempDir(), "data")
	require.NoError(t, os.Mkdir(path, 0o700))
	hasChanged := vfs.WatchDirectory(path)
	require.NoError(t, os.WriteFile(filepath.Join(path, "file"), nil, 0o600))
	require.False(t, hasChanged())
	require.NoError(t, os.Rename(path, path+".former"))
	require.False(t, hasChanged())
	require.NoError(t, os.Mkdir(path, 0o700))
	require.True(t, hasChanged())
}
