package backup

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/objectstore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// exportStepTimeout exceeds the servers' own timeout for a stalled bucket.
	exportStepTimeout = 70 * time.Second
	// demotedStepTimeout applies to a server that the leader has found slow or impaired.
	demotedStepTimeout = 10 * time.Second
)

// runTransfer repeats a transfer on other servers until one completes it, and returns the last
// reply. relay moves the objects, unless the servers reach the store themselves.
func (s *session) runTransfer(ctx context.Context, newRequest func() *pb.TransferRequest, isPreferred func(*pb.Server) bool, relay func(*transfer) error) (*pb.TransferReply, error) {
	attempt, failureCounts := &transfer{}, map[uint64]int{}
	err := retryTransient(ctx, func() (err error) {
		request := newRequest()
		if bucket, isBucket := s.store.(*objectstore.Bucket); isBucket {
			relay = (*transfer).grantSteps
			if request.Bucket, err = bucket.GetLocation(ctx); err != nil {
				return err
			}
		}
		payload, err := proto.Marshal(request)
		if err != nil {
			return err
		}
		server := s.acquireServer(isPreferred, failureCounts)
		defer s.releaseServer(server)
		attempt = &transfer{session: s, serverID: server.Id, hasBoundedSteps: request.GetImportParts() == nil}
		err = extension.CallServer(s.cluster, ctx, server.ClientAddress, func(ctx context.Context, connection *rpc.Client) error {
			attempt.ctx, attempt.connection = ctx, connection
			if err := attempt.callServer(rpc.MethodBeginTransfer, payload); err != nil {
				return err
			}
			return relay(attempt)
		})
		if err != nil {
			s.options.Progress.CopiedBytes.Add(-attempt.copiedBytes)
			failureCounts[server.Id]++
			return fmt.Errorf("%s: %w", server.Name, err)
		}
		return nil
	})
	return &attempt.reply, err
}

func (s *session) acquireServer(isPreferred func(*pb.Server) bool, failureCounts map[uint64]int) *pb.Server {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	getRank := func(server *pb.Server) []int {
		penalty := 2 * (failureCounts[server.Id] + s.stalledCounts[server.Id])
		if !isPreferred(server) || server.IsDemoted() {
			penalty++
		}
		return []int{penalty, s.runningCounts[server.Id], s.totalCounts[server.Id]}
	}
	server := slices.MinFunc(s.servers, func(a, b *pb.Server) int { return slices.Compare(getRank(a), getRank(b)) })
	s.runningCounts[server.Id]++
	s.totalCounts[server.Id]++
	return server
}

func (s *session) releaseServer(server *pb.Server) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.runningCounts[server.Id]--
}

// transfer is one attempt on one server.
type transfer struct {
	session         *session
	serverID        uint64
	hasBoundedSteps bool
	ctx             context.Context
	connection      *rpc.Client
	reply           pb.TransferReply
	step            []byte
	copiedBytes     int64
}

func (t *transfer) isComplete() bool { return t.reply.TransferId == 0 }

func (t *transfer) callServer(method rpc.Method, payload []byte) error {
	ctx, cancel := context.WithCancelCause(t.ctx)
	defer cancel(nil)
	startTime := time.Now()
	defer clock.StartRepeating(ctx, demotedStepTimeout, func(context.Context) {
		if duration := time.Since(startTime); t.isStalled(duration) {
			cancel(rpc.Errorf(rpc.CodeUnavailable, "a step of the transfer has not ended after %v", duration.Round(time.Second)))
		}
	})()
	encoded, err := t.connection.Call(ctx, method, payload)
	if err != nil && ctx.Err() != nil && t.ctx.Err() == nil {
		t.session.mutex.Lock()
		defer t.session.mutex.Unlock()
		t.session.stalledCounts[t.serverID]++
		return context.Cause(ctx)
	} else if err != nil {
		return err
	}
	return proto.Unmarshal(encoded, &t.reply)
}

// isStalled judges a step by its duration. A server whose disk hangs still answers probes, and cannot
// end the step itself. The last step of an import reads whole regions, so it has no fixed bound.
func (t *transfer) isStalled(duration time.Duration) bool {
	t.session.mutex.Lock()
	defer t.session.mutex.Unlock()
	isDemoted := slices.ContainsFunc(t.session.servers, func(server *pb.Server) bool { return server.Id == t.serverID && server.IsDemoted() })
	hasAlternative := slices.ContainsFunc(t.session.servers, func(server *pb.Server) bool { return !server.IsDemoted() && server.State == pb.Server_STATE_ACTIVE })
	return t.hasBoundedSteps && duration >= exportStepTimeout || isDemoted && hasAlternative && duration >= demotedStepTimeout
}

// sendStep lets the server take the step that it announced. input is nil, or has its data.
func (t *transfer) sendStep(input io.Reader) error {
	byteCount := int(t.reply.StepBytes)
	if err := t.session.limiter.WaitN(t.ctx, byteCount); err != nil {
		return err
	}
	t.step = binary.BigEndian.AppendUint64(t.step[:0], t.reply.TransferId)
	if input != nil {
		t.step = slices.Grow(t.step, byteCount)[:len(t.step)+byteCount]
		if _, err := io.ReadFull(input, t.step[len(t.step)-byteCount:]); err != nil {
			return err
		}
	}
	t.copiedBytes += int64(byteCount)
	t.session.options.Progress.CopiedBytes.Add(int64(byteCount))
	return t.callServer(rpc.MethodContinueTransfer, t.step)
}

func (t *transfer) grantSteps() (err error) {
	for err == nil && !t.isComplete() {
		err = t.sendStep(nil)
	}
	return err
}

// Read returns the data of the replies.
func (t *transfer) Read(buffer []byte) (int, error) {
	for len(t.reply.Data) == 0 {
		if t.isComplete() {
			return 0, io.EOF
		}
		if err := t.sendStep(nil); err != nil {
			return 0, err
		}
	}
	byteCount := copy(buffer, t.reply.Data)
	t.reply.Data = t.reply.Data[byteCount:]
	return byteCount, nil
}
