package aggregate

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// maxProductCount bounds the key ranges into which the constants of several key parts multiply.
const maxProductCount = 100_000

// exceedsRangeBytes reports whether constants that are repeated in rangeCount key ranges, with byteCount in all, take too much memory.
func exceedsRangeBytes(rangeCount, byteCount int) bool {
	const maxAverageBytes = 128
	return byteCount > maxAverageBytes*max(rangeCount, maxProductCount)
}

func sumLengths(texts [][]byte) (byteCount int) {
	for _, text := range texts {
		byteCount += len(text)
	}
	return byteCount
}

// Plan is what the servers evaluate.
type Plan struct {
	// The Filter of Select lacks the conjuncts that Ranges and Skip decide.
	Select
	// Query, unless nil, takes the place of the columns, groups and limits of Select. The Schema may then be nil.
	Query *Query
	// QueryCell is the cell that the scan of a Query selects. It is not encoded.
	QueryCell row.Column
	// Ranges are sorted, disjoint and not empty. In a request, none stands for the range of its scan.
	Ranges []row.Range
	Skip   SkipScan
}

// SkipScan selects, for each value of the first PartCount key parts, the keys whose rest is in Rest.
// The zero value selects all keys.
type SkipScan struct {
	PartCount int
	Rest      row.Range
}

// GetKeys returns the keys that it selects of one prefix.
func (s *SkipScan) GetKeys(prefix []byte) row.Range { return appendRange(row.Range{}, prefix, s.Rest) }

// NewTimeFilter returns a predicate for a timestamp column.
func NewTimeFilter(column int, times row.TimeRange) *Predicate {
	filter := &Predicate{Operator: OperatorAnd}
	for operator, bound := range map[Operator]int64{OperatorGreaterOrEqual: times.Start, OperatorLess: times.End} {
		if bound != 0 {
			filter.Children = append(filter.Children, Predicate{Operator: operator, Operand: Operand{Column: column}, Values: []schema.Value{schema.NewTimestamp(bound)}})
		}
	}
	return filter
}

// planner consumes the conjuncts of a filter that are conditions on key parts.
type planner struct {
	schema    *schema.Schema
	conjuncts []Predicate
}

// NewPlan validates s. A plan without Ranges selects no row.
func NewPlan(s *Select) (*Plan, error) {
	if err := s.Validate(); err != nil {
		return nil, err
	}
	plan, p, partCount := &Plan{Select: *s}, planner{schema: s.Schema}, len(s.Schema.KeyParts)
	if plan.PrefixLimit > 0 && plan.PrefixPartCount == 0 && (plan.Limit == 0 || plan.Limit > plan.PrefixLimit) {
		plan.Limit = plan.PrefixLimit
	}
	if plan.PrefixLimit == 0 || plan.PrefixPartCount%partCount == 0 {
		plan.PrefixLimit, plan.PrefixPartCount = 0, 0
	}
	p.addConjuncts(s.Filter)
	if plan.Ranges, plan.Skip = p.takeRanges(); s.KeyFilter != nil {
		plan.Ranges = intersectRanges(plan.Ranges, (&rangeFinder{schema: s.Schema}).findRanges(s.KeyFilter))
	}
	if plan.Filter = nil; len(p.conjuncts) == 1 {
		plan.Filter = &p.conjuncts[0]
	} else if len(p.conjuncts) > 1 {
		plan.Filter = &Predicate{Operator: OperatorAnd, Children: p.conjuncts}
	}
	return plan, nil
}

