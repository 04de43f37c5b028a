package wal

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/base/background"
	"github.com/kobalt-grid/regiondb/internal/cluster/membership"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/logstore"
)

const statePrefix = metastore.LogPrefix

// Environment is a process's access to the cluster.
type Environment struct {
	Metastore metastore.KV
	// Directory includes the servers that are not live.
	Directory *membership.Directory
	// Pool serves the log alone. The caller closes it.
	Pool   *rpc.Pool
	Logger *slog.Logger
	// Background paces repair and scrubbing, unless it is nil.
	Background *background.Budget
	// HasSurrendered, unless nil, reports a surrender that is known. A seal then waits for no lease.
	HasSurrendered func(incarnation uint64) bool
	// LiveInspectTimeout is how long a live server may take to seal or describe a log, if that exceeds inspectTimeout.
	LiveInspectTimeout time.Duration
}

// AwaitError reports that a log cannot be recovered or read until one of the
// servers returns, or an operator accepts the loss of their data.
type AwaitError struct {
	Incarnation uint64
	ServerIDs   []uint64
	// LackingIDs holds those of ServerIDs that have answered without the records.
	LackingIDs []uint64
	// Cause holds the failures of the servers, if any.
	Cause error

	// isCorrupt is set if each of the servers has permanently lost the record at position.
	isCorrupt bool
	position  uint64
}

func (e *AwaitError) Error() string {
	message := fmt.Sprintf("log %d awaits servers %v", e.Incarnation, e.ServerIDs)
	if e.Cause != nil {
		message += ": " + e.Cause.Error()
	}
	return message
}

// storedState is a log's state at one revision. An absent record has revision
// zero and describes a log that never had a segment.
type storedState struct {
	*pb.LogState
	revision int64
}

// isRecovered reports whether the log is sealed and can be replayed.
func (s storedState) isRecovered() bool { return s.IsFinal || s.UndecidedTail != nil }

// isComplete reports whether the log is final, and has every acknowledged record.
func (s storedState) isComplete() bool {
	return s.IsFinal && !s.MayHaveLostRecords && !s.HasUnconfirmedEnd && s.getContiguousEnd() >= s.ClosedPosition
}

func (s storedState) listServers() []uint64 {
	return listServerIDs(append(slices.Clip(s.ClosedSegments), s.UndecidedTail), s.OpenSegments)
}

func hasAcceptedLoss(state *pb.LogState) bool {
	return state.MayHaveLostRecords && !state.HasUnconfirmedEnd
}

func formatStateKey(incarnation uint64) string {
	return metastore.FormatKey(statePrefix, incarnation)
}

func decodeState(entry *metastore.Entry) (storedState, error) {
	state := storedState{&pb.LogState{}, entry.Revision}
	if err := metastore.DecodeValue(entry, state.LogState); err != nil && !errors.Is(err, metastore.ErrNotFound) {
		return storedState{}, err
	}
	return state, nil
}

func (e Environment) getState(ctx context.Context, incarnation uint64) (storedState, error) {
	entry, err := metastore.GetEntry(ctx, e.Metastore, formatStateKey(incarnation))
	if err != nil {
		return storedState{}, fmt.Errorf("read the state of log %d: %w", incarnation, err)
	}
	return decodeState(entry)
}

func newSwapTxn(incarnation uint64, state storedState, conditions ...*metastore.Condition) *metastore.Txn {
	key := formatStateKey(incarnation)
	return &metastore.Txn{
		Conditions: append(conditions, metastore.RequireRevision(key, state.revision)),
		Puts:       []*metastore.Entry{metastore.NewPut(key, state.LogState)},
		Reads:      []string{key},
	}
}

// swapState stores state if the record is still at state.revision and the
// conditions hold. It returns the stored state in either case.
func (e Environment) swapState(
	ctx context.Context, incarnation uint64, state storedState, conditions ...*metastore.Condition,
) (current storedState, isCommitted bool, err error) {
	result, err := metastore.CommitTxn(ctx, e.Metastore, newSwapTxn(incarnation, state, conditions...))
	if err != nil {
		return storedState{}, false, fmt.Errorf("commit the state of log %d: %w", incarnation, err)
	}
	current, err = decodeState(result.Entries[0])
	// An earlier attempt with an unknown outcome may have committed.
	return current, current.revision != state.revision && proto.Equal(current.LogState, state.LogState), err
}

