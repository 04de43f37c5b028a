package load

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"regexp"
	"slices"
	"sync/atomic"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/testing/verify/history"
)

const (
	// attemptTimeout is shorter than some failovers, so that writes also end with
	// an unknown outcome.
	attemptTimeout = 2 * time.Second
	attemptPause   = 20 * time.Millisecond
	// maxUnknownCount bounds the attempts with one token. A token whose start time
	// a region has forgotten has an unknown outcome every time.
	maxUnknownCount = 5
)

// bigtableStore uses the Bigtable API of one server after another. It trusts the
// statuses, so that the history checks them: it repeats a write after Unavailable
// from a server, and after an unknown outcome only with an idempotency token.
type bigtableStore struct {
	// Store is native, and serves DeleteRange: Bigtable deletes only by prefix.
	Store
	tableName   string
	connections []*grpc.ClientConn
	// serverIndex selects the connection, and advances after a failure.
	serverIndex atomic.Uint32
}

// OpenBigtableStore is an Options.OpenStore for the Bigtable API.
func OpenBigtableStore(config client.Config, tableName string) (Store, error) {
	native, err := client.Open(config)
	if err != nil {
		return nil, err
	}
	s := &bigtableStore{Store: nativeStore{native, native.Table(tableName)}, tableName: "projects/p/instances/i/tables/" + tableName}
	s.serverIndex.Store(mathrand.Uint32())
	cluster, err := native.GetStatus(context.Background())
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	security := insecure.NewCredentials()
	if config.TLS != nil {
		security = credentials.NewTLS(config.TLS)
	}
	for _, server := range cluster.Servers {
		connection, err := grpc.NewClient("passthrough:///"+server.BigtableAddress,
			grpc.WithTransportCredentials(security), grpc.WithContextDialer(config.Network.Dial),
			grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: attemptPause, Multiplier: 2, MaxDelay: time.Second}, MinConnectTimeout: attemptTimeout}))
		if err != nil {
			return nil, errors.Join(err, s.Close())
		}
		s.connections = append(s.connections, connection)
	}
	return s, nil
}

func (s *bigtableStore) Close() error {
	err := s.Store.Close()
	for _, connection := range s.connections {
		err = errors.Join(err, connection.Close())
	}
	return err
}

// attemptFunc makes one call with the given options.
type attemptFunc func(ctx context.Context, stub bigtablepb.BigtableClient, options ...grpc.CallOption) error

// repeatAttempts returns an error of the kinds of package client.
func (s *bigtableStore) repeatAttempts(ctx context.Context, isWrite, isIdempotent bool, attempt attemptFunc) error {
	for unknownCount := 0; ; {
		serverIndex := s.serverIndex.Load()
		attemptCtx, cancel := context.WithTimeout(ctx, attemptTimeout)
		var trailer metadata.MD
		var server peer.Peer
		err := attempt(attemptCtx, bigtablepb.NewBigtableClient(s.connections[serverIndex%uint32(len(s.connections))]), grpc.Trailer(&trailer), grpc.Peer(&server))
		cancel()
		if err == nil {
			return nil
		}
		// A status without a trailer is gRPC's own, and one without a peer was not sent.
		failure, isStatus := status.FromError(err)
		isTemporary := slices.Contains([]codes.Code{codes.Unavailable, codes.Aborted, codes.DeadlineExceeded, codes.Canceled}, failure.Code())
		isUnknown := isWrite && (failure.Code() == codes.Unknown || (len(trailer) == 0 && server.Addr != nil))
		if isStatus && isUnknown {
			unknownCount++
		} else if !isStatus || !isTemporary {
			return err
		}
		s.serverIndex.CompareAndSwap(serverIndex, serverIndex+1)
		if (unknownCount == 0 || (isIdempotent && unknownCount < maxUnknownCount)) && clock.Sleep(ctx, attemptPause) {
			continue
		}
		if unknownCount > 0 {
			return fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, err)
		}
		return fmt.Errorf("%w: %w", client.ErrUnavailable, err)
	}
}

