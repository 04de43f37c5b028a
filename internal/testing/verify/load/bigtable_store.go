package load

import (
	"cmp"
	"context"
	"errors"
	"io"
	mathrand "math/rand/v2"
	"regexp"
	"slices"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/testing/verify/history"
)

const serverTimestamp = -1

// bigtableStore is the Store of the Bigtable API.
type bigtableStore struct {
	// Store is native, and serves DeleteRange: Bigtable deletes only by prefix.
	Store
	*bigtableCaller
	tableName string
}

// OpenBigtableStore is an Options.OpenStore for the Bigtable API. The clients take the
// retry policies in turn. The last one is native, so that it overwrites and deletes
// what the others resend while the gateway is down.
func OpenBigtableStore(config client.Config, tableName, gatewayAddress string, clientIndex int) (Store, error) {
	const nativeClientIndex = 7
	if clientIndex == nativeClientIndex {
		return openNativeStore(config, tableName, "")
	}
	if gatewayAddress == "" {
		return nil, errors.New("--cluster with --api bigtable needs --gateway")
	}
	native, err := client.Open(config)
	if err != nil {
		return nil, err
	}
	caller, err := dialBigtable(config, gatewayAddress, clientIndex)
	if err != nil {
		return nil, errors.Join(err, native.Close())
	}
	return &bigtableStore{nativeStore{native, native.Table(tableName)}, caller, "projects/p/instances/i/tables/" + tableName}, nil
}

func (s *bigtableStore) Close() error { return errors.Join(s.Store.Close(), s.connection.Close()) }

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
			keys.Limit = max(keys.Limit-1, 0)
			if keys.Reverse {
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
			stored.Cells = append(stored.Cells, cell)
			if !chunk.GetCommitRow() {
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
	var pending []pendingEntry
	for index, write := range writes {
		switch write.Action {
		case history.ActionIncrement, history.ActionAppend:
			replies[index] = s.modifyRow(ctx, write)
		case history.ActionCompareAndSet:
			replies[index] = s.compareAndSet(ctx, write)
		default:
			pending = append(pending, pendingEntry{s.buildEntry(write), &replies[index]})
			replies[index].IsOrdered, replies[index].LacksRequestID = true, s.usesGoogleRetries && !s.usesCookies
		}
	}
	if len(pending) == 0 {
		return replies
	}
	err := s.repeatAttempts(ctx, true, true, func(ctx context.Context, stub bigtablepb.BigtableClient, options ...grpc.CallOption) (err error) {
		pending, err = s.sendEntries(ctx, stub, pending, options)
		return err
	})
	for _, failed := range pending {
		failed.reply.Err = err
	}
	return replies
}

type pendingEntry struct {
	entry *bigtablepb.MutateRowsRequest_Entry
	reply *Reply
}

// sendEntries returns the entries that its error applies to. That error is Unknown
// if that of any entry is.
func (s *bigtableStore) sendEntries(ctx context.Context, stub bigtablepb.BigtableClient, pending []pendingEntry, options []grpc.CallOption) ([]pendingEntry, error) {
	// The gateway takes every caller here for Go's client, which never resends a MutateRow with a server timestamp.
	if entry := pending[0].entry; len(pending) == 1 && (!s.usesCookies || !slices.ContainsFunc(entry.Mutations, hasServerTimestamp)) {
		_, err := stub.MutateRow(ctx, &bigtablepb.MutateRowRequest{
			TableName: s.tableName, RowKey: entry.RowKey, Mutations: entry.Mutations, Idempotency: entry.Idempotency,
		}, options...)
		return pending, err
	}
	request := &bigtablepb.MutateRowsRequest{TableName: s.tableName}
	for _, next := range pending {
		request.Entries = append(request.Entries, next.entry)
	}
	stream, err := stub.MutateRows(ctx, request, options...)
	var entryErr error
	for err == nil {
		var response *bigtablepb.MutateRowsResponse
		response, err = stream.Recv()
		for _, outcome := range response.GetEntries() {
			if failure := status.ErrorProto(outcome.Status); failure == nil {
				pending = slices.DeleteFunc(pending, func(sent pendingEntry) bool { return sent.entry == request.Entries[outcome.Index] })
			} else if status.Code(entryErr) != codes.Unknown {
				entryErr = failure
			}
		}
	}
	if errors.Is(err, io.EOF) || len(pending) == 0 {
		return pending, entryErr
	}
	return pending, err
}

func hasServerTimestamp(operation *bigtablepb.Mutation) bool {
	return operation.GetSetCell().GetTimestampMicros() == serverTimestamp
}

func (s *bigtableStore) modifyRow(ctx context.Context, write Write) (reply Reply) {
	rule := &bigtablepb.ReadModifyWriteRule{FamilyName: stateFamily, ColumnQualifier: []byte(listQualifier)}
	rule.Rule = (&bigtablepb.ReadModifyWriteRule_AppendValue{AppendValue: []byte(write.Value)})
	if write.Action == history.ActionIncrement {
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

func (s *bigtableStore) buildEntry(write Write) *bigtablepb.MutateRowsRequest_Entry {
	entry := &bigtablepb.MutateRowsRequest_Entry{RowKey: []byte(write.Key), Idempotency: s.issueToken()}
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
		FamilyName: family, ColumnQualifier: []byte(qualifier), TimestampMicros: cmp.Or(mutation.Timestamp, serverTimestamp), Value: padValue(mutation.Value),
	}}}
}
