package server

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/kobalt-grid/regiondb/internal/cluster/protection"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/server/usage"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

const (
	// uploadIdleTimeout frees the memory and the file of a client that has vanished.
	uploadIdleTimeout = 30 * time.Second
	// An upload without a second step gives up its buffers after emptyUploadTimeout. Its
	// client may have missed the reply with its id, and then cannot abort it.
	emptyUploadTimeout = time.Second
)

// ingestService passes each step of an upload to that upload's goroutine.
type ingestService struct {
	server   *Server
	lifetime context.Context
	// The scope of an upload is its *ownedRegion, so that it ends with that ownership.
	uploads sessionTable[clientrpc.IngestRequest]
}

type uploadStep = step[clientrpc.IngestRequest]

// serveIngestion registers the methods that move whole files. Its cleanup must run before
// that of port, which waits for the uploads.
func (s *Server) serveIngestion(port *rpc.Server) {
	lifetime, endLifetime := context.WithCancel(context.Background())
	s.addCleanup(endLifetime)
	service := &ingestService{server: s, lifetime: lifetime}
	port.Handle(rpc.MethodIngest, func(call *rpc.Call) { enqueueStep(s, call, service.serveStep) })
	s.serveTransfers(port)
}

func (s *ingestService) serveStep(from caller, payload []byte, next *uploadStep) {
	from.account.Charge(1 + len(payload)/usage.OperationBytes)
	request := &next.request
	if err := request.Decode(payload); err != nil {
		next.responder.ReplyError(err)
		return
	}
	writerToken := request.UploadID
	if request.Step != clientrpc.IngestBegin { // The commit checks the token of the upload's first step.
		writerToken = s.server.GetCatalog().GetTable(request.Target.TableID).GetFollower().GetWriterToken()
	}
	owned, err := s.server.admitWrite(&from, &request.Target, writerToken)
	switch {
	case err != nil:
		next.responder.ReplyError(err)
	case request.Step == clientrpc.IngestBegin:
		s.runUpload(owned, next)
	case s.uploads.deliverStep(sessionKey{owned, request.UploadID}, next):
	// The upload has ended, here or with an earlier owner, so its outcome is final.
	case request.Step == clientrpc.IngestCommit:
		sendFinalReply(next, owned, owned.FindIngestion(request.ID), 0)
	case request.Step == clientrpc.IngestAbort:
		isCommitted, horizon, err := owned.FindReceipt(request.UploadID)
		if err == nil && !isCommitted {
			err = region.ErrIngestionAborted
		}
		sendFinalReply(next, owned, err, horizon)
	default:
		sendFinalReply(next, owned, region.ErrIngestionAborted, 0)
	}
}

// runUpload returns when the upload that begin starts has ended.
func (s *ingestService) runUpload(owned *ownedRegion, begin *uploadStep) {
	ingestion, err := owned.BeginIngestion(s.lifetime)
	if err != nil {
		begin.responder.ReplyError(translateError(err))
		return
	}
	ingestion.Guard = s.server.newWriterGuard(owned.route.TableId, begin.request.UploadID)
	if abortedTimestamp := begin.request.ID.GetIssueTime(); abortedTimestamp > 0 {
		err = ingestion.LimitTimestamp(abortedTimestamp)
		// The mark is absent if the client has a release up to 0.4.0.
		if abortedMark, byteCount := binary.Varint(begin.request.Rows); byteCount > 0 && err == nil {
			err = ingestion.CheckClockRepair(abortedMark)
		}
	}
	if err == nil {
		err = ingestion.PersistTimestamp()
	}
	if err != nil {
		ingestion.Release()
		begin.responder.ReplyError(translateError(err))
		return
	}
	defer s.server.beginBurst()() // Paced uploads wake at one timer tick, and would occupy both calm processors.
	started := &upload{server: s.server, ingestion: ingestion, emptyExpiry: time.After(emptyUploadTimeout)}
	closeSession := s.uploads.openSession(sessionKey{owned, ingestion.UploadID}, &started.session)
	reply := clientrpc.IngestReply{State: clientrpc.UploadOpen, UploadID: ingestion.UploadID, Timestamp: ingestion.GetTimestamp(), EndKey: owned.route.EndKey}
	baseline := clientrpc.IngestBaseline{ClockRepairMark: ingestion.ClockRepairMark, MaxStoredTimestamp: ingestion.GetMaxStoredTimestamp(), LastDeletionTimestamp: ingestion.LastDeletionTimestamp}
	reply.Reason = string(baseline.Append(nil))
	var remainingDeletion *row.Range
	if len(begin.request.DeletedRanges) == 1 {
		remainingDeletion = new(begin.request.DeletedRanges[0].Clone()) // The reply releases the payload.
	}
	ingestion.AnnounceDeletion(begin.request.DeletedRanges)
	begin.responder.Reply(reply.Append(nil))
	unregister := func() {}
	err = ingestion.AddRows(started)
	if err == nil && len(started.current.request.DeletedRanges) > 0 {
		// A run commits one region at a time, so no commit shows whether it covers every row.
		snapshot := s.server.GetCatalog()
		if refusal := protection.CheckOperation(snapshot.GetTable(owned.route.TableId), "an ingestion that deletes key ranges"); refusal != nil {
			err = fmt.Errorf("%w: %w", refusal, row.ErrInvalid)
		} else if remainingDeletion != nil {
			unregister = s.server.pendingDeletions.RegisterDeletion(owned.route.TableId, *remainingDeletion)
			ingestion.SetDeletionCheck(protection.SimulateCheck(s.lifetime, s.server.controlPool, snapshot, owned.route.TableId, *remainingDeletion))
		}
	}
	if err == nil {
		err = ingestion.Commit(started.current.request.ID, started.current.request.DeletedRanges)
	}
	started.slot.releaseSlot()
	unregister()
	ingestion.Release()
	closeSession()
	if started.current != nil {
		sendFinalReply(started.current, owned, err, 0)
	}
}