func (s *bigtableStore) GetRows(ctx context.Context, keys []string) ([]history.Row, error) {
	request := &bigtablepb.ReadRowsRequest{TableName: s.tableName, Rows: &bigtablepb.RowSet{}}
	for _, key := range keys {
		request.Rows.RowKeys = append(request.Rows.RowKeys, []byte(key))
	}
	rows := make([]history.Row, len(keys))
	return rows, s.repeatAttempts(ctx, false, true, func(ctx context.Context, stub bigtablepb.BigtableClient, _ ...grpc.CallOption) error {
		clear(rows)
		return streamRows(ctx, stub, request, func(key string, row history.Row) {
			for index := range keys {
				if keys[index] == key {
					rows[index] = row
				}
			}
		})
	})
}

// Scan continues after the last row that it has received, as Google's clients do.
func (s *bigtableStore) Scan(ctx context.Context, keys history.Range, visit func(string, history.Row)) error {
	return s.repeatAttempts(ctx, false, true, func(ctx context.Context, stub bigtablepb.BigtableClient, _ ...grpc.CallOption) error {
		request := &bigtablepb.ReadRowsRequest{
			TableName: s.tableName, Reversed: keys.Reverse, RowsLimit: int64(keys.Limit),
			Rows: &bigtablepb.RowSet{RowRanges: []*bigtablepb.RowRange{{
				StartKey: &bigtablepb.RowRange_StartKeyClosed{StartKeyClosed: []byte(keys.Start)},
				EndKey:   &bigtablepb.RowRange_EndKeyOpen{EndKeyOpen: []byte(keys.End)},
			}}},
		}
		err := streamRows(ctx, stub, request, func(key string, row history.Row) {
			visit(key, row)
			if keys.Limit = max(keys.Limit-1, 0); keys.Reverse {
				keys.End = key
			} else {
				keys.Start = key + "\x00"
			}
		})
		if _, isStatus := status.FromError(err); isStatus && request.RowsLimit > 0 && keys.Limit == 0 {
			return nil
		}
		return err
	})
}