// takeRanges removes the conjuncts that its results decide.
func (p *planner) takeRanges() (ranges []row.Range, skip SkipScan) {
	partCount := len(p.schema.KeyParts)
	prefixes, index := [][]byte{[]byte(p.schema.KeyStart)}, 0
	for isExtended := true; isExtended && index < partCount; {
		if prefixes, isExtended = p.extendPrefixes(prefixes, index); isExtended {
			index++
		}
	}
	rest := row.Range{End: []byte{0}} // Only the key itself follows a complete key.
	if index < partCount {
		rest = p.takeBounds(index)
	}
	if rest = (row.Range{Start: clipBound(rest.Start), End: clipBound(rest.End)}); rest.IsEmpty() {
		return nil, SkipScan{}
	}
	if index == 0 && rest.IsUnbounded() && !p.schema.Definition.SkipsOtherKeys {
		prefixes[0] = nil // A key with another start is an error, and must be read.
	}
	if index == partCount-1 && len(prefixes) > 1 && !rest.IsUnbounded() {
		skip = SkipScan{PartCount: index, Rest: rest} // It lets the servers leave out the files of other times.
		if exceedsRangeBytes(len(prefixes), len(prefixes)*(len(rest.Start)+len(rest.End))) {
			rest = row.Range{}
		}
	}
	for index++; index < partCount && skip.PartCount == 0; index++ {
		if bounds := p.takeBounds(index); bounds.IsEmpty() {
			rest = bounds
		} else if !bounds.IsUnbounded() {
			skip = SkipScan{PartCount: index, Rest: bounds}
		}
	}
	var memory byteArena
	ranges = make([]row.Range, 0, len(prefixes))
	for _, prefix := range prefixes {
		buffers := row.Range{Start: memory.allocateBuffer(len(prefix) + len(rest.Start)), End: memory.allocateBuffer(len(prefix) + len(rest.End))}
		// A constant may be longer than any key.
		if keys := appendRange(buffers, prefix, rest); !keys.IsEmpty() && len(prefix) <= row.MaxKeyBytes {
			ranges = append(ranges, row.Range{Start: clipBound(keys.Start), End: clipBound(keys.End)})
		}
	}
	if skip.Rest = (row.Range{Start: clipBound(skip.Rest.Start), End: clipBound(skip.Rest.End)}); skip.Rest.IsEmpty() {
		return nil, SkipScan{}
	}
	return slices.DeleteFunc(ranges, row.Range.IsEmpty), skip
}

// byteArena saves the thousands of key ranges of a join their allocations.
type byteArena struct{ chunk []byte }

// allocateBuffer returns an empty slice with a capacity of byteCount.
func (a *byteArena) allocateBuffer(byteCount int) []byte {
	const maxChunkBytes = 16 << 10
	if cap(a.chunk)-len(a.chunk) < byteCount {
		a.chunk = make([]byte, 0, max(2*byteCount, min(4*cap(a.chunk), maxChunkBytes)))
	}
	start := len(a.chunk)
	a.chunk = a.chunk[:start+byteCount]
	return a.chunk[start:start:len(a.chunk)]
}

// clipBound returns a valid bound with the same keys below it.
func clipBound(bound []byte) []byte { return bound[:min(len(bound), row.MaxKeyBytes+1)] }

// appendRange returns the keys that continue prefix with a text in rest. It reuses the memory of buffers.
func appendRange(buffers row.Range, prefix []byte, rest row.Range) row.Range {
	keys := row.Range{Start: append(append(buffers.Start[:0], prefix...), rest.Start...)}
	if len(rest.End) == 0 {
		keys.End = row.AppendPrefixEnd(buffers.End[:0], prefix)
	} else {
		keys.End = append(append(buffers.End[:0], prefix...), rest.End...)
	}
	return keys
}

func (p *planner) addConjuncts(filter *Predicate) {
	if filter == nil {
		return
	}
	if filter.Operator != OperatorAnd {
		p.conjuncts = append(p.conjuncts, *filter)
		return
	}
	for index := range filter.Children {
		p.addConjuncts(&filter.Children[index])
	}
}

func (p *planner) comparesPart(conjunct *Predicate, index int) bool {
	return conjunct.Operator >= OperatorIn && conjunct.Operator != OperatorNotEqual &&
		conjunct.Operand.isColumn() && conjunct.Operand.Column == p.schema.KeyParts[index].Column
}

