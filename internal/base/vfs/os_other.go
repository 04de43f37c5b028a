//go:build !linux

package vfs

import (
	"errors"

	"golang.org/x/sys/unix"
)

// HasDirectIO reports whether OS.OpenUncachedFile bypasses the page cache.
const HasDirectIO = false

func getFragmentBytes(status *unix.Statfs_t) int64 { return int64(status.Bsize) }

// DropCache does nothing: only Linux has posix_fadvise. Sync is os.File's,
// which issues F_FULLFSYNC on macOS.
func (osFile) DropCache(_, _ int64) {}

// OpenUncachedFile implements FS. Only Linux has O_DIRECT, so reads are cached.
func (o OS) OpenUncachedFile(path string) (Reader, error) { return o.OpenReadOnlyFile(path) }

func newDirectAppender(File, []byte) (Appender, error) { return nil, errors.ErrUnsupported }
