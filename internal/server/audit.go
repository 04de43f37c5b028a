package server

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/vfs"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// deletionReportInterval bounds the metastore writes that range deletions cause.
const deletionReportInterval = 2 * time.Second

// deletionsFileName is a JSON array of the encoded pb.AdminRequest messages that the audit log may lack.
const deletionsFileName = "unreported-deletions.json"

// deletionAudit collects range deletions for the audit log. They are reported in
// the background, because a write must not wait for a coordinator leader.
type deletionAudit struct {
	mutex   sync.Mutex
	pending map[deletionSource]*pb.AdminRequest
	// sending has the requests that take no further deletion, until a leader has stored them all.
	sending []*pb.AdminRequest
}

type deletionSource struct {
	caller    transport.Identity
	tableName string
}

func (d *deletionAudit) addDeletion(source deletionSource, keys row.Range) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.pending == nil {
		d.pending = map[deletionSource]*pb.AdminRequest{}
	}
	summary := d.pending[source].GetAuditDeletions()
	if summary == nil {
		summary = &pb.DeletionSummary{StartKey: bytes.Clone(keys.Start), EndKey: bytes.Clone(keys.End)}
		d.pending[source] = &pb.AdminRequest{
			RequestId: rand.Uint64() | 1, Table: source.tableName, Caller: formatCaller(source.caller),
			Operation: &pb.AdminRequest_AuditDeletions{AuditDeletions: summary},
		}
	}
	summary.RequestCount++
	if bytes.Compare(keys.Start, summary.StartKey) < 0 {
		summary.StartKey = bytes.Clone(keys.Start)
	}
	if len(summary.EndKey) > 0 && (len(keys.End) == 0 || bytes.Compare(keys.End, summary.EndKey) > 0) {
		summary.EndKey = bytes.Clone(keys.End)
	}
}

// takePending follows the completion of the requests that it last returned.
func (d *deletionAudit) takePending() []*pb.AdminRequest {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.sending, d.pending = slices.Collect(maps.Values(d.pending)), nil
	return d.sending
}

// encodeRequests returns the content of deletionsFileName.
func (d *deletionAudit) encodeRequests() (encoded [][]byte) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, request := range slices.AppendSeq(slices.Clone(d.sending), maps.Values(d.pending)) {
		if content, err := proto.Marshal(request); err == nil { // Otherwise the request cannot be sent either.
			encoded = append(encoded, content)
		}
	}
	slices.SortFunc(encoded, bytes.Compare)
	return encoded
}

// loadRequests returns the requests of an earlier process, like takePending.
func (d *deletionAudit) loadRequests(disk vfs.FS, path string) ([]*pb.AdminRequest, error) {
	file, err := disk.OpenReadOnlyFile(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var encoded [][]byte
	err = json.NewDecoder(io.NewSectionReader(file, 0, math.MaxInt64)).Decode(&encoded)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, content := range encoded {
		request := &pb.AdminRequest{}
		if proto.Unmarshal(content, request) != nil || request.GetAuditDeletions() == nil {
			return d.sending, fmt.Errorf("entry %d is no deletion summary", len(d.sending))
		}
		d.sending = append(d.sending, request)
	}
	return d.sending, err
}

func (s *Server) reportDeletions(ctx context.Context) {
	path := filepath.Join(s.config.DataDirectory, deletionsFileName)
	requests, err := s.deletions.loadRequests(s.config.FS, path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.logger.Warn("range deletions may be missing from the audit log", "path", path, "error", err)
	}
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() { s.storeDeletions(ctx, path, len(requests)) })
	s.sendDeletions(ctx, requests)
	for clock.Sleep(ctx, deletionReportInterval) {
		s.sendDeletions(ctx, s.deletions.takePending())
	}
	s.sendDeletions(ctx, s.deletions.takePending()) // Only logs them, since ctx has ended.
}

// storeDeletions keeps the unreported summaries at path, which has storedCount at first, until ctx ends.
func (s *Server) storeDeletions(ctx context.Context, path string, storedCount int) {
	for stored := make([][]byte, storedCount); clock.Sleep(ctx, deletionReportInterval/2); {
		current := s.deletions.encodeRequests()
		if ctx.Err() != nil || slices.EqualFunc(current, stored, bytes.Equal) { // The end of ctx discards unsent requests.
			continue
		}
		if err := writeJSONFile(s.config.FS, path, current); err != nil {
			s.logger.Warn("unreported range deletions are not stored", "path", path, "error", err)
		} else {
			stored = current
		}
	}
}

func (s *Server) sendDeletions(ctx context.Context, requests []*pb.AdminRequest) {
	for _, request := range requests {
		request = proto.CloneOf(request) // encodeRequests reads the original.
		request.ReceivingServer = s.config.Record.Name
		if err := sendDeletionSummary(ctx, request, s.coordinators.CallAdmin); err != nil {
			s.logger.Warn("range deletions may be missing from the audit log", "request", request.String(), "error", err)
		}
	}
}

// sendDeletionSummary repeats request until a leader has stored it or finds it invalid, or ctx ends.
// The request keeps its id, so it is stored once.
func sendDeletionSummary(ctx context.Context, request *pb.AdminRequest, callAdmin func(context.Context, *pb.AdminRequest) (*pb.AdminResponse, error)) error {
	for {
		_, err := callAdmin(ctx, request)
		if err == nil || rpc.GetCode(err) == rpc.CodeInvalid || !clock.Sleep(ctx, deletionReportInterval) {
			return err
		}
	}
}

// setCaller overwrites whatever the caller claimed about itself.
func (s *Server) setCaller(request *pb.AdminRequest, caller transport.Identity) {
	request.ReceivingServer, request.Caller = s.config.Record.Name, formatCaller(caller)
}

func formatCaller(caller transport.Identity) string {
	if caller.Name == "" {
		return "unauthenticated"
	}
	return caller.Role.String() + ":" + caller.Name
}
