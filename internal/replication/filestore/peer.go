package filestore

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
)

const (
	// Timeouts of the calls that write nothing, a commit intent, and a chunk.
	readTimeout   = 2 * time.Second
	intentTimeout = 5 * time.Second
	writeTimeout  = 30 * time.Second
	// suspicionDuration is the time for which a server is avoided after a failed call.
	suspicionDuration = 10 * time.Second
)

var (
	errNotLive = errors.New("server is not live")
	errTimeout = errors.New("server did not answer in time")
	errClosed  = errors.New("file store is closed")
)

type addressedRequest interface {
	proto.Message
	GetServerId() uint64
}

// procedure is an operation on the local store or on a peer's.
type procedure[Request addressedRequest, Response proto.Message] struct {
	remote rpc.Procedure[Request, Response]
	serve  func(*Store, context.Context, Request) (Response, error)
}

func newProcedure[Request addressedRequest, Response proto.Message](
	method rpc.Method, serve func(*Store, context.Context, Request) (Response, error),
) procedure[Request, Response] {
	return procedure[Request, Response]{rpc.Procedure[Request, Response]{Method: method, BorrowedField: "data"}, serve}
}

func (p procedure[Request, Response]) registerHandler(s *Store, server *rpc.Server) {
	p.remote.Handle(server, func(ctx context.Context, request Request) (response Response, err error) {
		if request.GetServerId() != s.config.ServerID {
			return response, rpc.Errorf(rpc.CodeWrongServer, "request for server %d reached server %d", request.GetServerId(), s.config.ServerID)
		}
		return p.serve(s, ctx, request)
	})
}

// callWithTimeout runs request on the server that it names. It returns after timeout,
// even from a stuck local disk, and as soon as a peer is known to be dead.
// The request must not be modified afterwards.
func (p procedure[Request, Response]) callWithTimeout(ctx context.Context, s *Store, timeout time.Duration, request Request) (response Response, err error) {
	serverID := request.GetServerId()
	process := s.getProcessKey(serverID)
	callContext, cancel := context.WithTimeoutCause(ctx, timeout, errTimeout)
	defer cancel()
	type result struct {
		response Response
		err      error
	}
	results := make(chan result, 1)
	s.startGoroutine(func() {
		response, err := p.dispatchRequest(callContext, s, request)
		results <- result{response, err}
	})
	for err == nil {
		membershipChanged := s.config.Membership.WatchServers()
		if !s.isLive(serverID) {
			err = errNotLive
			break
		}
		select {
		case result := <-results:
			err = result.err
			if err == nil {
				return result.response, nil
			}
		case <-membershipChanged:
		case <-callContext.Done():
			err = context.Cause(callContext)
		case <-s.ctx.Done():
			err = errClosed
		}
	}
	// A missing or damaged copy, a refusal for space or during the start, or the caller's own
	// cancellation is no failure of the server.
	code := rpc.GetCode(err)
	isCanceled := ctx.Err() != nil && !errors.Is(context.Cause(ctx), errTimeout)
	if code != rpc.CodeNotFound && code != rpc.CodeCorrupt && code != rpc.CodeNoSpace && !isCanceled && !rpc.IsStarting(err) && !errors.Is(err, errNotLive) {
		s.suspects.RecordFailure(process)
	}
	return response, fmt.Errorf("server %d: %w", serverID, err)
}

func (p procedure[Request, Response]) dispatchRequest(ctx context.Context, s *Store, request Request) (response Response, err error) {
	if request.GetServerId() == s.config.ServerID {
		return p.serve(s, ctx, request)
	}
	server := s.config.Membership.GetServer(request.GetServerId())
	if !server.GetLive() {
		return response, errNotLive
	}
	return p.remote.Call(ctx, s.pool.GetClient(server.PeerAddress), request)
}

func (s *Store) isLive(serverID uint64) bool {
	return serverID == s.config.ServerID || s.config.Membership.GetServer(serverID).GetLive()
}

type processKey struct{ serverID, processID uint64 }

func (s *Store) getProcessKey(serverID uint64) processKey {
	return processKey{serverID, s.config.Membership.GetServer(serverID).GetProcessId()}
}

// isSuspected reports whether a call to the server's current process failed recently.
func (s *Store) isSuspected(serverID uint64) bool {
	return s.suspects.IsSuspected(s.getProcessKey(serverID))
}

// IsServerDown reports whether a new file would have a substitute for a server that is expected back. A slow
// peer never leaves the replica sets, so it counts for only as long as repair would wait for a dead one.
func (s *Store) IsServerDown(serverID uint64) bool {
	if !s.isSlowPeer(serverID) {
		s.slowSince.Delete(serverID)
	} else if since, isKnown := s.slowSince.SetIfAbsent(serverID, time.Now()); !isKnown || time.Since(since) < maxRepairGracePeriod {
		return true
	}
	return !s.isLive(serverID) || s.isSuspected(serverID)
}

// isAvoided reports whether the server is suspected, or is a slow peer.
func (s *Store) isAvoided(serverID uint64) bool {
	return s.isSuspected(serverID) || s.isSlowPeer(serverID)
}

func (s *Store) isSlowPeer(serverID uint64) bool {
	return serverID != s.config.ServerID && s.config.Membership.GetServer(serverID).IsDemoted()
}
