package filter

import (
	"bytes"
	"slices"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// NewPointRange returns the range that contains only key.
func NewPointRange(key []byte) client.Range {
	return client.Range{Start: key, End: getSuccessor(key)}
}

// IsPoint reports whether keys contains only its start.
func IsPoint(keys client.Range) bool {
	length := len(keys.Start)
	return len(keys.End) == length+1 && keys.End[length] == 0 && bytes.HasPrefix(keys.End, keys.Start)
}

func getSuccessor(key []byte) []byte { return row.AppendSuccessor(make([]byte, 0, len(key)+1), key) }

// newEmptyRange exists because an empty End means unbounded.
func newEmptyRange() client.Range { return client.Range{Start: []byte{0}, End: []byte{0}} }

// getHull returns the smallest range that contains all of ranges.
func getHull(ranges []client.Range) client.Range {
	if len(ranges) == 0 {
		return newEmptyRange()
	}
	hull := ranges[0]
	for _, other := range ranges[1:] {
		if bytes.Compare(other.Start, hull.Start) < 0 {
			hull.Start = other.Start
		}
		if len(other.End) == 0 || !hull.EndsAfter(other.End) {
			hull.End = other.End
		}
	}
	return hull
}

// ConvertRowRange returns the keys of a RowRange, in which an empty end is
// unbounded.
func ConvertRowRange(source *bigtablepb.RowRange) (client.Range, error) {
	start := slices.Concat(source.GetStartKeyClosed(), source.GetStartKeyOpen())
	end := slices.Concat(source.GetEndKeyClosed(), source.GetEndKeyOpen())
	if len(end) > 0 && bytes.Compare(start, end) > 0 {
		return client.Range{}, newError("row range starts at %.64q, after its end %.64q", start, end)
	}
	return newRange(start, end, len(source.GetStartKeyOpen()) > 0, len(source.GetEndKeyClosed()) > 0, false), nil
}

func convertColumnRange(source *bigtablepb.ColumnRange) client.Range {
	_, isStartOpen := source.GetStartQualifier().(*bigtablepb.ColumnRange_StartQualifierOpen)
	_, isEndClosed := source.GetEndQualifier().(*bigtablepb.ColumnRange_EndQualifierClosed)
	return newRange(slices.Concat(source.GetStartQualifierClosed(), source.GetStartQualifierOpen()),
		slices.Concat(source.GetEndQualifierClosed(), source.GetEndQualifierOpen()), isStartOpen, isEndClosed, source.GetEndQualifier() != nil)
}

func convertValueRange(source *bigtablepb.ValueRange) client.Range {
	_, isStartOpen := source.GetStartValue().(*bigtablepb.ValueRange_StartValueOpen)
	_, isEndClosed := source.GetEndValue().(*bigtablepb.ValueRange_EndValueClosed)
	return newRange(slices.Concat(source.GetStartValueClosed(), source.GetStartValueOpen()),
		slices.Concat(source.GetEndValueClosed(), source.GetEndValueOpen()), isStartOpen, isEndClosed, source.GetEndValue() != nil)
}

// newRange converts bounds of any kind. hasEnd makes an empty end a bound.
func newRange(start, end []byte, isStartOpen, isEndClosed, hasEnd bool) client.Range {
	if isStartOpen {
		start = getSuccessor(start)
	}
	if isEndClosed {
		end = getSuccessor(end)
	}
	if hasEnd && len(end) == 0 {
		return newEmptyRange()
	}
	return client.Range{Start: start, End: end}
}

// ListRanges returns the part of a RowSet within bounds, as disjoint non-empty
// ranges in ascending order. An empty RowSet has every key.
func ListRanges(rows *bigtablepb.RowSet, bounds client.Range) ([]client.Range, error) {
	ranges := make([]client.Range, 0, max(1, len(rows.GetRowKeys())+len(rows.GetRowRanges())))
	for _, key := range rows.GetRowKeys() {
		if err := row.ValidateKey(key); err != nil {
			return nil, err
		}
		ranges = append(ranges, NewPointRange(key))
	}
	for _, source := range rows.GetRowRanges() {
		keys, err := ConvertRowRange(source)
		if err != nil {
			return nil, err
		}
		ranges = append(ranges, keys)
	}
	if len(ranges) == 0 {
		ranges = append(ranges, client.Range{})
	}
	slices.SortFunc(ranges, func(a, b client.Range) int { return bytes.Compare(a.Start, b.Start) })
	united := ranges[:0]
	for _, keys := range ranges {
		switch keys = keys.Intersect(bounds); {
		case keys.IsEmpty():
		case len(united) > 0 && united[len(united)-1].EndsAfter(keys.Start):
			united[len(united)-1] = getHull([]client.Range{united[len(united)-1], keys})
		default:
			united = append(united, keys)
		}
	}
	return united, nil
}
