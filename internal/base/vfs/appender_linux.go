package vfs

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	// maxDirectWriteBytes is the length of the largest single write.
	maxDirectWriteBytes = 4 << 20
	// undefinedWriteFlag is a bit of the RWF_ flags that Linux does not define.
	undefinedWriteFlag = 1 << 30
)

// directAppender writes whole blocks with O_DIRECT and RWF_DSYNC. Like the page cache,
// it rewrites the last partial block with the same leading bytes.
type directAppender struct {
	file   osFile
	thread *writeThread
	// buffer starts with the tailBytes that the file holds from blockOffset on.
	buffer      []byte
	blockOffset int64
	tailBytes   int
}

func newDirectAppender(file File, probeData []byte) (Appender, error) {
	opened, isOSFile := file.(osFile)
	if !isOSFile {
		return nil, errors.ErrUnsupported
	}
	// A killed process's asynchronous write can outlast its directory lock. The write
	// holds this lock until it completes, and so cannot overwrite a successor's data.
	if err := unix.Flock(int(opened.Fd()), unix.LOCK_EX); err != nil {
		return nil, err
	}
	thread, err := startWriteThread()
	if err != nil {
		return nil, err
	}
	a := &directAppender{file: opened, thread: thread}
	var status unix.Statfs_t
	err = errors.Join(unix.Fstatfs(int(opened.Fd()), &status), opened.setFlags(unix.O_DIRECT))
	if err == nil {
		block := allocateAligned(BlockBytes)
		copy(block, probeData)
		err = checkDirectSync(uint32(status.Type), func(flags uint32) unix.Errno {
			_, errno := thread.writeAt(opened.Fd(), block, 0, flags)
			return errno
		})
	}
	if err != nil {
		thread.stopThread()
		return nil, errors.Join(err, opened.setFlags(0))
	}
	return a, nil
}

// checkDirectSync returns nil only if a direct write with RWF_DSYNC is known to be durable.
// The success of such a write does not show that; see journal/durable-appends.md.
func checkDirectSync(fileSystemType uint32, writeBlock func(flags uint32) unix.Errno) error {
	// These sync before they complete an asynchronous write. FUSE, for one, does not.
	if !slices.Contains([]uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC}, fileSystemType) {
		return fmt.Errorf("file system type=%#x: %w", fileSystemType, errors.ErrUnsupported)
	}
	// A sandbox such as gVisor can report the host's file system, and discard all flags.
	// Linux rejects an undefined one.
	if errno := writeBlock(undefinedWriteFlag); errno != unix.EOPNOTSUPP {
		return fmt.Errorf("write with an undefined flag: errno=%d, expected EOPNOTSUPP: %w", int(errno), errors.ErrUnsupported)
	}
	if errno := writeBlock(unix.RWF_DSYNC); errno != 0 {
		return errno
	}
	return nil
}

func (f osFile) setFlags(flags int) error {
	_, err := unix.FcntlInt(f.Fd(), unix.F_SETFL, flags)
	return err
}

func (a *directAppender) IsDirect() bool { return true }

func (a *directAppender) AppendDurably(data []byte, paddedEnd int64) error {
	if neededBytes := int(min(paddedEnd-a.blockOffset, maxDirectWriteBytes)); neededBytes > len(a.buffer) {
		grown := allocateAligned(min(2*neededBytes, maxDirectWriteBytes))
		copy(grown, a.buffer[:a.tailBytes])
		a.buffer = grown
	}
	for {
		blocks := a.buffer[:min(paddedEnd-a.blockOffset, int64(len(a.buffer)))]
		copiedBytes := copy(blocks[a.tailBytes:], data)
		usedBytes := a.tailBytes + copiedBytes
		clear(blocks[usedBytes:])
		if err := a.writeBlocks(blocks, a.blockOffset); err != nil {
			return err
		}
		completeBytes := usedBytes - usedBytes%BlockBytes
		a.blockOffset += int64(completeBytes)
		a.tailBytes = copy(blocks, blocks[completeBytes:usedBytes])
		data = data[copiedBytes:]
		if len(data) == 0 {
			return nil
		}
	}
}

func (a *directAppender) writeBlocks(blocks []byte, offset int64) error {
	for len(blocks) > 0 {
		byteCount, errno := a.thread.writeAt(a.file.Fd(), blocks, offset, unix.RWF_DSYNC)
		if errno != 0 && errno != unix.EINTR {
			return &fs.PathError{Op: "write", Path: a.file.Name(), Err: errno}
		}
		blocks, offset = blocks[byteCount:], offset+int64(byteCount)
	}
	return nil
}

func (a *directAppender) Close() error {
	a.thread.stopThread()
	return a.file.Close()
}
