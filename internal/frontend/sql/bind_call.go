package sql

import (
	"cmp"
	"slices"

	"github.com/multigres/multigres/go/common/parser/ast"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

// selectCalls collects the aggregate and window calls of one SELECT.
type selectCalls struct {
	// inputSlots are those of its FROM clause.
	inputSlots   slotSet
	aggregates   []*aggregateCall
	windows      []*windowNode
	namedWindows map[string]*ast.WindowDef
	// usedWindowNames has those of namedWindows that are bound, and so checked.
	usedWindowNames map[string]bool
	sets            []*functionNode
	// allowedSetCall is the node of the current output column that may return a set.
	allowedSetCall ast.Node
}

func (b *binder) bindFunctionCall(s *scope, tree *ast.FuncCall) *expression {
	name := getSystemName(tree.Funcname)
	refuseIf(tree.FuncVariadic, "VARIADIC")
	aggregateCount, windowCount := s.aggregateUseCount, s.windowUseCount
	arguments := mapSlice(getItems(tree.Args), func(argument ast.Node) *expression {
		if row, isRow := removeParentheses(argument).(*ast.RowExpr); isRow && name == "count" {
			return b.newRow(b.bindExpressions(s, getItems(row.Args)))
		}
		return b.bindExpression(s, argument)
	})
	order := b.bindSortKeys(tree.AggOrder, func(key ast.Node) *expression {
		bound := b.bindExpression(s, key)
		refuseIf(tree.AggWithinGroup && bound.resultType == value.Unknown, "WITHIN GROUP with an untyped literal")
		return bound
	})
	filter := b.bindCondition(s, "FILTER", tree.AggFilter)
	if name == "count" && tree.AggStar {
		arguments = append(arguments, newLiteral(value.Boolean, value.NewBoolean(true)))
	} else if name == "count" && len(arguments) == 1 {
		arguments[0] = b.resolveUnknown(requireTyped(arguments[0]))
	}
	if tree.AggWithinGroup {
		arguments = append(arguments, order.expressions...)
	}
	resolved := b.resolveFunction(name, arguments)
	b.readsSettings = b.readsSettings || name == "current_setting"
	aggregate := resolved.function.Aggregate
	isOrderedSet := aggregate != nil && aggregate.IsOrderedSet
	if tree.AggStar && name != "count" || tree.AggWithinGroup != isOrderedSet || aggregate == nil && (tree.AggDistinct || tree.AggOrder != nil || filter != nil) ||
		resolved.function.IsWindow && tree.Over == nil || aggregate == nil && !resolved.function.IsWindow && tree.Over != nil {
		panic(value.Errorf(value.WrongObjectType, "the *, DISTINCT, ORDER BY, WITHIN GROUP, FILTER or OVER clauses do not fit the function %s", name))
	}
	if resolved.function.Generate != nil {
		refuseIf(s.calls == nil || s.calls.allowedSetCall != tree, name+" inside an expression")
		return b.addSetCall(s.calls, &resolved)
	}
	if resolved.function.Call != nil {
		bound := b.buildExpression(resolved)
		if resolved.function.HasSideEffect { // Elsewhere a plan may skip it, or evaluate it before a condition.
			refuseIf(!s.allowsWindows || b.depth > 3, name+" outside the outermost select list")
			bound.isConstant, bound.isLiteral = false, false
		}
		return bound
	}
	call := &aggregateCall{function: resolved.function, arguments: resolved.arguments, filter: filter, isDistinct: tree.AggDistinct, order: order}
	b.addLiterals(call.arguments...)
	if tree.Over != nil {
		refuseIf(tree.AggDistinct || tree.AggOrder != nil, "DISTINCT, ORDER BY or WITHIN GROUP in a window function")
		call.result = b.newSlot(name, resolved.resultType)
		b.bindWindowCall(s, call, tree.Over)
		if s.windowUseCount++; !s.allowsWindows || s.windowUseCount > windowCount+1 {
			panic(value.Errorf(value.WindowingError, "the window function %s is not allowed here", name))
		}
		return call.result
	}
	if s.aggregateUseCount++; s.calls == nil || s.aggregateUseCount > aggregateCount+1 || s.windowUseCount > windowCount {
		panic(value.Errorf(value.GroupingError, "the aggregate function %s is not allowed here", name))
	}
	return b.addAggregateCall(s.calls, call, resolved.resultType)
}

func (b *binder) addAggregateCall(calls *selectCalls, call *aggregateCall, resultType *value.Type) *expression {
	reads := slotSet{}.addReads(call.listExpressions()...)
	refuseIf(len(reads) > 0 && len(reads.intersectSet(calls.inputSlots)) == 0, "an aggregate over the columns of an outer query")
	if call.function.Aggregate.IsOrderedSet {
		slices.Reverse(call.arguments)
		refuseIf(len(call.order.expressions) != 1 || call.isDistinct, "WITHIN GROUP with several columns or DISTINCT")
		refuseIf(len(call.arguments) > 1 && !call.arguments[1].isConstant, "a percentile's fraction that depends on a column")
		call.order.expressions = call.arguments[:1]
	} else if call.isDistinct {
		if slices.ContainsFunc(call.order.expressions, func(key *expression) bool { return findAsWritten(call.arguments, key) < 0 }) {
			panic(value.Errorf(value.InvalidColumnReference, "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list"))
		}
		call.order = call.order.appendAscending(call.arguments...)
	}
	b.countWork(len(calls.aggregates))
	for _, existing := range calls.aggregates {
		if existing.function == call.function && existing.isDistinct == call.isDistinct && existing.order.isEqualTo(call.order) &&
			slices.EqualFunc(existing.listExpressions(), call.listExpressions(), isEqual) {
			return existing.result
		}
	}
	call.result = b.newSlot(describeAggregate(call), resultType)
	calls.aggregates = append(calls.aggregates, call)
	checkColumnCount(len(calls.aggregates))
	return call.result
}

func (b *binder) bindSortKeys(list *ast.NodeList, bindKey func(ast.Node) *expression) (order sortOrder) {
	checkColumnCount(len(getItems(list)))
	for _, item := range getItems(list) {
		key := item.(*ast.SortBy)
		refuseIf(key.SortbyDir == ast.SORTBY_USING, "ORDER BY with USING")
		isDescending := key.SortbyDir == ast.SORTBY_DESC
		areNullsFirst := key.SortbyNulls == ast.SORTBY_NULLS_FIRST || isDescending && key.SortbyNulls != ast.SORTBY_NULLS_LAST
		order.expressions = append(order.expressions, b.resolveUnknown(bindKey(key.Node)))
		order.directions = append(order.directions, direction{isDescending, areNullsFirst})
	}
	return order
}

// resolveWindow merges definition with the named window that it refers to.
func (c *selectCalls) resolveWindow(definition *ast.WindowDef) *ast.WindowDef {
	if definition.Refname == "" {
		return definition
	}
	named := c.namedWindows[definition.Refname]
	if named == nil {
		panic(value.Errorf(value.UndefinedObject, "window %q does not exist", definition.Refname))
	}
	c.usedWindowNames[definition.Refname] = true
	hasFrame := definition.FrameOptions&ast.FRAMEOPTION_NONDEFAULT != 0
	if definition.PartitionClause == nil && definition.OrderClause == nil && !hasFrame && definition.Name == "" {
		return named
	}
	if definition.PartitionClause != nil || definition.OrderClause != nil && named.OrderClause != nil || named.FrameOptions&ast.FRAMEOPTION_NONDEFAULT != 0 {
		panic(value.Errorf(value.WindowingError, "cannot override a clause of window %q", definition.Refname))
	}
	merged := *definition
	if merged.PartitionClause = named.PartitionClause; named.OrderClause != nil {
		merged.OrderClause = named.OrderClause
	}
	return &merged
}

func (b *binder) bindWindowCall(s *scope, call *aggregateCall, definition *ast.WindowDef) {
	if !s.allowsWindows {
		return
	}
	definition = s.calls.resolveWindow(definition)
	s.allowsWindows = false
	partition := mapSlice(b.bindExpressions(s, getItems(definition.PartitionClause)), b.resolveUnknown)
	order := b.bindSortKeys(definition.OrderClause, func(key ast.Node) *expression { return b.bindExpression(s, key) })
	s.allowsWindows = true
	options := definition.FrameOptions
	refuseIf(options&(ast.FRAMEOPTION_GROUPS|ast.FRAMEOPTION_EXCLUDE_CURRENT_ROW|ast.FRAMEOPTION_EXCLUDE_GROUP|ast.FRAMEOPTION_EXCLUDE_TIES) != 0, "a frame with GROUPS or EXCLUDE")
	if len(order.expressions) == 1 && order.expressions[0].resultType == value.Date && options&ast.FRAMEOPTION_RANGE != 0 && cmp.Or(definition.StartOffset, definition.EndOffset) != nil {
		order.expressions[0] = b.castTo(order.expressions[0], value.Timestamp)
	}
	bound := &windowCall{aggregateCall: call, countsRows: options&ast.FRAMEOPTION_ROWS != 0}
	for index, offset := range []ast.Node{definition.StartOffset, definition.EndOffset} {
		edge := &bound.edges[index]
		edge.isUnbounded = options>>index&(ast.FRAMEOPTION_START_UNBOUNDED_PRECEDING|ast.FRAMEOPTION_START_UNBOUNDED_FOLLOWING) != 0
		edge.isPreceding = options>>index&ast.FRAMEOPTION_START_OFFSET_PRECEDING != 0
		if offset != nil {
			b.bindFrameOffset(edge, b.bindExpression(s, offset), bound.countsRows, order)
		}
	}
	order = sortOrder{}.appendAscending(partition...).appendOrder(order)
	b.countWork(len(s.calls.windows))
	index := slices.IndexFunc(s.calls.windows, func(w *windowNode) bool { return w.partitionKeyCount == len(partition) && w.order.isEqualTo(order) })
	if index < 0 {
		index, s.calls.windows = len(s.calls.windows), append(s.calls.windows, &windowNode{order: order, partitionKeyCount: len(partition)})
	}
	s.calls.windows[index].calls = append(s.calls.windows[index].calls, bound)
	if index >= maxDepth {
		panic(newDepthError())
	}
}

func (b *binder) bindFrameOffset(edge *frameEdge, offset *expression, countsRows bool, order sortOrder) {
	refuseIf(!offset.isConstant, "a frame offset that depends on a column")
	if countsRows {
		edge.offset = b.assignNumber(offset, value.Int8)
		return
	}
	if len(order.expressions) != 1 {
		panic(value.Errorf(value.WindowingError, "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column"))
	}
	key := order.expressions[0]
	offsetType := map[*value.Type]*value.Type{
		value.Int4: value.Int4, value.Int8: value.Int8, value.Numeric: value.Numeric, value.Timestamp: value.IntervalType, value.Timestamptz: value.IntervalType,
	}[key.resultType]
	refuseIf(offsetType == nil || !slices.Contains([]*value.Type{offsetType, value.Int4, value.Unknown}, offset.resultType), "RANGE with this offset for type "+key.resultType.SQLName)
	operator := "+"
	if edge.isPreceding != order.directions[0].isDescending {
		operator = "-"
	}
	edge.offset = b.requireType("RANGE", offset, offsetType)
	edge.shiftKey = b.resolveCall(operator, key, edge.offset).function
}
