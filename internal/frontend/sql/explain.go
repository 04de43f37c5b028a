package sql

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/function"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

// maxDescriptionBytes is where the text of an expression is cut.
const maxDescriptionBytes = 500

// An explainer collects the lines of a plan.
type explainer struct {
	x *execution
	// subqueries holds the plans of the expressions that were described, in the order of their numbers.
	subqueries []node
}

func explainPlan(x *execution, plan node, outputs []*expression, emitLine func(string)) {
	w := &explainer{x: x}
	isExplained := map[node]bool{}
	var explainTree func(n node, indentation, arrow string)
	explainTree = func(n node, indentation, arrow string) {
		lines, inputs := n.explainNode(w)
		emitLine(indentation + arrow + lines[0])
		indentation += strings.Repeat(" ", len(arrow)+2)
		for _, line := range lines[1:] {
			emitLine(indentation + line)
		}
		for _, input := range inputs {
			if !isExplained[input] { // The uses of a WITH query share its plan.
				isExplained[input] = true
				explainTree(input, indentation, "->  ")
			}
		}
	}
	explainTree(plan, "", "")
	w.describeList(outputs)
	for index := 0; index < len(w.subqueries); index++ {
		emitLine(fmt.Sprint("Subquery ", index+1))
		explainTree(w.subqueries[index], "  ", "->  ")
	}
}

func (w *explainer) describeList(expressions []*expression) string {
	return strings.Join(mapSlice(expressions, func(e *expression) string { return describeExpression(w, e) }), ", ")
}

func (w *explainer) describeConditions(conditions []*expression) string {
	return strings.Join(mapSlice(conditions, func(e *expression) string { return describeExpression(w, e) }), " AND ")
}

func (w *explainer) describeOrder(order sortOrder) string {
	keys := make([]string, len(order.expressions))
	for index, direction := range order.directions {
		keys[index] = describeExpression(w, order.expressions[index]) + map[[2]bool]string{
			{true, true}: " DESC", {true, false}: " DESC NULLS LAST", {false, true}: " NULLS FIRST",
		}[[2]bool{direction.isDescending, direction.areNullsFirst}]
	}
	return strings.Join(keys, ", ")
}

// describeExpression takes a nil explainer for the name of a slot.
func describeExpression(w *explainer, e *expression) string {
	if e.operation == slotOperation {
		return e.name
	}
	if w != nil {
		w.x.CheckCanceled()
	}
	if e.operation == literalOperation {
		return describeLiteral(w, e)
	}
	if e.subquery != nil && w != nil {
		if !slices.Contains(w.subqueries, e.subquery.plan) {
			w.subqueries = append(w.subqueries, e.subquery.plan)
		}
		return fmt.Sprintf("(subquery %d)", 1+slices.Index(w.subqueries, e.subquery.plan))
	}
	var arguments []string
	for byteCount := 0; len(arguments) < len(e.arguments) && byteCount < maxDescriptionBytes; byteCount += len(arguments[len(arguments)-1]) {
		arguments = append(arguments, describeExpression(w, e.arguments[len(arguments)]))
	}
	name := [...]string{andOperation: "AND", orOperation: "OR", notOperation: "NOT", isNullOperation: "is_null", caseOperation: "case",
		coalesceOperation: "coalesce", inOperation: "IN", subqueryOperation: "subquery"}[e.operation]
	if e.operation == anyOperation {
		name = e.function.Name + " ANY"
	} else if e.function != nil {
		name = e.function.Name
	}
	text := name + "(" + strings.Join(arguments, ", ") + ")"
	switch {
	case name == function.CastName && e.arguments[0].operation == literalOperation:
		text = arguments[0]
	case name == function.CastName:
		text = arguments[0] + "::" + e.resultType.Name
	case name == function.ArrayName:
		text = "(" + strings.Join(arguments, ", ") + ")"
	case name == sortName || e.operation == andOperation && len(arguments) == 1:
		text = arguments[0]
	case len(arguments) > 1 && (function.IsOperator(name) || name == strings.ToUpper(name)):
		text = "(" + strings.Join(arguments, " "+name+" ") + ")"
	}
	if len(text) > maxDescriptionBytes {
		return strings.ToValidUTF8(text[:maxDescriptionBytes], "") + "..."
	}
	return text
}

func describeLiteral(w *explainer, e *expression) string {
	if e.literal.IsNull() {
		return "NULL"
	}
	context := &value.Context{Location: value.FindLocation("UTC")}
	if w != nil {
		context = &w.x.Context
	}
	text := fmt.Sprintf("%.*s", maxDescriptionBytes, e.resultType.Format(context, e.literal))
	if e.resultType.Category == value.NumericCategory {
		return text
	}
	return "'" + text + "'"
}

func describeAggregate(call *aggregateCall) string {
	arguments := strings.Join(mapSlice(call.arguments, func(e *expression) string { return describeExpression(nil, e) }), ", ")
	if call.function.Name == "count" && call.arguments[0].isConstant {
		arguments = "*"
	}
	if call.isDistinct {
		arguments = "DISTINCT " + arguments
	}
	if call.filter != nil {
		arguments += ") FILTER (WHERE " + describeExpression(nil, call.filter)
	}
	return call.function.Name + "(" + arguments + ")"
}

func (n *filterNode) explainNode(w *explainer) ([]string, []node) {
	return []string{"Filter: " + w.describeConditions(n.conditions)}, []node{n.input}
}

