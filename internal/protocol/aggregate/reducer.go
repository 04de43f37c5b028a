package aggregate

import (
	"bytes"
	"math/bits"

	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// Reducer is the row.Reducer of one page. Its summaries are encoded groups.
//
// It has two inputs, a row and a run of a columnar block, and one accumulator. A run passes two
// stages: the keys divide it into the ranges of groups, and then a column's vector is added to each.
type Reducer struct {
	Query Query
	// group is the last one, which later rows may extend. It owns its Prefix.
	group   Group
	periods periodNamer
	err     error
	// InvalidKey is that of the first row whose value or time is invalid. InvalidPrefix
	// names its group, unless its time is invalid. ValidRowCount rows precede it.
	InvalidKey, InvalidPrefix []byte
	ValidRowCount             int

	key, value []byte
}

// ReduceRow implements row.Reducer.
func (r *Reducer) ReduceRow(buffer []byte, source *row.Row) []byte {
	if r.err != nil {
		return buffer
	}
	key, value := source.Key, source.GetValueAt(0)
	buffer = r.enterGroup(buffer, key)
	if r.err == nil && !r.addValue(value) {
		r.rejectValue(key, value)
	}
	return buffer
}

// ReduceRun implements merge.RunReducer.
func (r *Reducer) ReduceRun(buffer []byte, vectors *columnar.Vectors, start, end int) []byte {
	for start < end && r.err == nil {
		groupEnd := end
		if r.Query.PrefixLength > 0 || r.Query.Period != "" {
			r.key = vectors.Block.AppendKey(r.key[:0], start)
			if buffer = r.enterGroup(buffer, r.key); r.err != nil {
				break
			}
			groupEnd = r.findGroupEnd(vectors.Block, start, end)
		}
		r.addRange(vectors, start, groupEnd)
		start = groupEnd
	}
	return buffer
}

// enterGroup makes group that of key. It appends the previous one if that is another.
func (r *Reducer) enterGroup(buffer, key []byte) []byte {
	group, prefix := &r.group, key[:min(len(key), r.Query.PrefixLength)]
	if r.Query.Period != "" {
		if prefix, r.err = r.periods.buildName(&r.Query, key); r.err != nil {
			r.InvalidKey = bytes.Clone(key)
			return buffer
		}
	}
	if bytes.Equal(prefix, group.Prefix) {
		return buffer
	}
	if group.Count > 0 {
		buffer = group.appendEncoding(buffer)
	}
	group.Prefix, group.Count = append(group.Prefix[:0], prefix...), 0
	return buffer
}

// findGroupEnd returns an index in (start, end] before which all rows are in the group of r.key, the key at start.
func (r *Reducer) findGroupEnd(block *columnar.Block, start, end int) int {
	switch prefixLength := r.Query.PrefixLength; {
	case r.Query.Period != "":
		return min(r.periods.findPeriodEnd(&r.Query, r.key, &block.Keys, start), end)
	case prefixLength > len(r.key):
		return start + 1
	case prefixLength <= len(r.key)-block.GetRunAt(start).Format.GetLength():
		if _, seriesEnd := block.GetSeries(start); seriesEnd >= end {
			return end
		}
	}
	if r.value = row.AppendPrefixEnd(r.value[:0], r.group.Prefix); len(r.value) > 0 {
		index, _ := block.Search(r.value)
		return max(min(index, end), start+1)
	}
	return end
}

// addRange adds the rows [start, end) to group.
func (r *Reducer) addRange(vectors *columnar.Vectors, start, end int) {
	if r.Query.Encoding == EncodingNone {
		r.group.AddGroup(&Group{Count: int64(end - start)})
		r.ValidRowCount += end - start
		return
	}
	position := bits.TrailingZeros64(vectors.ColumnSet)
	column := &vectors.Block.Columns[position]
	hasNumbers := r.Query.Encoding.readsNumbersOf(column.Format)
	for start < end {
		numberEnd := start
		if hasNumbers && column.HasOnlyNumbers() {
			numberEnd = end
		} else if hasNumbers {
			for codes := vectors.GetCodes(position); numberEnd < end && codes[numberEnd] == columnar.CodeNumber; {
				numberEnd++
			}
		}
		if numberEnd > start {
			r.group.addVector(vectors.GetNumbers(position)[start:numberEnd], column.Format)
			r.ValidRowCount, start = r.ValidRowCount+numberEnd-start, numberEnd
			continue
		}
		if r.value = vectors.AppendFirstValue(r.value[:0], start); !r.addValue(r.value) {
			r.rejectValue(vectors.Block.AppendKey(nil, start), r.value)
			return
		}
		start++
	}
}

func (r *Reducer) addValue(value []byte) (isValid bool) {
	number, isValid := r.Query.Encoding.parseValue(value)
	if isValid {
		r.group.addValue(number)
		r.ValidRowCount++
	}
	return isValid
}

func (r *Reducer) rejectValue(key, value []byte) {
	r.err, r.InvalidKey, r.InvalidPrefix = r.Query.Encoding.newValueError(key, value), bytes.Clone(key), bytes.Clone(r.group.Prefix)
}

// FinishPage appends the last group. Its error names the first row whose value or time is invalid.
func (r *Reducer) FinishPage(buffer []byte) ([]byte, error) {
	if r.group.Count > 0 {
		buffer = r.group.appendEncoding(buffer)
	}
	return buffer, r.err
}
