package bigtable

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/filter"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/pending"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	// The entries of a reply have omittedErrorText once their texts exceed maxErrorTextBytes.
	// That keeps row.MaxOperationCount failed entries under the 4 MiB that clients accept.
	maxErrorTextBytes = 1 << 20
	omittedErrorText  = "text omitted"
	// A check-and-mutate whose row changes between its read and its write tries
	// again up to maxCheckAttemptCount times.
	maxCheckAttemptCount = 100
)

var errOvertakenEntry = errors.New("a retry would follow a later entry of the same row")

// MutateRow changes one row atomically.
func (s *dataService) MutateRow(ctx context.Context, request *bigtablepb.MutateRowRequest) (_ *bigtablepb.MutateRowResponse, err error) {
	defer func() { err = markUnrepeatableCall(ctx, err, request) }()
	table, err := s.openTable(ctx, request)
	if err != nil {
		return nil, parseAttempt(ctx).markRefusal(err)
	}
	mutation, err := table.convertWrite(request)
	if err != nil {
		return nil, parseAttempt(ctx).markRefusal(err)
	}
	writes := []pending.Write{{Mutation: mutation}}
	call, err := s.applyWrites(ctx, table, []rowWrite{request}, writes)
	if err != nil {
		return nil, err
	}
	defer call.Finish()
	sendHeaderBeforeUnknown(ctx, writes[0].Err)
	return &bigtablepb.MutateRowResponse{}, writes[0].Err
}

// sendHeaderBeforeUnknown lets a proxy confirm the unknown outcome err of a unary call. After
// a reply of only trailers, nginx closes its connection without answering the ping.
func sendHeaderBeforeUnknown(ctx context.Context, err error) {
	if errors.Is(err, client.ErrOutcomeUnknown) {
		_ = grpc.SendHeader(ctx, nil) // A failure loses the reply.
	}
}

// MutateRows applies each entry atomically, and those of one row in order. Once
// it has started to write it fails only entries, because after an error of the
// whole call clients send all of them again. The reply is one message, because a client
// that receives only some outcomes resends the other entries, which no claim identifies.
func (s *dataService) MutateRows(request *bigtablepb.MutateRowsRequest, stream bigtablepb.Bigtable_MutateRowsServer) (err error) {
	defer func() { err = markUnrepeatableCall(stream.Context(), err, request.Entries...) }()
	ctx, cancel := reserveReplyTime(stream.Context())
	defer cancel()
	table, err := s.openTable(ctx, request)
	if err != nil {
		return parseAttempt(ctx).markRefusal(err)
	}
	operationCount := countOperations(request.Entries)
	if operationCount == 0 || operationCount > row.MaxOperationCount {
		return newInvalidError("request has %d mutations, expected 1 to %d", operationCount, row.MaxOperationCount)
	}
	outcomes, success := make([]*bigtablepb.MutateRowsResponse_Entry, len(request.Entries)), &statuspb.Status{}
	errorTextBytes := 0
	setOutcome := func(index int, err error) {
		outcome := cmp.Or(convertError(err).Proto(), success)
		if errorTextBytes += len(outcome.Message); err != nil && errorTextBytes > maxErrorTextBytes {
			outcome.Message = omittedErrorText
		}
		outcomes[index] = &bigtablepb.MutateRowsResponse_Entry{Index: int64(index), Status: outcome}
	}
	sources, writes, indexes := make([]rowWrite, 0, len(outcomes)), make([]pending.Write, 0, len(outcomes)), make([]int, 0, len(outcomes))
	mayBeUnread := mayLeaveReplyUnread(ctx)
	for index, entry := range request.Entries {
		mutation, err := table.convertWrite(entry)
		if classifyError(err) == codes.Unavailable { // Without this entry, the call would have another hash than its other attempts.
			return err
		}
		if err != nil {
			setOutcome(index, parseAttempt(ctx).markRefusal(err))
			continue
		}
		write := pending.Write{Mutation: mutation, MayBeUnread: mayBeUnread && isRepeatable(entry)}
		sources, writes, indexes = append(sources, entry), append(writes, write), append(indexes, index)
	}
	call, err := s.applyWrites(ctx, table, sources, writes)
	if err != nil {
		return err
	}
	defer call.Finish()
	if err := cmp.Or(findTableError(writes), findUnavailableError(sources, writes)); err != nil {
		return err
	}
	for writeIndex, write := range writes {
		setOutcome(indexes[writeIndex], write.Err)
	}
	for _, index := range listOvertakenIndexes(request.Entries, outcomes) {
		setOutcome(index, parseAttempt(ctx).markRefusal(fmt.Errorf("%s: %w", outcomes[index].Status.Message, errOvertakenEntry)))
	}
	return stream.Send(&bigtablepb.MutateRowsResponse{Entries: outcomes})
}

