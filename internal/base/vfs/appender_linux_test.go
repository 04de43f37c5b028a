package vfs_test

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kobalt-grid/regiondb/internal/base/vfs"
)

func TestAppenderWorksWithoutAIO(t *testing.T) {
	vfs.DisableAIO(t)
	checkAppends(t, vfs.OS{})
}

func TestDirectSyncNeedsAKnownFileSystemAndAKernelThatReadsFlags(t *testing.T) {
	discardFlags := func(uint32) unix.Errno { return 0 }
	rejectFlags := func(uint32) unix.Errno { return unix.EOPNOTSUPP }
	validateFlags := func(flags uint32) unix.Errno {
		if flags != unix.RWF_DSYNC {
			return unix.EOPNOTSUPP
		}
		return 0
	}
	for _, testCase := range []struct {
		name           string
		fileSystemType uint32
		writeBlock     func(flags uint32) unix.Errno
		isSupported    bool
	}{
		{"ext4", unix.EXT4_SUPER_MAGIC, validateFlags, true},
		{"XFS", unix.XFS_SUPER_MAGIC, validateFlags, true},
		{"Btrfs", unix.BTRFS_SUPER_MAGIC, validateFlags, true},
		{"FUSE", unix.FUSE_SUPER_MAGIC, validateFlags, false},
		{"overlay", unix.OVERLAYFS_SUPER_MAGIC, validateFlags, false},
		{"sandbox that reports 9p", unix.V9FS_MAGIC, discardFlags, false},
		{"sandbox that reports the host's ext4", unix.EXT4_SUPER_MAGIC, discardFlags, false},
		{"kernel without RWF_DSYNC", unix.EXT4_SUPER_MAGIC, rejectFlags, false},
	} {
		err := vfs.CheckDirectSync(testCase.fileSystemType, testCase.writeBlock)
		require.Equal(t, testCase.isSupported, err == nil, "%s: %v", testCase.name, err)
	}
}

// Since Linux 6.6, tmpfs accepts O_DIRECT and RWF_DSYNC.
func TestAppenderSyncsExplicitlyOnAnotherFileSystem(t *testing.T) {
	directory, err := os.MkdirTemp("/dev/shm", "appender")
	if err != nil {
		t.Skip(err)
	}
	defer os.RemoveAll(directory)
	appender := vfs.NewAppender(writeFile(t, vfs.OS{}, filepath.Join(directory, "journal"), nil), nil)
	defer appender.Close()
	require.False(t, vfs.IsDirect(appender))
	require.NoError(t, appender.AppendDurably([]byte("unaligned"), vfs.BlockBytes))
}

// The duplicate descriptor stands for the kernel's reference from an unfinished write.
func TestAppenderWaitsForTheWritesOfAFormerOne(t *testing.T) {
	path := filepath.Join(t.TempDir(), "journal")
	formerFile := writeFile(t, vfs.OS{}, path, nil)
	duplicate, err := unix.Dup(int(formerFile.(interface{ Fd() uintptr }).Fd()))
	require.NoError(t, err)
	require.NoError(t, vfs.NewAppender(formerFile, nil).Close())

	file, opened := writeFile(t, vfs.OS{}, path, nil), make(chan vfs.Appender, 1)
	go func() { opened <- vfs.NewAppender(file, nil) }()
	time.Sleep(200 * time.Millisecond)
	require.Empty(t, opened)
	require.NoError(t, unix.Close(duplicate))
	require.NoError(t, (<-opened).Close())
}

// The limit on the file size first shortens a write, and then fails its remainder.
func TestAppenderReportsAShortWrite(t *testing.T) {
	const limitBytes = 7 << 20
	appender := vfs.NewAppender(writeFile(t, vfs.OS{}, filepath.Join(t.TempDir(), "journal"), nil), nil)
	defer appender.Close()
	var previous syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &previous))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: limitBytes, Max: previous.Max}))
	err := appender.AppendDurably(make([]byte, limitBytes+1), limitBytes+vfs.BlockBytes)
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &previous))
	require.ErrorIs(t, err, syscall.EFBIG)
}

func TestResidentReadNeedsEveryByte(t *testing.T) {
	data := bytes.Repeat([]byte("0123456789"), 1000)
	path := filepath.Join(t.TempDir(), "file")
	file := writeFile(t, vfs.OS{}, path, data)
	defer file.Close()
	descriptor := file.(interface{ Fd() uintptr }).Fd()
	if err := unix.Cachestat(uint(descriptor), &unix.CachestatRange{}, &unix.Cachestat_t{}, 0); err != nil {
		t.Skipf("cachestat: %v", err)
	}
	buffer := make([]byte, 5000)
	if _, err := unix.Preadv2(int(descriptor), [][]byte{buffer}, 0, unix.RWF_NOWAIT); err != nil {
		t.Skipf("RWF_NOWAIT: %v", err)
	}
	reader := file.(vfs.ResidentReader)
	require.True(t, reader.ReadResident(buffer, 4003))
	require.Equal(t, data[4003:9003], buffer)
	require.False(t, reader.ReadResident(buffer, 5001))

	_, err := file.WriteAt(data, 64<<20)
	require.NoError(t, err)
	require.False(t, reader.ReadResident(buffer, 32<<20), "a hole has no cached pages")
}
