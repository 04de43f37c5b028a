package filestore

import (
	"context"
	"math/rand/v2"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// ProbeRead reads one byte of a random copy, if there is one, so that the caller can time the
// disk. It fails only when ctx ends: the scrubber and the readers find the damaged copies.
func (s *Store) ProbeRead(ctx context.Context) error {
	id, offset, isFound := s.selectProbedByte()
	if !isFound {
		return nil
	}
	select {
	case s.disk.readSlots <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	done := make(chan struct{})
	go func() { // No read of a file can be canceled.
		defer close(done)
		defer func() { <-s.disk.readSlots }()
		if file, err := s.disk.openCopy(id); err == nil { // A cached handle would displace one that gets use.
			_, _ = file.ReadAt(make([]byte, 1), offset)
			_ = file.Close()
		}
	}()
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *Store) selectProbedByte() (id fileID, offset int64, isFound bool) {
	var files []*pb.StoredFile
	s.runLocked(func() { files = s.references })
	if len(files) == 0 {
		return id, 0, false
	}
	file := files[rand.IntN(len(files))]
	return getFileID(file), int64(rand.Uint64N(max(file.SizeBytes, 1))), true
}
