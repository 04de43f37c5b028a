package sql

import (
	"context"
	"errors"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// planOptions select a slower plan, for an execution whose input is too large for the usual one. The planner has no statistics.
type planOptions struct {
	// keepsConstantsLocal sends the servers no list or text that does not become key ranges.
	keepsConstantsLocal bool
	// savesMemory reads more, so that sorts and joins hold only a part of their input.
	savesMemory bool
	// joinsSubqueries makes IN with a subquery a join, which savesMemory can divide into batches.
	joinsSubqueries bool
	// readsForward finds the latest time of each meter among all of its rows, so that the groups ascend.
	readsForward bool
}

// planSummary is what the optimizer has done under its options.
type planSummary struct {
	planOptions
	// sentConstants are the lists and texts of the servers' predicates.
	sentConstants []*expression
	sendingScans  []*scanNode
	// effective has the options for memory that have changed the plan.
	effective planOptions
}

var errLongConstants = errors.New("the constants exceed the limits of a request")

// checkConstants builds the requests only if their constants come near a limit. A FILTER may be that of two partial aggregates.
func (x *execution) checkConstants(plan *planSummary) {
	valueCount, byteCount := 0, 0
	for _, e := range plan.sentConstants {
		constant := x.evaluate(e)
		valueCount, byteCount = valueCount+len(constant.GetElements()), byteCount+constant.CountIndirectBytes()-len(constant.GetElements())*value.CountBytes(value.Null)
	}
	isNearLimit := valueCount > aggregate.MaxConstantCount/2-aggregate.MaxTermCount || byteCount > aggregate.MaxSelectBytes/4
	if isNearLimit && slices.ContainsFunc(plan.sendingScans, func(scan *scanNode) bool { return !scan.fitsRequest(x) }) {
		panic(value.WrapError(value.ProgramLimitExceeded, errLongConstants))
	}
}

// fitsRequest reports whether the servers accept the constants that do not become key ranges. Each predicate that
// depends on other rows counts as a join's keys, and makes the result false if it has such constants too.
func (n *scanNode) fitsRequest(x *execution) bool {
	known := *n
	known.predicates, known.keyFilters = nil, nil
	for _, predicate := range n.predicates {
		if n.suppliesAllSlots(predicate.condition) {
			known.predicates = append(known.predicates, predicate)
		} else if predicate.sendsConstants {
			return false
		}
	}
	query, omittedCount := known.buildSelect(x, nil), len(n.predicates)-len(known.predicates)
	plan, err := aggregate.NewPlan(query)
	if err != nil {
		return false
	}
	conjuncts := []aggregate.Predicate{{Operator: aggregate.OperatorIn, Values: make([]schema.Value, omittedCount*maxListLength)}}
	if plan.Filter != nil {
		conjuncts = append(conjuncts, *plan.Filter)
	}
	plan.Filter = new(combinePredicates(aggregate.OperatorAnd, conjuncts))
	encoding, err := plan.Encode()
	if err == nil {
		_, err = aggregate.DecodePlan(encoding, nil)
	}
	return err == nil && len(encoding)+omittedCount*maxJoinKeyBytes <= aggregate.MaxSelectBytes
}

// executeQuery changes to a plan with other options if the statement's fails before its first row.
func (s *Statement) executeQuery(ctx context.Context, parameters []value.Value, checksTables bool, emitRow func([]value.Value)) (tag string, err error) {
	planMemory := s.session.newPlanBudget()
	defer planMemory.ReleaseAll()
	for query, hasEmitted := s.query, false; ; planMemory.reserveBytes(query.byteCount) {
		tag, err = s.executePlan(ctx, query, parameters, checksTables, func(row []value.Value) {
			hasEmitted = true
			emitRow(row)
		})
		if err == nil || hasEmitted {
			return tag, err
		}
		if query = s.planFallback(ctx, query, err); query == nil {
			return tag, err
		}
	}
}

// planFallback returns nil if no further option can avoid err.
func (s *Statement) planFallback(ctx context.Context, failed *boundQuery, err error) *boundQuery {
	options := failed.planOptions
	planWith := func(option *bool) *boundQuery {
		*option = true
		return s.session.bindStatement(ctx, s.tree, s.ParameterTypes, bindOptions{planOptions: options, tables: failed.tables, literalClock: failed.literalClock}).query
	}
	if errors.Is(err, errLongConstants) && !options.keepsConstantsLocal {
		return planWith(&options.keepsConstantsLocal)
	}
	if value.WrapError(value.SystemError, err).Code != value.OutOfMemory || len(failed.tables) == 0 {
		return nil
	}
	for _, selectOption := range []func(*planOptions) *bool{
		func(o *planOptions) *bool { return &o.savesMemory },
		func(o *planOptions) *bool { return &o.joinsSubqueries },
		func(o *planOptions) *bool { return &o.readsForward },
	} {
		if option := selectOption(&options); !*option {
			if query := planWith(option); *selectOption(&query.effective) {
				return query
			}
		}
	}
	return nil
}
