package bigtable

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/filter"
)

// A check-and-mutate whose row changes between its read and its write tries again up to maxCheckAttemptCount times.
const maxCheckAttemptCount = 100

// CheckAndMutateRow applies one of two lists of mutations, atomically with the
// evaluation of a predicate filter.
func (s *dataService) CheckAndMutateRow(ctx context.Context, request *bigtablepb.CheckAndMutateRowRequest) (*bigtablepb.CheckAndMutateRowResponse, error) {
	table, err := s.openTable(ctx, request)
	if err != nil {
		return nil, err
	}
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
	result, err := table.Mutate(ctx, extension.RoundToMilliseconds(mutation)) // as Google's clients round their clocks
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
