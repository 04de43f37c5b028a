package backup

import (
	"context"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/backupfile"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/objectstore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// findMissingFiles returns those of files that have no usable, intact copy. It reads each copy
// that a restore would select, unless s.isIntact has it, because no listing shows damage at rest.
func (s *session) findMissingFiles(ctx context.Context, files []backupfile.File) ([]backupfile.File, error) {
	for {
		stored, err := readInventory(ctx, s.store, "")
		if err != nil {
			return nil, err
		}
		stored.removeCopies(s.listDamagedCopies())
		var unverified []backupfile.File
		for _, file := range files {
			best := stored.findCopy(file)
			if _, isKnown := s.isIntact.Load(best.Name); best.state == copyUsable && !isKnown {
				unverified = append(unverified, file.SelectCopy(best.id))
			}
		}
		if len(unverified) == 0 {
			return stored.selectFilesBelow(copyUsable, files), nil
		}
		s.options.Progress.TotalBytes.Add(sumObjectSizes(unverified))
		if err := visitConcurrently(ctx, s.getConcurrency(), unverified, s.verifyCopy); err != nil {
			return nil, err
		}
	}
}

// verifyCopy sets s.isIntact. An unreadable copy is replaced like a damaged one, unless the
// storage has refused the request, or the whole location is unavailable.
func (s *session) verifyCopy(ctx context.Context, stored backupfile.File) (err error) {
	if _, isBucket := s.store.(*objectstore.Bucket); isBucket && s.clusterVersion >= clusterversion.V4 {
		verification := &pb.TransferRequest_VerifyObject{VerifyObject: &pb.VerifyObject{Name: stored.ObjectName, SizeBytes: stored.GetObjectSize()}}
		newRequest := func() *pb.TransferRequest { return &pb.TransferRequest{Operation: verification} }
		_, err = s.runTransfer(ctx, newRequest, func(*pb.Server) bool { return true }, nil)
	} else {
		err = retryTransient(ctx, func() error {
			return readObject(ctx, s.store, stored.ObjectName, stored.GetObjectSize(), pacedSink{ctx, s})
		})
	}
	if ctx.Err() != nil {
		return ctx.Err()
	} else if rpc.GetCode(err) == rpc.CodeInvalid {
		return err
	} else if err != nil {
		if _, err := s.store.ListObjects(ctx, runningDirectory); err != nil {
			return err
		}
	}
	s.isIntact.Store(stored.ObjectName, err == nil)
	return nil
}

func (s *session) listDamagedCopies() (names []string) {
	for name, isIntact := range s.isIntact.Range {
		if !isIntact.(bool) {
			names = append(names, name.(string))
		}
	}
	return names
}

// condemnDamagedCopies puts them on a deletion list, so that a restore prefers any other copy.
func (s *session) condemnDamagedCopies(ctx context.Context) error {
	if names := s.listDamagedCopies(); len(names) > 0 {
		return writeDeletionList(ctx, s.store, drawDeletionListName(), names)
	}
	return nil
}

// pacedSink discards its input at the rate of the session, and counts it as progress.
type pacedSink struct {
	ctx     context.Context
	session *session
}

func (p pacedSink) Write(data []byte) (int, error) {
	p.session.options.Progress.CopiedBytes.Add(int64(len(data)))
	return len(data), p.session.limiter.WaitN(p.ctx, len(data))
}
