package vfs_test

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/vfs"
)

func TestAppenderWorksWithoutAIO(t *testing.T) {
	vfs.DisableAIO(t)
	checkAppends(t, vfs.OS{})
}

// The limit on the file size first shortens a write, and then fails its remainder.
func TestAppenderReportsAShortWrite(t *testing.T) {
	const limitBytes = 7 << 20
	appender := vfs.NewAppender(writeFile(t, vfs.OS{}, filepath.Join(t.TempDir(), "journal"), nil))
	defer appender.Close()
	var previous syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &previous))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: limitBytes, Max: previous.Max}))
	err := appender.AppendDurably(make([]byte, limitBytes+1), limitBytes+vfs.BlockBytes)
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &previous))
	require.ErrorIs(t, err, syscall.EFBIG)
}