// streamRows decodes chunks. The load's values are too small to be split.
func streamRows(ctx context.Context, stub bigtablepb.BigtableClient, request *bigtablepb.ReadRowsRequest, visit func(string, history.Row)) error {
	stream, err := stub.ReadRows(ctx, request)
	var stored client.Row
	var cell client.Cell
	for err == nil {
		var response *bigtablepb.ReadRowsResponse
		response, err = stream.Recv()
		for _, chunk := range response.GetChunks() {
			if len(chunk.RowKey) > 0 {
				stored = client.Row{Key: chunk.RowKey}
			}
			if chunk.FamilyName != nil {
				cell.Family = []byte(chunk.FamilyName.Value)
			}
			if chunk.Qualifier != nil {
				cell.Qualifier = chunk.Qualifier.Value
			}
			cell.Value = chunk.Value
			if stored.Cells = append(stored.Cells, cell); !chunk.GetCommitRow() {
				continue
			}
			decoded, err := decodeRow(stored)
			if err != nil {
				return err
			}
			visit(string(stored.Key), decoded)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// MutateRows sends the unconditional writes of a batch together.
func (s *bigtableStore) MutateRows(ctx context.Context, writes []Write) []Reply {
	replies := make([]Reply, len(writes))
	pending := map[*bigtablepb.MutateRowsRequest_Entry]*Reply{}
	for index, write := range writes {
		switch write.Action {
		case history.ActionIncrement, history.ActionAppend:
			replies[index] = s.modifyRow(ctx, write)
		case history.ActionCompareAndSet:
			replies[index] = s.compareAndSet(ctx, write)
		default:
			pending[buildEntry(write)] = &replies[index]
		}
	}
	if len(pending) == 0 {
		return replies
	}
	err := s.repeatAttempts(ctx, true, true, func(ctx context.Context, stub bigtablepb.BigtableClient, options ...grpc.CallOption) error {
		return s.sendEntries(ctx, stub, pending, options)
	})
	for _, reply := range pending {
		reply.Err = err
	}
	return replies
}

// sendEntries removes the entries that succeed from pending. Its error is
// Unknown if that of any entry is.
func (s *bigtableStore) sendEntries(ctx context.Context, stub bigtablepb.BigtableClient, pending map[*bigtablepb.MutateRowsRequest_Entry]*Reply, options []grpc.CallOption) error {
	request := &bigtablepb.MutateRowsRequest{TableName: s.tableName}
	for entry := range pending {
		request.Entries = append(request.Entries, entry)
	}
	if entry := request.Entries[0]; len(pending) == 1 {
		_, err := stub.MutateRow(ctx, &bigtablepb.MutateRowRequest{
			TableName: s.tableName, RowKey: entry.RowKey, Mutations: entry.Mutations, Idempotency: entry.Idempotency,
		}, options...)
		return err
	}
	stream, err := stub.MutateRows(ctx, request, options...)
	var entryErr error
	for err == nil {
		var response *bigtablepb.MutateRowsResponse
		response, err = stream.Recv()
		for _, outcome := range response.GetEntries() {
			if failure := status.ErrorProto(outcome.Status); failure == nil {
				delete(pending, request.Entries[outcome.Index])
			} else if status.Code(entryErr) != codes.Unknown {
				entryErr = failure
			}
		}
	}
	if errors.Is(err, io.EOF) || len(pending) == 0 {
		return entryErr
	}
	return err
}

func (s *bigtableStore) modifyRow(ctx context.Context, write Write) (reply Reply) {
	rule := &bigtablepb.ReadModifyWriteRule{FamilyName: stateFamily, ColumnQualifier: []byte(listQualifier)}
	if rule.Rule = (&bigtablepb.ReadModifyWriteRule_AppendValue{AppendValue: []byte(write.Value)}); write.Action == history.ActionIncrement {
		rule.ColumnQualifier, rule.Rule = []byte(counterQualifier), &bigtablepb.ReadModifyWriteRule_IncrementAmount{IncrementAmount: write.Delta}
	}
	request := &bigtablepb.ReadModifyWriteRowRequest{TableName: s.tableName, RowKey: []byte(write.Key), Rules: []*bigtablepb.ReadModifyWriteRule{rule}}
	reply.Err = s.repeatAttempts(ctx, true, false, func(ctx context.Context, stub bigtablepb.BigtableClient, options ...grpc.CallOption) error {
		response, err := stub.ReadModifyWriteRow(ctx, request, options...)
		var stored client.Row
		for _, family := range response.GetRow().GetFamilies() {
			for _, column := range family.Columns {
				stored.Cells = append(stored.Cells, client.Cell{Family: []byte(family.Name), Qualifier: column.Qualifier, Value: column.Cells[0].Value})
			}
		}
		written, decodeErr := decodeRow(stored)
		reply.Counter, reply.List = written.Counter, written.List
		return cmp.Or(err, decodeErr)
	})
	return reply
}

// compareAndSet leaves the family out of half of its predicates. The owner
// evaluates one that has it, and the adapter one that has not.
func (s *bigtableStore) compareAndSet(ctx context.Context, write Write) (reply Reply) {
	filters := []*bigtablepb.RowFilter{
		{Filter: &bigtablepb.RowFilter_FamilyNameRegexFilter{FamilyNameRegexFilter: stateFamily}},
		{Filter: &bigtablepb.RowFilter_ColumnQualifierRegexFilter{ColumnQualifierRegexFilter: []byte(registerQualifier)}},
		{Filter: &bigtablepb.RowFilter_CellsPerColumnLimitFilter{CellsPerColumnLimitFilter: 1}},
	}[mathrand.IntN(2):]
	request := &bigtablepb.CheckAndMutateRowRequest{TableName: s.tableName, RowKey: []byte(write.Key)}
	if set := []*bigtablepb.Mutation{buildSetCell(stateFamily, registerQualifier, write.Mutation)}; write.Expected == "" {
		request.FalseMutations = set
	} else {
		request.TrueMutations = set
		filters = append(filters, buildValueFilter(write.Expected))
	}
	request.PredicateFilter = &bigtablepb.RowFilter{Filter: &bigtablepb.RowFilter_Chain_{Chain: &bigtablepb.RowFilter_Chain{Filters: filters}}}
	reply.Err = s.repeatAttempts(ctx, true, false, func(ctx context.Context, stub bigtablepb.BigtableClient, options ...grpc.CallOption) error {
		response, err := stub.CheckAndMutateRow(ctx, request, options...)
		reply.IsSwapped = err == nil && response.PredicateMatched == (write.Expected != "")
		return err
	})
	return reply
}

// buildValueFilter matches the stored form of value. A long one would exceed the
// size limit of a filter, and is identified by the part before its padding.
func buildValueFilter(value string) *bigtablepb.RowFilter {
	pattern := regexp.QuoteMeta(string(padValue(value)))
	if len(pattern) > longPaddingBytes {
		pattern = regexp.QuoteMeta(value+paddingSeparator) + `\C*`
	}
	return &bigtablepb.RowFilter{Filter: &bigtablepb.RowFilter_ValueRegexFilter{ValueRegexFilter: []byte(pattern)}}
}

// buildEntry gives an unconditional write a token, half of them a start time.
func buildEntry(write Write) *bigtablepb.MutateRowsRequest_Entry {
	entry := &bigtablepb.MutateRowsRequest_Entry{RowKey: []byte(write.Key), Idempotency: &bigtablepb.Idempotency{Token: []byte(rand.Text())}}
	if mathrand.IntN(2) == 0 {
		entry.Idempotency.StartTime = timestamppb.Now()
	}
	first := &bigtablepb.Mutation{Mutation: &bigtablepb.Mutation_DeleteFromRow_{DeleteFromRow: &bigtablepb.Mutation_DeleteFromRow{}}}
	left, right := buildSetCell(leftFamily, pairQualifier, write.Mutation), buildSetCell(rightFamily, pairQualifier, write.Mutation)
	entry.Mutations = []*bigtablepb.Mutation{first}
	switch write.Action {
	case history.ActionReplace, history.ActionReplaceExpired:
		entry.Mutations = append(entry.Mutations, buildSetCell(stateFamily, registerQualifier, write.Mutation), left, right)
	case history.ActionPut:
		entry.Mutations = []*bigtablepb.Mutation{left, right}
	case history.ActionDeleteFamily:
		first.Mutation = &bigtablepb.Mutation_DeleteFromFamily_{DeleteFromFamily: &bigtablepb.Mutation_DeleteFromFamily{FamilyName: stateFamily}}
	case history.ActionDeleteRegister:
		first.Mutation = &bigtablepb.Mutation_DeleteFromColumn_{DeleteFromColumn: &bigtablepb.Mutation_DeleteFromColumn{
			FamilyName: stateFamily, ColumnQualifier: []byte(registerQualifier),
		}}
	}
	return entry
}

func buildSetCell(family, qualifier string, mutation history.Mutation) *bigtablepb.Mutation {
	return &bigtablepb.Mutation{Mutation: &bigtablepb.Mutation_SetCell_{SetCell: &bigtablepb.Mutation_SetCell{
		FamilyName: family, ColumnQualifier: []byte(qualifier), TimestampMicros: cmp.Or(mutation.Timestamp, -1), Value: padValue(mutation.Value),
	}}}
}
