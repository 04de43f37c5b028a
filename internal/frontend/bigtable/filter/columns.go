package filter

import (
	"bytes"
	"slices"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// maxSelectorCount bounds a columnSet that is sent to the owner.
const maxSelectorCount = 1024

// columnSelector is a non-empty range of qualifiers in one family, or in every
// family if family is empty.
type columnSelector struct {
	family     string
	qualifiers client.Range
}

// columnSet is the union of its selectors.
type columnSet []columnSelector

func listAllColumns() columnSet { return columnSet{{}} }

// selectFamily returns the qualifiers of one family. No cell has an invalid one.
func selectFamily(family string, qualifiers client.Range) columnSet {
	if row.ValidateFamily([]byte(family)) != nil || qualifiers.IsEmpty() {
		return nil
	}
	return columnSet{{family, qualifiers}}
}

// intersectColumns returns the columns in both sets, or s and false if that is too large.
func (s columnSet) intersectColumns(other columnSet) (result columnSet, isExact bool) {
	if len(s)*len(other) > maxSelectorCount {
		return s, false
	}
	for _, left := range s {
		for _, right := range other {
			qualifiers := left.qualifiers.Intersect(right.qualifiers)
			if !qualifiers.IsEmpty() && (left.family == right.family || left.family == "" || right.family == "") {
				result = append(result, columnSelector{max(left.family, right.family), qualifiers})
			}
		}
	}
	return result, true
}

// convertToSelection returns a selection with at least the columns of s.
func (s columnSet) convertToSelection() (selection client.Selection, isExact bool) {
	hasEveryFamily := slices.ContainsFunc(s, func(selector columnSelector) bool { return selector.family == "" })
	isEnumerable := !slices.ContainsFunc(s, func(selector columnSelector) bool {
		return !IsPoint(selector.qualifiers) && !selector.qualifiers.IsUnbounded()
	})
	ranges := make([]client.Range, len(s))
	for index, selector := range s {
		switch ranges[index] = selector.qualifiers; {
		case hasEveryFamily:
		case isEnumerable && IsPoint(selector.qualifiers):
			selection.Columns = append(selection.Columns, client.Column{Family: []byte(selector.family), Qualifier: selector.qualifiers.Start})
		default:
			selection.Families = append(selection.Families, []byte(selector.family))
		}
	}
	isExact = isEnumerable && !hasEveryFamily
	if !isExact {
		selection.Qualifiers = getHull(ranges)
		isExact = !slices.ContainsFunc(ranges, func(other client.Range) bool {
			return !bytes.Equal(other.Start, selection.Qualifiers.Start) || !bytes.Equal(other.End, selection.Qualifiers.End)
		})
	}
	if selection.Validate() != nil { // A qualifier is longer than any stored one.
		return client.Selection{}, false
	}
	return selection, isExact
}