// listOvertakenIndexes returns the entries that a client would retry after a later entry of their row may have applied.
func listOvertakenIndexes(entries []*bigtablepb.MutateRowsRequest_Entry, outcomes []*bigtablepb.MutateRowsResponse_Entry) (indexes []int) {
	retryableIndexes := map[string][]int{}
	for index, entry := range entries {
		switch codes.Code(outcomes[index].Status.Code) {
		case codes.Unavailable, codes.ResourceExhausted, codes.Aborted:
			retryableIndexes[string(entry.RowKey)] = append(retryableIndexes[string(entry.RowKey)], index)
		case codes.OK, codes.Unknown:
			indexes = append(indexes, retryableIndexes[string(entry.RowKey)]...)
			delete(retryableIndexes, string(entry.RowKey))
		}
	}
	return indexes
}

// findTableError returns an error if every mutation was refused because the table
// is missing or the caller lacks the right. Bigtable then fails the whole call.
func findTableError(writes []pending.Write) (err error) {
	for _, write := range writes {
		err = write.Err
		if errors.Is(err, client.ErrOutcomeUnknown) || !errors.Is(err, client.ErrTableNotFound) && !errors.Is(err, client.ErrPermissionDenied) {
			return nil
		}
	}
	return err
}

// findUnavailableError returns an error if every write is unavailable, and one of sources is not repeatable.
// After errors of the entries, the Go client would resend only the others, which no claim identifies.
func findUnavailableError(sources []rowWrite, writes []pending.Write) error {
	if slices.ContainsFunc(writes, func(write pending.Write) bool { return classifyError(write.Err) != codes.Unavailable }) ||
		!slices.ContainsFunc(sources, func(source rowWrite) bool { return !isRepeatable(source) }) {
		return nil
	}
	return writes[0].Err
}

// countOperations counts an entry without mutations as one operation.
func countOperations(entries []*bigtablepb.MutateRowsRequest_Entry) (operationCount int) {
	for _, entry := range entries {
		operationCount += max(len(entry.Mutations), 1)
	}
	return operationCount
}

// CheckAndMutateRow applies one of two lists of mutations, atomically with the
// evaluation of a predicate filter.
func (s *dataService) CheckAndMutateRow(ctx context.Context, request *bigtablepb.CheckAndMutateRowRequest) (*bigtablepb.CheckAndMutateRowResponse, error) {
	table, err := s.openTable(ctx, request)
	if err != nil {
		return nil, err
	}
	var response *bigtablepb.CheckAndMutateRowResponse
	err = s.applyWithClaim(ctx, table.Table, request, request.RowKey, func() (err error) {
		response, err = s.checkAndMutate(ctx, table, request)
		return err
	})
	return response, err
}

func (s *Server) checkAndMutate(ctx context.Context, table openedTable, request *bigtablepb.CheckAndMutateRowRequest) (*bigtablepb.CheckAndMutateRowResponse, error) {
	if len(request.TrueMutations)+len(request.FalseMutations) == 0 {
		return nil, newInvalidError("true_mutations and false_mutations are both empty")
	}
	plan, err := filter.Compile(request.PredicateFilter)
	if err != nil {
		return nil, err
	}
	mutation := client.NewMutation(request.RowKey)
	if err := cmp.Or(table.addOperations(mutation, request.TrueMutations, request.FalseMutations...), table.addOperations(mutation.Else(), request.FalseMutations, request.TrueMutations...)); err != nil {
		return nil, err
	}
	if condition, exists := plan.ConvertToCondition(); exists && plan.SelectsNamedFamilies() {
		// A missing family is no error if the predicate has it among alternatives.
		if result, err := table.Mutate(ctx, mutation.If(condition)); classifyError(err) != codes.NotFound {
			return &bigtablepb.CheckAndMutateRowResponse{PredicateMatched: result.Matched}, err
		}
	}
	if len(plan.NamedFamilies) > 0 {
		if err := checkFamilies(ctx, table.Table, request.RowKey, plan.NamedFamilies); err != nil {
			return nil, err
		}
	}
	plan.NarrowToPredicate()
	memory := s.budget.Work.NewReservation()
	defer memory.Release()
	table.Table = admitDecodedRows(table.Table, s.budget, func(byteCount int) error {
		err := memory.Charge(byteCount)
		if err == nil {
			memory.Uncharge(byteCount) // The charge for the decoded row reuses it.
		}
		return err
	})
	backoff := clock.Backoff{Min: time.Millisecond, Max: 30 * time.Millisecond, Factor: 1.25}
	for range maxCheckAttemptCount {
		if isMatch, isDone, err := table.tryCheckAndMutate(ctx, &plan, request, &memory); isDone || err != nil {
			return &bigtablepb.CheckAndMutateRowResponse{PredicateMatched: isMatch}, err
		}
		backoff.Sleep(ctx)
	}
	return nil, status.Errorf(codes.Aborted, "row %.64q changed during each of %d evaluations of the predicate", request.RowKey, maxCheckAttemptCount)
}