// getClient returns the client for a server's current address.
func (e Environment) getClient(serverID uint64) (*rpc.Client, error) {
	server := e.Directory.GetServer(serverID)
	if server == nil {
		return nil, fmt.Errorf("server %d is not in the directory", serverID)
	}
	return e.Pool.GetClient(server.PeerAddress), nil
}

// isProcessLive reports whether the directory lists the process as live.
func (e Environment) isProcessLive(process *pb.SegmentReplica) bool {
	server := e.Directory.GetServer(process.ServerId)
	return server.GetLive() && server.ProcessId == process.ProcessId
}

func getSpan(segment *pb.ClosedSegment) logstore.Range {
	return logstore.Range{Start: segment.StartPosition, End: segment.EndPosition}
}

func listReplicaIDs(replicas []*pb.SegmentReplica) []uint64 {
	serverIDs := make([]uint64, len(replicas))
	for index, member := range replicas {
		serverIDs[index] = member.ServerId
	}
	return serverIDs
}

// listServerIDs returns the servers of the segments, sorted and distinct.
func listServerIDs(closed []*pb.ClosedSegment, open []*pb.OpenSegment) (serverIDs []uint64) {
	for _, segment := range closed {
		serverIDs = append(serverIDs, segment.GetServerIds()...)
	}
	for _, segment := range open {
		serverIDs = append(serverIDs, listReplicaIDs(segment.Replicas)...)
	}
	slices.Sort(serverIDs)
	return slices.Compact(serverIDs)
}

// DeleteLog deletes the log of a fenced incarnation that no manifest
// references. The stores then drop their copies.
func DeleteLog(ctx context.Context, environment Environment, incarnation uint64) error {
	if _, err := metastore.CommitTxn(ctx, environment.Metastore, &metastore.Txn{Deletes: []string{formatStateKey(incarnation)}}); err != nil {
		return fmt.Errorf("delete log %d: %w", incarnation, err)
	}
	return nil
}

// IsServerReferenced reports whether a segment of any log names serverID.
func IsServerReferenced(ctx context.Context, environment Environment, serverID uint64) (bool, error) {
	entries, _, err := metastore.ListEntries(ctx, environment.Metastore, statePrefix)
	if err != nil {
		return false, err
	}
	for _, entry := range entries {
		state, err := decodeState(entry)
		if err != nil {
			return false, err
		}
		if slices.Contains(state.listServers(), serverID) {
			return true, nil
		}
	}
	return false, nil
}

// ListOpenReplicas implements logstore.Config.ListOpenReplicas.
func ListOpenReplicas(ctx context.Context, kv metastore.KV, serverName string, diskID uint64) (replicas []logstore.OpenReplica, err error) {
	servers, err := metastore.NewStore(kv).ListServers(ctx)
	if err != nil {
		return nil, fmt.Errorf("list the servers: %w", err)
	}
	isOtherServer := map[uint64]bool{}
	for _, server := range servers {
		isOtherServer[server.Id] = server.Name != serverName
	}
	entries, _, err := metastore.ListEntries(ctx, kv, statePrefix)
	if err != nil {
		return nil, fmt.Errorf("list the log states: %w", err)
	}
	for _, entry := range entries {
		incarnation, keyErr := strconv.ParseUint(entry.Key[len(statePrefix):], 16, 64)
		state, err := decodeState(entry)
		if err := errors.Join(keyErr, err); err != nil {
			return nil, err
		}
		for _, segment := range state.OpenSegments {
			for _, member := range segment.Replicas {
				if !isOtherServer[member.ServerId] && (member.DiskId == 0 || member.DiskId == diskID) {
					replicas = append(replicas, logstore.OpenReplica{Incarnation: incarnation, ProcessID: member.ProcessId, ClosedPosition: state.ClosedPosition})
				}
			}
		}
	}
	return replicas, nil
}