// extendPrefixes appends to each prefix each constant that the key part at index may equal, if conjuncts list them.
func (p *planner) extendPrefixes(prefixes [][]byte, index int) (extended [][]byte, isExtended bool) {
	isList := func(conjunct Predicate) bool {
		return p.comparesPart(&conjunct, index) && conjunct.Operator <= OperatorEqual
	}
	var texts [][]byte
	var memory byteArena
	part := &p.schema.KeyParts[index]
	for _, conjunct := range p.conjuncts {
		if !isList(conjunct) {
			continue
		}
		common := make([][]byte, 0, len(conjunct.Values))
		for _, value := range conjunct.Values {
			text, fits := p.schema.AppendPart(memory.allocateBuffer(part.Width+len(part.Separator)+len(value.GetText())), index, value)
			if _, isListed := slices.BinarySearchFunc(texts, text, bytes.Compare); fits && len(text) <= row.MaxKeyBytes && (isListed || !isExtended) {
				common = append(common, text)
			}
		}
		slices.SortFunc(common, bytes.Compare)
		texts, isExtended = slices.CompactFunc(common, bytes.Equal), true
	}
	if !isExtended || len(prefixes)*len(texts) > max(maxProductCount, len(prefixes), len(texts)) {
		return prefixes, false
	}
	repeatedBytes := sumLengths(prefixes)*(len(texts)-1) + sumLengths(texts)*(len(prefixes)-1)
	if exceedsRangeBytes(len(prefixes)*len(texts), repeatedBytes) {
		return prefixes, false
	}
	if len(prefixes) == 1 && len(prefixes[0]) == 0 {
		extended, prefixes = texts, nil
	}
	for _, prefix := range prefixes { // None is a prefix of another, so the results are sorted.
		for _, text := range texts {
			extended = append(extended, slices.Concat(prefix, text))
		}
	}
	p.conjuncts = slices.DeleteFunc(p.conjuncts, isList)
	return extended, true
}

var noKeys = row.Range{Start: []byte{0}, End: []byte{0}}

// takeBounds returns the range that the comparisons of the key part at index leave for a key from that part on.
// It takes none if the order of the part's bytes is not that of its type.
func (p *planner) takeBounds(index int) (bounds row.Range) {
	part := &p.schema.KeyParts[index]
	partType := p.schema.Columns[part.Column].Type
	if isText := partType == schema.TypeText || partType == schema.TypeBytea; !part.IsOrdered || isText && part.Width > 0 {
		return bounds
	}
	p.conjuncts = slices.DeleteFunc(p.conjuncts, func(conjunct Predicate) bool {
		if !p.comparesPart(&conjunct, index) || conjunct.Operator == OperatorIn {
			return false
		}
		value, accepted := conjunct.Values[0], acceptedOrders[conjunct.Operator]
		if value.IsNull() {
			bounds = noKeys
			return true
		}
		if accepted&orderLess == 0 {
			start, isFound := findBoundary(part, partType, value, accepted&orderEqual == 0)
			if bounds = bounds.Intersect(row.Range{Start: start}); !isFound {
				bounds = noKeys
			}
		}
		if accepted&orderGreater == 0 {
			end, isFound := findBoundary(part, partType, value, accepted&orderEqual != 0)
			if bounds = bounds.Intersect(row.Range{End: end}); isFound && len(end) == 0 {
				bounds = noKeys
			}
		}
		return true
	})
	return bounds
}

// findBoundary returns the lowest text of a part that is above value, or also equal to it unless isStrict is set.
func findBoundary(part *schema.KeyPart, partType schema.Type, value schema.Value, isStrict bool) (text []byte, isFound bool) {
	if part.Width == 0 && isStrict {
		return row.AppendSuccessor(nil, []byte(value.GetText())), true
	} else if part.Width == 0 {
		return []byte(value.GetText()), true
	}
	hasReached := func(number int64) bool {
		order := schema.Compare(newKeyValue(partType, number*part.Multiplier), value)
		return order > 0 || order == 0 && !isStrict
	}
	if !hasReached(part.GetMaxNumber()) {
		return nil, false
	}
	return part.AppendDigits(nil, searchNumbers(0, part.GetMaxNumber(), hasReached)), true
}

