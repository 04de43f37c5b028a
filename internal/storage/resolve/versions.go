package resolve

import (
	"bytes"
	"fmt"
	"iter"
	"slices"

	"github.com/google/btree"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// maxLoadedVersionCount bounds the working memory of one mutation.
const maxLoadedVersionCount = 500_000

// columnSet is the columns that a mutation depends on, as its operations so far
// have left them. Each operation costs the logarithm of the number of versions.
type columnSet struct {
	all    []*columnVersions
	byName map[[2]string]*columnVersions
	// filled lists, by family, the columns that may have a version.
	filled map[string][]*columnVersions
}

type columnVersions struct {
	row.Column
	versions *btree.BTreeG[cellVersion]
	// needsRewrite is set once the deletion of a time range has removed a version.
	needsRewrite bool
	// raisedTimestamp is the last result of selectRaisedTimestamp, which the mutation's later cells share.
	raisedTimestamp int64
}

type cellVersion struct {
	timestamp int64
	value     []byte
	// isStored is set if the version was in the row before the mutation.
	isStored bool
}

func newColumnSet() columnSet {
	return columnSet{byName: map[[2]string]*columnVersions{}, filled: map[string][]*columnVersions{}}
}

func (s *columnSet) addColumns(columns []row.Column) {
	const treeDegree = 16
	freeNodes := btree.NewFreeListG[cellVersion](0)
	isOlder := func(left, right cellVersion) bool { return left.timestamp < right.timestamp }
	for _, column := range columns {
		if s.findColumn(column) == nil {
			added := &columnVersions{Column: column, versions: btree.NewWithFreeListG(treeDegree, isOlder, freeNodes)}
			s.all, s.byName[[2]string{string(column.Family), string(column.Qualifier)}] = append(s.all, added), added
		}
	}
}

// loadRow inserts the cells of current that belong to the added columns.
func (s *columnSet) loadRow(current *row.Row) error {
	var cells row.CellReader
	versionCount := 0
	for cells.Reset(current); cells.Next(); {
		column := s.findColumn(cells.Cell.GetColumn())
		if column == nil {
			continue
		}
		versionCount++
		if versionCount > maxLoadedVersionCount {
			return fmt.Errorf("mutation deletes or aggregates time ranges of columns with over %d versions, at column %s:%q",
				maxLoadedVersionCount, column.Family, column.Qualifier)
		}
		// The emitted operations outlive the reader that owns current.
		s.insertVersion(column, cellVersion{cells.Cell.Timestamp, bytes.Clone(cells.Cell.Value), true})
	}
	return cells.Err()
}

// findColumn returns nil if the mutation does not depend on column.
func (s *columnSet) findColumn(column row.Column) *columnVersions {
	return s.byName[[2]string{string(column.Family), string(column.Qualifier)}]
}

func (s *columnSet) hasVersionAfter(columns []row.Column, timestamp int64) bool {
	return slices.ContainsFunc(columns, func(column row.Column) bool {
		newest, _ := s.findColumn(column).versions.Max()
		return newest.timestamp > timestamp
	})
}

func (s *columnSet) insertVersion(column *columnVersions, version cellVersion) {
	if column.versions.Len() == 0 {
		s.filled[string(column.Family)] = append(s.filled[string(column.Family)], column)
	}
	column.versions.ReplaceOrInsert(version)
}

func (s *columnSet) deleteFamily(family string) {
	for _, column := range s.filled[family] {
		column.versions.Clear(false)
	}
	delete(s.filled, family)
}

func (s *columnSet) deleteRow() {
	for family := range s.filled {
		s.deleteFamily(family)
	}
}

// listVersions yields the versions from minTimestamp on, oldest first.
func (c *columnVersions) listVersions(minTimestamp int64) iter.Seq[cellVersion] {
	return func(yield func(cellVersion) bool) {
		c.versions.AscendGreaterOrEqual(cellVersion{timestamp: minTimestamp}, yield)
	}
}

func (c *columnVersions) deleteVersions(timestamps row.TimeRange) {
	var deleted []cellVersion
	for version := range c.listVersions(timestamps.Start) {
		if !timestamps.Contains(version.timestamp) {
			break
		}
		deleted = append(deleted, version)
	}
	for _, version := range deleted {
		c.versions.Delete(version)
		c.needsRewrite = true
	}
}
