package aggregate

import (
	"slices"
	"sync"

	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// maxPooledAggregateCount bounds the slices that an idle groupStorage keeps.
const maxPooledAggregateCount = 8

// groupStorage is the groups of a page. Growing it anew would take a fifth of a page's time.
type groupStorage struct {
	// groupValues has the keys of each group, in the order of their first rows.
	groupValues      []schema.Value
	groupsByIdentity map[string]int32
	aggregateResults []*aggregateResults
}

// aggregateResults has an element for each group: in counts for the two counts, and otherwise in results.
type aggregateResults struct {
	counts  []int64
	results []schema.Value
}

var groupStoragePool = sync.Pool{New: func() any { return &groupStorage{groupsByIdentity: map[string]int32{}} }}

func (r *Reducer) releaseGroups() {
	storage := r.groupStorage
	if r.groupStorage = nil; len(storage.aggregateResults) > maxPooledAggregateCount {
		return
	}
	clear(storage.groupsByIdentity)
	clear(storage.groupValues)
	storage.groupValues = storage.groupValues[:0]
	for _, aggregate := range storage.aggregateResults {
		clear(aggregate.results)
		aggregate.counts, aggregate.results = aggregate.counts[:0], aggregate.results[:0]
	}
	groupStoragePool.Put(storage)
}

func (r *Reducer) evaluateGroupKeys() {
	for index, key := range r.groupKeys {
		r.rowKeys[index] = key.evaluate(r.values[key.Column])
	}
}

func (r *Reducer) getGroupKeys(group int32) []schema.Value {
	return r.groupValues[int(group)*len(r.rowKeys):][:len(r.rowKeys)]
}

// findGroup returns the group of the current values, which it adds if necessary. 1.0 and 1.00 are in different
// groups, so that SQL can apply any function to a key.
func (r *Reducer) findGroup() int32 {
	if r.evaluateGroupKeys(); r.lastGroup >= 0 && slices.Equal(r.rowKeys, r.getGroupKeys(r.lastGroup)) {
		return r.lastGroup
	}
	textBytes := 0
	for _, value := range r.rowKeys {
		textBytes += len(value.GetText())
	}
	if !r.reserveResultBytes(textBytes) {
		clear(r.rowKeys) // FinishPage fails, so any group serves.
	}
	if r.Query == nil { // The rows of a Query's group are adjacent.
		r.identity = r.identity[:0]
		for _, value := range r.rowKeys {
			r.identity = value.AppendEncoding(r.identity)
		}
		var isFound bool
		if r.lastGroup, isFound = r.groupsByIdentity[string(r.identity)]; isFound {
			return r.lastGroup
		}
		r.groupsByIdentity[string(r.identity)] = r.groupCount
	}
	r.lastGroup, r.groupCount, r.groupValues = r.groupCount, r.groupCount+1, append(r.groupValues, r.rowKeys...)
	for _, value := range r.rowKeys {
		r.resultBytes += groupValueBytes + len(value.GetText())
	}
	for _, a := range r.accumulators {
		r.resultBytes += groupValueBytes
		a.addGroup()
	}
	return r.lastGroup
}

// FinishPage appends the groups, and may be called once. Its error names the first row that does not fit, before which the page ends.
func (r *Reducer) FinishPage(buffer []byte) ([]byte, error) {
	defer r.releaseGroups()
	if r.reduceGatheredRows(); r.groupCount > 0 {
		r.reserveResultBytes(0)
	}
	if r.memoryErr != nil {
		r.ValidRowCount = 0
		return buffer, r.memoryErr
	}
	for _, a := range r.accumulators {
		a.flushWindow()
	}
	for index := range r.groupCount {
		if r.Query != nil {
			r.identity = appendGroupPrefix(r.identity[:0], r.getGroupKeys(index))
			group := Group{Prefix: r.identity, Count: r.accumulators[0].counts[index]}
			if numbers := r.accumulators[1:]; len(numbers) > 0 {
				group.Sum, group.Min, group.Max = numbers[0].results[index], numbers[1].results[index], numbers[2].results[index]
			}
			buffer = group.appendEncoding(buffer)
			continue
		}
		buffer = appendNumbers(buffer, len(r.groupKeys)+len(r.accumulators))
		for _, value := range r.getGroupKeys(index) {
			buffer = value.AppendEncoding(buffer)
		}
		for _, a := range r.accumulators {
			buffer = a.getResult(int(index)).AppendEncoding(buffer)
		}
	}
	return buffer, r.err
}
