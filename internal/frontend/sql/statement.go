package sql

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/multigres/multigres/go/common/parser/ast"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

// Statement is a prepared statement of one session. It may be executed many times, also while an earlier execution is in emit.
type Statement struct {
	ParameterTypes []*value.Type
	// Columns is nil if the statement returns no rows.
	Columns []Column
	// AcceptColumns, if set, is called before the first row if a new schema changes Columns. Unless it returns true, the statement fails.
	AcceptColumns func(columns []Column) bool

	session *Session
	tree    ast.Node
	// query is nil unless the statement is a SELECT or an EXPLAIN.
	query                      *boundQuery
	readsSettings, expandsStar bool
}

type boundQuery struct {
	planSummary
	plan                          node
	outputs, parameters, literals []*expression
	tables                        []table
	slotCount, byteCount          int
	literalClock                  literalClock
}

// literalClock has what decides the value of a literal such as '2026-01-01 12:00' or 'today'.
type literalClock struct {
	location *time.Location
	now      int64
}

// Prepare checks a statement and plans it. parameterTypes may be short or have nil entries; the other types are inferred.
func (s *Session) Prepare(ctx context.Context, parsed ParsedStatement, parameterTypes []*value.Type) (statement *Statement, err error) {
	defer value.RecoverError(&err)
	s.CheckTransaction(parsed.Tree)
	statement, err = s.tryCachedSchemas(ctx, parsed.Tree, parameterTypes)
	if failure, isFailure := errors.AsType[*value.Error](err); isFailure && failure.Cause == nil && failure.Code != value.StatementTooComplex {
		return s.bindStatement(ctx, parsed.Tree, parameterTypes, bindOptions{reloadsSchemas: true}), nil // A column may be newer than the cache.
	}
	return statement, err
}

func (s *Session) tryCachedSchemas(ctx context.Context, tree ast.Node, parameterTypes []*value.Type) (_ *Statement, err error) {
	defer value.RecoverError(&err)
	return s.bindStatement(ctx, tree, parameterTypes, bindOptions{}), nil
}

type bindOptions struct {
	planOptions
	reloadsSchemas bool
	// tables and literalClock, if set, are those of an earlier plan of the statement.
	tables       []table
	literalClock literalClock
}

func (s *Session) bindStatement(ctx context.Context, tree ast.Node, parameterTypes []*value.Type, options bindOptions) *Statement {
	statement := &Statement{session: s, tree: tree}
	switch command := tree.(type) {
	case *ast.VariableSetStmt, *ast.TransactionStmt:
		return statement
	case *ast.VariableShowStmt:
		statement.Columns = []Column{{findSetting(command.Name).name, value.Text}}
		return statement
	case *ast.ExplainStmt:
		refuseIf(len(getItems(command.Options)) > 0, "EXPLAIN with options")
		tree = command.Query
	}
	context := s.NewContext(ctx)
	clock := cmp.Or(options.literalClock, literalClock{context.Location, context.Now})
	context.Memory, context.Location, context.Now = s.newPlanBudget(), clock.location, clock.now
	defer context.Memory.ReleaseAll()
	options.planOptions = cmp.Or(options.planOptions, s.firstPlanOptions)
	b := &binder{builder: builder{context: &context, planSummary: planSummary{planOptions: options.planOptions}}, session: s, reloadsSchemas: options.reloadsSchemas, tables: options.tables, rowKeys: map[int][]*expression{}}
	for index, declared := range parameterTypes {
		if parameter := b.bindParameter(index + 1); declared != nil {
			b.castTo(parameter, declared)
		}
	}
	query := b.bindQuery(&scope{}, tree)
	outputs := query.getExpressions()
	plan := b.optimizePlan(query.plan, outputs...)
	statement.ParameterTypes, statement.readsSettings, statement.expandsStar = getTypes(mapSlice(b.parameters, requireTyped)), b.readsSettings, b.expandsStar
	statement.query = &boundQuery{planSummary: b.planSummary, plan: plan, outputs: outputs, parameters: b.parameters, literals: b.literals, tables: b.tables, slotCount: b.slotCount, byteCount: b.byteCount, literalClock: clock}
	if statement.Columns = describeColumns(query.columns); tree != statement.tree {
		statement.Columns = []Column{{"QUERY PLAN", value.Text}}
	}
	return statement
}

// FormatSettings returns a text that changes with the session's settings if the statement can return one, and is otherwise empty.
func (s *Statement) FormatSettings() string {
	if !s.readsSettings {
		return ""
	}
	return fmt.Sprintf("%q", s.session.current.values)
}

// CountPlanBytes estimates the memory of the statement's plan. An execution after a change of a schema can change it.
func (s *Statement) CountPlanBytes() int64 {
	if s.query == nil {
		return 0
	}
	return int64(s.query.byteCount)
}

// ReadsTables reports whether a write can change the statement's result.
func (s *Statement) ReadsTables() bool { return s.query != nil && len(s.query.tables) > 0 }

// ErrStopped is the error with which emit ends an execution that has not failed.
var ErrStopped = errors.New("the caller needs no more rows")

