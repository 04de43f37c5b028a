package filestore

import (
	"context"
	"errors"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

var (
	writeChunk        = newProcedure(rpc.MethodFileWriteChunk, (*Store).serveWriteChunk)
	readChunk         = newProcedure(rpc.MethodFileReadChunk, (*Store).serveReadChunk)
	checkCopies       = newProcedure(rpc.MethodFileCheckCopies, (*Store).serveCheckCopies)
	listCommitIntents = newProcedure(rpc.MethodFileListCommitIntents, (*Store).serveListCommitIntents)

	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
)

// Register serves the store to its peers.
func (s *Store) Register(server *rpc.Server) {
	writeChunk.registerHandler(s, server)
	recycling := readChunk
	recycling.remote.Recycle = func(_ *pb.ReadChunkRequest, response *pb.ReadChunkResponse) { recycleChunk(response.Data) }
	recycling.registerHandler(s, server)
	checkCopies.registerHandler(s, server)
	listCommitIntents.registerHandler(s, server)
}

// chunkPool saves a repair the garbage of all its bytes, whose collections would delay reads.
var chunkPool = sync.Pool{New: func() any { return new([chunkBytes]byte) }}

func allocateChunk(length int) []byte {
	if length == chunkBytes {
		return chunkPool.Get().(*[chunkBytes]byte)[:]
	}
	return make([]byte, length)
}

// recycleChunk follows the last use of data.
func recycleChunk(data []byte) {
	if len(data) == chunkBytes {
		chunkPool.Put((*[chunkBytes]byte)(data))
	}
}

func checkChunkLength(length int) error {
	if length > chunkBytes {
		return rpc.Errorf(rpc.CodeInvalid, "chunk has %d bytes, limit is %d", length, chunkBytes)
	}
	return nil
}

func (s *Store) serveWriteChunk(ctx context.Context, request *pb.WriteChunkRequest) (*pb.Empty, error) {
	if err := checkChunkLength(len(request.Data)); err != nil {
		return nil, err
	}
	if request.IsThrottled {
		if err := s.acquireChunk(ctx, request.Purpose, len(request.Data)); err != nil {
			return nil, err
		}
	}
	e, err := s.lockEntry(ctx, getFileID(request.File))
	if err != nil {
		return nil, err
	}
	defer s.unlockEntry(e)
	if request.IsAbort {
		return &pb.Empty{}, errors.Join(s.removeUpload(e, request.UploadId), s.removeUnpinnedCopy(e))
	}
	if err := s.appendChunk(e, request); err != nil {
		return nil, errors.Join(err, s.removeUpload(e, request.UploadId))
	}
	return &pb.Empty{}, nil
}

func (s *Store) appendChunk(e *entry, request *pb.WriteChunkRequest) error {
	progress := e.uploads[request.UploadId]
	if request.Offset != progress.sizeBytes {
		return rpc.Errorf(rpc.CodeConflict, "upload of file %v: offset=%d, expected %d", e.id, request.Offset, progress.sizeBytes)
	}
	if err := s.space.reserveChunk(request); err != nil {
		return err
	}
	defer s.space.writtenBytes.Add(int64(len(request.Data)))
	progress.sizeBytes += uint64(len(request.Data))
	progress.checksum = crc32.Update(progress.checksum, castagnoliTable, request.Data)
	if request.IsLast && progress.checksum != request.Checksum {
		return rpc.Errorf(rpc.CodeCorrupt, "upload of file %v: checksum=%08x, expected %08x", e.id, progress.checksum, request.Checksum)
	}
	s.runLocked(func() {
		if e.uploads == nil {
			e.uploads = map[uint64]uploadProgress{}
		}
		e.uploads[request.UploadId] = progress
		s.addCommitterLocked(e, e.id.incarnation)
	})
	name := e.id.formatUploadName(request.UploadId)
	if err := s.disk.writeFile(name, request.Data, int64(request.Offset)); err != nil || !request.IsLast {
		return err
	}
	err := s.disk.installCopy(name, e.id)
	s.runLocked(func() {
		if err != nil {
			e.state = copyDamaged // the name may exist without being durable
			return
		}
		e.state = copyIntact
		e.hasVerifiedSize.Store(true)
		e.hasFailedRepair.Store(false)
		e.forgetUpload(request.UploadId)
	})
	return err
}

func (s *Store) removeUpload(e *entry, uploadID uint64) error {
	s.runLocked(func() { e.forgetUpload(uploadID) })
	return s.removeName(e, e.id.formatUploadName(uploadID))
}

func (s *Store) serveReadChunk(_ context.Context, request *pb.ReadChunkRequest) (*pb.ReadChunkResponse, error) {
	if err := checkChunkLength(int(request.Length)); err != nil {
		return nil, err
	}
	data := allocateChunk(int(request.Length))
	if err := s.disk.readCopy(getFileID(request.File), data, int64(request.Offset)); isMissingOrShort(err) {
		s.requireSizeCheck(getFileID(request.File))
		return nil, rpc.Errorf(rpc.CodeNotFound, "%w", err)
	} else if err != nil {
		return nil, rpc.Errorf(rpc.CodeUnavailable, "%w", err)
	}
	return &pb.ReadChunkResponse{Data: data}, nil
}

func (s *Store) serveCheckCopies(ctx context.Context, request *pb.CheckCopiesRequest) (*pb.CheckCopiesResponse, error) {
	response := &pb.CheckCopiesResponse{IsImpaired: s.GetImpairment() != ""}
	for _, file := range request.Files {
		if request.CommitterIncarnation != 0 {
			if err := s.recordCommitter(ctx, getFileID(file), request.CommitterIncarnation); err != nil {
				return nil, err
			}
		}
		s.checkCopySize(getFileID(file), file.SizeBytes)
		state := s.getCopyState(getFileID(file))
		if state != copyIntact {
			response.MissingFiles = append(response.MissingFiles, file)
		}
		if state == copyAbsent {
			response.AbsentFiles = append(response.AbsentFiles, file)
		}
	}
	if request.CommitterIncarnation != 0 {
		return response, s.disk.syncDirectory()
	}
	return response, nil
}

// recordCommitter is durable after the next sync of the directory.
func (s *Store) recordCommitter(ctx context.Context, id fileID, committer uint64) error {
	e, err := s.lockEntry(ctx, id)
	if err != nil {
		return err
	}
	defer s.unlockEntry(e)
	if committer != id.incarnation && !slices.Contains(e.committers, committer) {
		if err := s.disk.writeFile(id.formatIntentName(committer), nil, 0); err != nil {
			return err
		}
	}
	s.runLocked(func() { s.addCommitterLocked(e, committer) })
	return nil
}

func (s *Store) serveListCommitIntents(_ context.Context, request *pb.ListCommitIntentsRequest) (*pb.ListCommitIntentsResponse, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if request.Incarnation != s.incarnation {
		return nil, rpc.Errorf(rpc.CodeConflict, "list commit intents: incarnation=%d, expected %d", request.Incarnation, s.incarnation)
	}
	response := &pb.ListCommitIntentsResponse{}
	for id := range s.intentCounts {
		response.Files = append(response.Files, id.encodeKey())
	}
	return response, nil
}