func newKeyValue(partType schema.Type, number int64) schema.Value {
	if partType == schema.TypeTimestamp {
		return schema.NewTimestamp(number)
	}
	return schema.NewBigint(number)
}

// searchNumbers returns the lowest number from low on for which the monotonic hasReached is true, or else high.
func searchNumbers(low, high int64, hasReached func(int64) bool) int64 {
	for low < high {
		if middle := low + int64(uint64(high-low)/2); hasReached(middle) {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low
}

// GetSelection returns the cells that the scans of a Select must read.
func (p *Plan) GetSelection() row.Selection {
	// A row exists if it has any cell, so no column can be left out.
	isCell := func(column int) bool { return p.getColumn(column).KeyIndex < 0 }
	hasCells := slices.ContainsFunc(appendColumns(nil, p.Filter), isCell) || slices.ContainsFunc(p.Columns, isCell) ||
		slices.ContainsFunc(p.SortKeys, func(key SortKey) bool { return isCell(key.Column) }) ||
		slices.ContainsFunc(p.GroupKeys, func(key Operand) bool { return isCell(key.Column) }) ||
		slices.ContainsFunc(p.Aggregates, func(a Aggregate) bool {
			return a.Function != FunctionCountRows && isCell(a.Column) || slices.ContainsFunc(appendColumns(nil, a.Filter), isCell)
		})
	return row.Selection{KeysOnly: !hasCells, MaxVersions: uint32(convertFlag(hasCells))}
}

// Explain describes the keys that the servers read, and which columns they then filter by.
func (s *Select) Explain() (lines []string, _ error) {
	plan, err := NewPlan(s)
	switch {
	case err != nil:
		return nil, err
	case len(plan.Ranges) == 0:
		return []string{"Key ranges: none"}, nil
	case plan.Ranges[0].IsUnbounded():
		lines = append(lines, "Key ranges: all keys")
	default:
		lines = append(lines, fmt.Sprintf("Key ranges: %d, the first %s", len(plan.Ranges), formatRange(plan.Ranges[0])))
	}
	listNames := func(columns []int) string {
		var names []string
		for _, column := range columns {
			names = append(names, s.getColumn(column).Name)
		}
		return strings.Join(names, ", ")
	}
	if plan.Skip.PartCount > 0 {
		lines = append(lines, fmt.Sprintf("Skip scan: for each %s, %s", listNames(s.Schema.ListKeyColumns(plan.Skip.PartCount)), formatRange(plan.Skip.Rest)))
	}
	if plan.PrefixLimit > 0 {
		lines = append(lines, fmt.Sprintf("Limit for each %s: %d", listNames(s.Schema.ListKeyColumns(plan.PrefixPartCount)), plan.PrefixLimit))
	}
	if plan.Filter != nil {
		lines = append(lines, "Filter on the servers by: "+listNames(appendColumns(nil, plan.Filter)))
	}
	return lines, nil
}

func formatRange(keys row.Range) string {
	if len(keys.End) == 0 {
		return fmt.Sprintf("from %.64q on", keys.Start)
	}
	return fmt.Sprintf("from %.64q to before %.64q", keys.Start, keys.End)
}

// appendColumns appends the columns of p that are missing.
func appendColumns(columns []int, p *Predicate) []int {
	if p != nil && p.Operator > OperatorNot && !slices.Contains(columns, p.Operand.Column) {
		return append(columns, p.Operand.Column)
	}
	for index := 0; p != nil && p.Operator <= OperatorNot && index < len(p.Children); index++ {
		columns = appendColumns(columns, &p.Children[index])
	}
	return columns
}