// Execute runs the statement with one value for each of ParameterTypes. It calls emit with each row as soon
// as that is known, and stops at emit's first error. A row is valid only during the call. The result is the
// command tag of PostgreSQL's protocol, such as "SELECT 3".
func (s *Statement) Execute(ctx context.Context, parameters []value.Value, emit func(row []value.Value) error) (tag string, err error) {
	session := s.session
	defer value.RecoverError(&err)
	session.CheckTransaction(s.tree)
	emitRow := func(row []value.Value) {
		if err := emit(row); err != nil {
			panic(value.WrapError(value.SystemError, err))
		}
	}
	switch tree := s.tree.(type) {
	case *ast.TransactionStmt:
		return session.executeTransactionControl(tree), nil
	case *ast.VariableSetStmt:
		if session.executeSet(tree); tree.Kind == ast.VAR_RESET || tree.Kind == ast.VAR_RESET_ALL {
			return "RESET", nil
		}
		return "SET", nil
	case *ast.VariableShowStmt:
		text, _ := session.GetSetting(tree.Name)
		emitRow([]value.Value{value.NewText(text)})
		return "SHOW", nil
	}
	s.followSchemas(ctx, false)
	hasEmitted := false
	tag, err = s.executeQuery(ctx, parameters, true, func(row []value.Value) {
		hasEmitted = true
		emitRow(row)
	})
	if errors.Is(err, errStaleTable) {
		s.followSchemas(ctx, false)
		return s.executeQuery(ctx, parameters, false, emitRow)
	}
	// The servers refuse a scan that was planned for an earlier schema or table.
	if errors.Is(err, client.ErrTableNotFound) && hasEmitted { // A repetition must not find the cached id.
		for _, t := range s.query.tables {
			t.hasChanged(ctx, true)
		}
	} else if (errors.Is(err, client.ErrInvalid) || errors.Is(err, client.ErrTableNotFound)) && !hasEmitted && s.followSchemas(ctx, true) {
		return s.executeQuery(ctx, parameters, false, emitRow)
	}
	return tag, err
}

// NewChangedColumnsError returns the error after which asyncpg and JDBC prepare a statement again.
func NewChangedColumnsError() *value.Error {
	return &value.Error{Code: value.FeatureNotSupported, Message: "cached plan must not change result type", Routine: "RevalidateCachedQuery"}
}

// followSchemas plans the statement again if a table's schema has changed, or another table has its name.
func (s *Statement) followSchemas(ctx context.Context, mustReload bool) (hasChanged bool) {
	if !slices.ContainsFunc(s.query.tables, func(t table) bool { return t.hasChanged(ctx, mustReload) }) {
		return false
	}
	rebound := s.session.bindStatement(ctx, s.tree, s.ParameterTypes, bindOptions{reloadsSchemas: true})
	if !slices.Equal(rebound.Columns, s.Columns) && (s.AcceptColumns == nil || !s.AcceptColumns(rebound.Columns)) {
		panic(NewChangedColumnsError())
	}
	s.query, s.Columns = rebound.query, rebound.Columns
	return true
}

// ReloadColumns plans the statement again if its cached schemas were stale. It asks the cluster for each table.
func (s *Statement) ReloadColumns(ctx context.Context) (err error) {
	defer value.RecoverError(&err)
	s.followSchemas(ctx, true)
	return nil
}

// ExpandsStar reports whether a new column of a table can change Columns.
func (s *Statement) ExpandsStar() bool { return s.expandsStar }

var errStaleTable = errors.New("the statement was planned for an earlier schema or table")

// executePlan with checksTables fails with errStaleTable before its first row or its empty result, if a table that no server has checked has changed.
func (s *Statement) executePlan(ctx context.Context, query *boundQuery, parameters []value.Value, checksTables bool, emitRow func([]value.Value)) (tag string, err error) {
	defer value.RecoverError(&err)
	if len(parameters) != len(s.ParameterTypes) {
		panic(value.Errorf(value.UndefinedParameter, "got %d parameters, expected %d", len(parameters), len(s.ParameterTypes)))
	}
	x := &execution{
		Context: s.session.NewChargedContext(ctx), slots: make([]value.Value, query.slotCount), isCached: make([]bool, query.slotCount),
	}
	x.memory = x.Memory.(*memoryBudget)
	defer x.Memory.ReleaseAll()
	for index, parameter := range query.parameters {
		x.slots[parameter.slot] = parameters[index]
	}
	for _, literal := range query.literals {
		x.evaluate(literal)
	}
	x.checkConstants(&query.planSummary)
	if _, isExplain := s.tree.(*ast.ExplainStmt); isExplain {
		explainPlan(x, query.plan, query.outputs, func(line string) { emitRow([]value.Value{value.NewText(line)}) })
		return "EXPLAIN", nil
	}
	checkTables := func() {
		if checksTables && slices.ContainsFunc(query.tables, func(t table) bool { return x.scannedTables&t.mask == 0 && t.hasChanged(ctx, true) }) {
			panic(value.WrapError(value.SystemError, errStaleTable))
		}
	}
	var row []value.Value
	rowCount := 0
	query.plan.emitRows(x, func() bool {
		row, rowCount = x.appendValues(row[:0], query.outputs), rowCount+1
		if rowCount == 1 {
			checkTables()
		}
		emitRow(row)
		return true
	})
	if rowCount == 0 {
		checkTables()
	}
	return "SELECT " + strconv.Itoa(rowCount), nil
}
