package vfs

import (
	"io"
	"io/fs"
	"os"
	"sync"
	"syscall"
	"unsafe"
)

const (
	// directAlignment is a multiple of every common logical block size.
	directAlignment = 4 << 10
	// directBufferBytes is the length of the largest single read.
	directBufferBytes = 132 << 10
)

var directBufferPool = sync.Pool{New: func() any {
	memory := make([]byte, directBufferBytes+directAlignment)
	padding := -uintptr(unsafe.Pointer(&memory[0])) % directAlignment
	return (*[directBufferBytes]byte)(memory[padding:])
}}

// directFile is opened with O_DIRECT. It reads through an aligned buffer, so that
// callers need no alignment.
type directFile struct{ *os.File }

// OpenUncachedFile implements FS.
func (OS) OpenUncachedFile(path string) (Reader, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_DIRECT, 0)
	if err != nil {
		return nil, err
	}
	return directFile{file}, nil
}

func (f directFile) ReadAt(buffer []byte, offset int64) (byteCount int, err error) {
	aligned := directBufferPool.Get().(*[directBufferBytes]byte)
	defer directBufferPool.Put(aligned)
	for byteCount < len(buffer) {
		position := offset + int64(byteCount)
		skippedBytes := int(position % directAlignment)
		length := min((skippedBytes+len(buffer)-byteCount+directAlignment-1)&^(directAlignment-1), directBufferBytes)
		readBytes, errno := readDescriptor(f.Fd(), aligned[:length], position-int64(skippedBytes))
		switch {
		case errno == syscall.EINTR:
		case errno != 0:
			return byteCount, &fs.PathError{Op: "pread", Path: f.Name(), Err: errno}
		case readBytes <= skippedBytes:
			return byteCount, io.EOF
		default:
			byteCount += copy(buffer[byteCount:], aligned[skippedBytes:readBytes])
		}
	}
	return byteCount, nil
}
