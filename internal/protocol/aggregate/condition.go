package aggregate

import (
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// The results of a comparison, as bits.
const orderLess, orderEqual, orderGreater, allOrders = 1, 2, 4, 7

var acceptedOrders = [...]uint8{
	OperatorIn: orderEqual, OperatorEqual: orderEqual, OperatorNotEqual: orderLess | orderGreater, OperatorLess: orderLess,
	OperatorLessOrEqual: orderLess | orderEqual, OperatorGreater: orderGreater, OperatorGreaterOrEqual: orderGreater | orderEqual,
}

// A scope says which kinds of columns a term depends on.
type scope uint8

const (
	// scopeConstant is the key parts that are the same throughout a batch.
	scopeConstant scope = 1 << iota
	scopeVariable
	scopeCell
)

// condition is a Predicate whose negations are moved to the comparisons. Only whether it is
// true matters then, so it needs no third value for NULL.
type condition struct {
	scope scope
	// A condition without an operand is the conjunction or the disjunction of its children.
	children      []*condition
	isDisjunction bool

	operand *operand
	// values are sorted. A value that is not among several counts as less.
	values      []schema.Value
	accepted    uint8
	acceptsNull bool

	// mask has 1 for each row of the batch for which the condition is true.
	mask []uint8
	// The numbers of boundsFormat from equalStart to before equalEnd equal the only value, if hasBounds is set.
	boundsFormat         columnar.Format
	equalStart, equalEnd int64
	hasBounds            bool
	dictionaryResults    dictionaryResults
	codeResults          codeCache
}

func (r *Reducer) compileCondition(p *Predicate, isNegated bool) *condition {
	if p.Operator == OperatorNot {
		return r.compileCondition(&p.Children[0], !isNegated)
	}
	c := &condition{isDisjunction: (p.Operator == OperatorOr) != isNegated}
	if r.termCount++; p.Operator < OperatorNot {
		for index := range p.Children {
			c.children = append(c.children, r.compileCondition(&p.Children[index], isNegated))
			c.scope |= c.children[index].scope
		}
		return c
	}
	c.operand, c.scope = r.compileOperand(p.Operand), r.getScope(p.Operand.Column)
	c.accepted = acceptedOrders[p.Operator]
	if isNegated {
		c.accepted ^= allOrders
	}
	if p.Operator == OperatorIsNull {
		c.acceptsNull = !isNegated
		return c
	}
	c.values = slices.DeleteFunc(slices.Clone(p.Values), schema.Value.IsNull)
	slices.SortFunc(c.values, schema.Compare)
	if c.acceptsNull = isNegated && len(p.Values) == 0; len(c.values) < len(p.Values) {
		c.accepted &= orderEqual // What equals no other constant compares as NULL.
	}
	return c
}

// evaluate tests a row whose values are indexed by column.
func (c *condition) evaluate(values []schema.Value) bool {
	if c.operand != nil {
		return c.testValue(values[c.operand.Column])
	}
	for _, child := range c.children {
		if child.evaluate(values) == c.isDisjunction {
			return c.isDisjunction
		}
	}
	return !c.isDisjunction
}

// testValue tests a value of the operand's column.
func (c *condition) testValue(value schema.Value) bool {
	if value.IsNull() {
		return c.acceptsNull
	}
	order := -1
	if value = c.operand.evaluate(value); len(c.values) == 1 {
		order = schema.Compare(value, c.values[0])
	} else if _, isFound := slices.BinarySearchFunc(c.values, value, schema.Compare); isFound {
		order = 0
	}
	return c.accepted>>(order+1)&1 != 0
}

// computeMask returns the mask of the batch, which is valid until the next batch. That of an exception is arbitrary.
func (r *Reducer) computeMask(c *condition) []uint8 {
	if c.scope == scopeVariable {
		return c.mask // computeVariableResults has set it.
	}
	switch c.mask = resizeSlice(c.mask, r.batchRowCount); {
	case c.scope&^scopeConstant == 0:
		fillMask(c.mask, c.evaluate(r.values))
	case c.operand != nil:
		c.compareCells(r.findCell(c.operand.Column))
	default:
		copy(c.mask, r.computeMask(c.children[0]))
		for _, child := range c.children[1:] {
			combineMasks(c.mask, c.mask, r.computeMask(child), c.isDisjunction)
		}
	}
	return c.mask
}

func (c *condition) compareCells(cell *cellInput) {
	mask := c.mask
	if cell.stored == nil {
		fillMask(mask, c.acceptsNull)
		return
	}
	if cell.hasNumbers {
		c.compareNumbers(cell)
	} else if cell.usesDictionary {
		c.compareListedNumbers(cell)
	}
	if cell.codes == nil {
		return
	}
	results := c.codeResults.getEntries(cell.blockNumber)
	for index, code := range cell.codes[:len(mask)] {
		if code == columnar.CodeNumber {
			continue
		}
		result := &results[min(uint64(code), maxCode)]
		if *result == codeUnknown {
			value, _ := cell.decodeCode(code)
			*result = codeFalse + uint8(convertFlag(c.testValue(value)))
		}
		mask[index] = *result - codeFalse
	}
}

// maxBoundNumber limits the search for the numbers that equal a constant.
const maxBoundNumber = 1 << 62

func (c *condition) compareNumbers(cell *cellInput) {
	format, numbers := cell.stored.Format, cell.numbers[:len(c.mask)]
	if len(c.values) == 0 {
		fillMask(c.mask, c.accepted&orderLess != 0)
		return
	}
	if len(c.values) == 1 && (c.boundsFormat.Kind != format.Kind || c.boundsFormat.Scale != format.Scale) {
		// A greater number never has a lower value, so the comparison becomes one of numbers.
		searchOrder := func(minOrder int) int64 {
			return searchNumbers(-maxBoundNumber, maxBoundNumber, func(number int64) bool { return schema.Compare(cell.convertNumber(number), c.values[0]) >= minOrder })
		}
		c.boundsFormat, c.equalStart, c.equalEnd = format, searchOrder(0), searchOrder(1)
		c.hasBounds = c.equalStart > -maxBoundNumber && c.equalEnd < maxBoundNumber
	}
	mask := c.mask
	if c.hasBounds {
		c.markNumbers(numbers)
		return
	}
	for index, number := range numbers {
		if index > 0 && number == numbers[index-1] {
			mask[index] = mask[index-1]
		} else {
			mask[index] = uint8(convertFlag(c.testValue(cell.convertNumber(number))))
		}
	}
}

// markNumbers sets mask by the order of each number and those from equalStart to before equalEnd.
func (c *condition) markNumbers(numbers []int64) {
	mask, accepted, equalStart, equalEnd := c.mask[:len(numbers)], c.accepted, c.equalStart, c.equalEnd
	getResult := func(number int64) uint8 {
		return accepted >> ((convertFlag(number >= equalStart) + convertFlag(number >= equalEnd)) & 3) & 1
	}
	// A selective comparison, such as the bound of a ranking, has one result for most batches.
	if lowest, highest := columnar.FindExtremes(numbers); highest < equalStart || lowest >= equalEnd {
		fillMask(mask, getResult(lowest) != 0)
		return
	}
	for index, number := range numbers {
		mask[index] = getResult(number)
	}
}