// sendFinalReply reports the outcome of an upload that has ended. horizon is 0, or that of FindReceipt.
func sendFinalReply(last *uploadStep, owned *ownedRegion, err error, horizon int64) {
	reply := clientrpc.IngestReply{State: clientrpc.UploadCommitted}
	if errors.Is(err, region.ErrIngestionAborted) {
		reply, err = clientrpc.IngestReply{State: clientrpc.UploadAborted, Timestamp: horizon, Reason: err.Error()}, nil
	}
	if err := owned.checkWriteOutcome(err); err != nil {
		last.responder.ReplyError(err)
		return
	}
	last.responder.Reply(reply.Append(nil))
}

// upload is the region.MutationReader of the steps that a client sends. A step is
// answered when its rows are consumed. Those of the current step shrink as they are read.
type upload struct {
	session[clientrpc.IngestRequest]
	server    *Server
	ingestion *region.Ingestion
	// slot is nil, or that of the current step.
	slot      *batchSlot
	lastIndex uint64
	// emptyExpiry is nil after the second step.
	emptyExpiry <-chan time.Time
	// key is nil, or that of the next mutation of the current step.
	key      []byte
	mutation row.Mutation
}

func (u *upload) PeekKey() (_ []byte, err error) {
	for u.key == nil && err == nil {
		switch {
		case u.current != nil && len(u.current.request.Rows) > 0:
			u.key, u.current.request.Rows, err = clientrpc.CutIngestedKey(u.current.request.Rows)
			if err != nil {
				return nil, fmt.Errorf("%w: %w", err, row.ErrInvalid)
			}
		case u.current != nil && u.current.request.Step == clientrpc.IngestCommit:
			return nil, nil
		default:
			err = u.receiveStep()
		}
	}
	return u.key, err
}

func (u *upload) ReadMutation() (_ *row.Mutation, err error) {
	u.key = nil
	u.current.request.Rows, err = u.mutation.Decode(u.current.request.Rows)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", err, row.ErrInvalid)
	}
	return &u.mutation, nil
}

// receiveStep answers the current step and waits for another, or for emptyExpiry.
func (u *upload) receiveStep() error {
	u.slot.releaseSlot()
	if u.current != nil {
		reply := clientrpc.IngestReply{State: clientrpc.UploadOpen, Timestamp: u.ingestion.AdvanceReceiptTimestamp()}
		if u.ingestion.ShouldCommit() {
			reply.State = clientrpc.UploadFull
		}
		u.sendReply(reply.Append(nil))
	}
	select {
	case u.current = <-u.steps:
		u.emptyExpiry = nil
	case <-u.emptyExpiry:
		u.ingestion.ReleaseBuffers()
		return nil
	case <-u.ingestion.Done():
		return region.ErrClosed
	case <-time.After(uploadIdleTimeout):
		return region.ErrIngestionAborted
	}
	switch index := u.current.request.Index; {
	case u.current.request.Step == clientrpc.IngestAbort:
		return region.ErrIngestionAborted
	case index == u.lastIndex+1:
		u.lastIndex = index
	case index <= u.lastIndex && u.current.request.Step == clientrpc.IngestRows:
		u.current.request.Rows = nil // It is a duplicate.
	default:
		return fmt.Errorf("upload step has index=%d, expected %d: %w", index, u.lastIndex+1, row.ErrInvalid)
	}
	err := u.ingestion.ReserveBuffers()
	if err == nil && u.server.background.HasReads() {
		u.server.uploadLimiter.Acquire()
		u.slot = newBatchSlot(u.server.uploadLimiter)
	}
	return err
}
