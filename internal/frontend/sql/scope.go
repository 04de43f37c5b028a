package sql

import (
	"slices"
	"strings"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

// A namedExpression is a column of a relation. A subquery's column is the expression that
// defines it, so that the subquery's boundary hides nothing from the optimizer.
type namedExpression struct {
	name       string
	expression *expression
}

// A relation is a plan and the names that it makes visible.
type relation struct {
	plan node
	// columns are what * expands to, and what a name without a table finds.
	columns []namedExpression
	// tables holds the columns of each table or alias in a FROM clause. A table without an alias also has the entry "schema.table".
	tables map[string][]namedExpression
}

func (r relation) getExpressions() []*expression {
	return mapSlice(r.columns, func(column namedExpression) *expression { return column.expression })
}

// A correlation holds the outer expressions that a subquery reads, and the slots from which it reads them.
type correlation struct{ arguments, parameters []*expression }

// A scope resolves the names of one level of a query.
type scope struct {
	relation
	parent *scope
	// correlation, if set, captures the columns that are found in parent.
	correlation *correlation
	// refusal, if set, names the unsupported feature of reading a column of parent.
	refusal         string
	commonTables    map[string]*commonTable
	isRecursiveTerm bool
	// calls is nil in a clause that allows no aggregate.
	calls                             *selectCalls
	allowsWindows                     bool
	aggregateUseCount, windowUseCount int
}

func (s *scope) newChild(captured *correlation) *scope {
	return &scope{parent: s, correlation: captured}
}

func findColumn(columns []namedExpression, name string) (found *expression) {
	for _, column := range columns {
		if column.name == name && found != nil {
			panic(value.Errorf(value.AmbiguousColumn, "column reference %q is ambiguous", name))
		} else if column.name == name {
			found = column.expression
		}
	}
	return found
}

// resolveColumn takes a column's name, after those of its table and schema if they are written.
func (b *binder) resolveColumn(s *scope, names []string) *expression {
	if refuseIf(len(names) > 3, "a column that is qualified by a database"); len(names) == 3 {
		names = []string{names[0] + "." + names[1], names[2]}
	}
	if found := b.findInScope(s, names); found != nil {
		b.countUses(found)
		return found
	}
	for ; s != nil; s = s.parent {
		refuseIf(len(names) == 1 && s.tables[names[0]] != nil, "a whole row as a value")
	}
	panic(value.Errorf(value.UndefinedColumn, "column %q does not exist", strings.Join(names, ".")))
}

func (b *binder) findInScope(s *scope, names []string) *expression {
	columns, isQualified := s.columns, len(names) == 2
	if isQualified {
		columns = s.tables[names[0]]
	}
	b.countWork(1 + len(columns)/16)
	if found := findColumn(columns, names[len(names)-1]); found != nil || isQualified && columns != nil {
		return found
	}
	if s.parent == nil {
		if isQualified {
			panic(value.Errorf(value.UndefinedTable, "missing FROM-clause entry for table %q", names[0]))
		}
		return nil
	}
	outer := b.findInScope(s.parent, names)
	refuseIf(outer != nil && s.refusal != "", s.refusal)
	if outer == nil || s.correlation == nil {
		return outer
	}
	index := slices.Index(s.correlation.arguments, outer)
	if index < 0 {
		index = len(s.correlation.arguments)
		s.correlation.arguments = append(s.correlation.arguments, outer)
		s.correlation.parameters = append(s.correlation.parameters, b.newSlotFor("outer "+names[len(names)-1], outer))
	}
	return s.correlation.parameters[index]
}