// predicateResult is valid as long as its condition holds.
type predicateResult struct {
	isMatch   bool
	condition client.Condition
}

func (t openedTable) evaluatePredicate(ctx context.Context, plan *filter.Plan, key []byte, memory *admission.Reservation) (result predicateResult, _ error) {
	var current client.Row
	err := memory.Run(ctx, admissionTimeout, func() error {
		stored, err := t.Get(ctx, key, &plan.Selection)
		if isUnknownFamily(err) {
			plan.ClearSelection()
			stored, err = t.Get(ctx, key, nil)
		}
		if err := cmp.Or(err, memory.Charge(estimateRowBytes(stored))); err != nil {
			return err
		}
		current = stored
		return nil
	})
	if isRowTooLarge(err) && !plan.Selection.OmitValues {
		err = memory.Run(ctx, admissionTimeout, func() (err error) {
			result, err = t.evaluateWidePredicate(ctx, plan, key, memory)
			return err
		})
		return result, err
	}
	if err != nil {
		return result, err
	}
	cells, err := new(filter.Evaluator).FilterRow(ctx, plan, current)
	return predicateResult{len(cells) > 0, client.SelectionEquals(&plan.Selection, current)}, err
}

// tryCheckAndMutate evaluates the predicate here, and writes on the condition
// that the cells that it read have not changed since.
func (t openedTable) tryCheckAndMutate(
	ctx context.Context, plan *filter.Plan, request *bigtablepb.CheckAndMutateRowRequest, memory *admission.Reservation,
) (isMatch, isDone bool, err error) {
	evaluated, err := t.evaluatePredicate(ctx, plan, request.RowKey, memory)
	if errors.Is(err, client.ErrConflict) { // The pin of a wide row has ended.
		return false, false, nil
	}
	operations := request.FalseMutations
	isMatch = evaluated.isMatch
	if isMatch {
		operations = request.TrueMutations
	}
	if err != nil || len(operations) == 0 {
		return isMatch, true, err
	}
	mutation := client.NewMutation(request.RowKey).If(evaluated.condition)
	if err := t.addOperations(mutation, operations); err != nil {
		return false, false, err
	}
	result, err := t.Mutate(ctx, mutation)
	return isMatch, result.Matched, err
}

// ReadModifyWriteRow appends and increments atomically, and returns the last
// cell that it wrote in each column.
func (s *dataService) ReadModifyWriteRow(ctx context.Context, request *bigtablepb.ReadModifyWriteRowRequest) (*bigtablepb.ReadModifyWriteRowResponse, error) {
	table, err := s.openTable(ctx, request)
	if err != nil {
		return nil, err
	}
	if len(request.Rules) == 0 {
		return nil, newInvalidError("rules is empty")
	}
	mutation := client.NewMutation(request.RowKey)
	for index, source := range request.Rules {
		switch rule := source.Rule.(type) {
		case *bigtablepb.ReadModifyWriteRule_AppendValue:
			mutation.Append(source.FamilyName, string(source.ColumnQualifier), rule.AppendValue)
		case *bigtablepb.ReadModifyWriteRule_IncrementAmount:
			mutation.Increment(source.FamilyName, string(source.ColumnQualifier), rule.IncrementAmount)
		default:
			return nil, newInvalidError("rule %d has neither append_value nor increment_amount", index)
		}
	}
	var result client.Result
	err = s.applyWithClaim(ctx, table.Table, request, request.RowKey, func() (err error) {
		result, err = table.Mutate(ctx, extension.RoundToMilliseconds(mutation)) // as Google's clients round their clocks
		return err
	})
	return &bigtablepb.ReadModifyWriteRowResponse{Row: convertWrittenCells(request.RowKey, result.Cells)}, err
}

func convertWrittenCells(key []byte, cells []client.Cell) *bigtablepb.Row {
	slices.Reverse(cells)
	slices.SortStableFunc(cells, func(a, b client.Cell) int { return a.GetColumn().Compare(b.GetColumn()) })
	converted := &bigtablepb.Row{Key: key}
	var family *bigtablepb.Family
	for _, cell := range slices.CompactFunc(cells, func(a, b client.Cell) bool { return a.GetColumn().Compare(b.GetColumn()) == 0 }) {
		if family.GetName() != string(cell.Family) {
			family = &bigtablepb.Family{Name: string(cell.Family)}
			converted.Families = append(converted.Families, family)
		}
		family.Columns = append(family.Columns, &bigtablepb.Column{
			Qualifier: cell.Qualifier, Cells: []*bigtablepb.Cell{{TimestampMicros: cell.Timestamp, Value: cell.Value}},
		})
	}
	return converted
}