func (n *projectNode) explainNode(w *explainer) ([]string, []node) {
	return []string{"Project: " + w.describeList(n.sources)}, []node{n.input}
}

func (n *unionNode) explainNode(*explainer) ([]string, []node) {
	return []string{"Append"}, n.inputs[:]
}

func (n *rowsNode) explainNode(*explainer) ([]string, []node) {
	if n.source != nil {
		return []string{"Rows of " + n.name + ", computed once"}, []node{n.source}
	}
	return []string{"Rows of " + n.name}, nil
}

func (n *functionNode) explainNode(w *explainer) ([]string, []node) {
	return []string{"Rows of " + describeExpression(w, n.call)}, nil
}

func (n *limitNode) explainNode(w *explainer) ([]string, []node) {
	text := "Limit " + describeExpression(w, n.count) + " offset " + describeExpression(w, n.offset)
	return []string{strings.NewReplacer(" offset NULL", "", "NULL", "ALL").Replace(text)}, []node{n.input}
}

func (n *sortNode) explainNode(w *explainer) ([]string, []node) {
	lines := []string{"Sort: " + w.describeOrder(n.order)}
	if len(n.runKeyIndexes) > 0 {
		lines = append(lines, "Streams by: "+w.describeList(n.listRunKeys()))
	}
	return lines, []node{n.input}
}

func (n *distinctOnNode) explainNode(w *explainer) ([]string, []node) {
	return []string{"First row of each: " + w.describeList(n.keys)}, []node{n.input}
}

func (n *aggregateNode) explainNode(w *explainer) ([]string, []node) {
	lines := []string{"Group by: " + cmp.Or(w.describeList(n.keys), "all rows")}
	if len(n.runKeyIndexes) > 0 {
		lines = append(lines, "Streams by: "+w.describeList(mapSlice(n.runKeyIndexes, func(index int) *expression { return n.keys[index] })))
	}
	for _, call := range n.calls {
		w.describeList(slices.DeleteFunc(call.listExpressions(), func(e *expression) bool { return e == nil }))
		lines = append(lines, "Result: "+call.result.name)
	}
	return lines, []node{n.input}
}

func (n *windowNode) explainNode(w *explainer) ([]string, []node) {
	return []string{"Window functions over: " + cmp.Or(w.describeOrder(n.order), "all rows")}, []node{n.input}
}

func (n *joinNode) explainNode(w *explainer) ([]string, []node) {
	kind := map[[2]bool]string{{false, false}: "inner", {true, false}: "left", {false, true}: "right", {true, true}: "full"}[n.isPreserved]
	lines := []string{fmt.Sprintf("Hash join (%s; the second input is held in memory): (%s) = (%s)", kind, w.describeList(n.keys[probeSide]), w.describeList(n.keys[buildSide]))}
	if len(n.conditions) > 0 {
		lines = append(lines, "Condition: "+w.describeConditions(n.conditions))
	}
	if n.isBatched {
		lines = append(lines, "A large second input is joined in batches")
	}
	if n.classScan != nil {
		lines = append(lines, "The servers group across "+n.keys[probeSide][0].name+" where the second input's other columns are equal")
	}
	return lines, n.inputs[:]
}

func (n *lateralNode) explainNode(*explainer) ([]string, []node) {
	return []string{"Lateral join: the second input runs for each row of the first"}, []node{n.outer, n.inner}
}

// explainNode has the client describe the request. It lists separately the conditions whose constants come from other rows.
func (n *scanNode) explainNode(w *explainer) ([]string, []node) {
	known := *n
	known.predicates = nil
	var lines []string
	known.keyFilters = slices.DeleteFunc(slices.Clone(n.keyFilters), func(filter serverPredicate) bool {
		if hasSubquery(filter.condition) {
			lines = append(lines, "Key ranges, known at run time: "+describeExpression(nil, filter.condition))
		}
		return hasSubquery(filter.condition) || !n.suppliesAllSlots(filter.condition)
	})
	for _, predicate := range n.predicates {
		if hasSubquery(predicate.condition) || !n.suppliesAllSlots(predicate.condition) {
			lines = append(lines, "Key ranges or predicate, known at run time: "+describeExpression(w, predicate.condition))
		} else {
			known.predicates = append(known.predicates, predicate)
		}
	}
	described, err := known.buildSelect(w.x, nil).Explain()
	if err != nil {
		panic(convertClientError(w.x, err))
	}
	return slices.Concat([]string{"Scan of " + n.name + " on the servers"}, lines, described, n.describeResult(w)), nil
}

func (n *scanNode) describeResult(w *explainer) []string {
	if n.groups == nil {
		line := "Returns rows of: " + w.describeList(mapSlice(n.selectedColumns, func(column int) *expression { return n.columns[column] }))
		if n.isReverse {
			line += "; in descending key order"
		}
		if _, end := n.limit.evaluateBounds(w.x); n.sortKeys == nil && end < math.MaxInt32 {
			line += fmt.Sprint("; at most ", end)
		} else if end <= maxTopRowCount {
			line += fmt.Sprint("; only those that can be within the sort's limit of ", end)
		}
		return []string{line}
	}
	return []string{
		"Returns partial groups by: " + cmp.Or(w.describeList(mapSlice(n.groups.keys, func(key serverOperand) *expression { return key.output })), "nothing"),
		"Computes: " + w.describeList(mapSlice(n.groups.aggregates, func(partial serverAggregate) *expression { return partial.output })),
	}
}
