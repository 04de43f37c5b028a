// Package sql runs read-only SQL with PostgreSQL's syntax and semantics on tables that have a schema.
//
// A statement returns what PostgreSQL returns for the same rows, or an error. Parse builds its
// syntax tree, Session.Prepare binds and optimizes it (bind_*.go, optimize_*.go), and
// Statement.Execute runs the plan (plan_*.go), in which a scan has the servers do the work for each row.
//
// Every exported function returns its errors as *value.Error. Inside, they travel as panics.
package sql

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/multigres/multigres/go/common/parser/ast"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

// DefaultStatementMemoryBytes holds a sort or a join of about a million rows.
const DefaultStatementMemoryBytes = 512 << 20

// Options configure an Engine.
type Options struct {
	// StatementMemoryBytes limits the rows that one statement holds.
	StatementMemoryBytes int64
	// TotalMemoryBytes limits those of all running statements. The default is twice StatementMemoryBytes.
	TotalMemoryBytes int64
}

// Engine holds what the sessions of a process share.
type Engine struct {
	options      Options
	grantedBytes atomic.Int64
}

// NewEngine returns an engine without sessions.
func NewEngine(options Options) *Engine {
	options.StatementMemoryBytes = cmp.Or(options.StatementMemoryBytes, DefaultStatementMemoryBytes)
	options.TotalMemoryBytes = cmp.Or(options.TotalMemoryBytes, 2*options.StatementMemoryBytes)
	return &Engine{options: options}
}

// Column describes a column of a result or a virtual relation.
type Column struct {
	Name string
	Type *value.Type
}

// VirtualRelation is a relation that the process computes, such as one of pg_catalog.
type VirtualRelation struct {
	Columns  []Column
	ListRows func(*value.Context) [][]value.Value
}

// SessionOptions configure a Session.
type SessionOptions struct {
	Database Database
	// FindRelation, if set, is asked before Database. schemaName is "" if the query names none.
	FindRelation func(schemaName, name string) *VirtualRelation
	// Extension is passed to functions as value.Context.Extension.
	Extension any
	// Deallocate, if set, closes a prepared statement of the protocol, or all of them if name is "".
	Deallocate func(name string)
}

// Session is the state of one connection: its settings and its transaction. It is not safe for concurrent use.
//
// A transaction reads no snapshot. It only fixes now(), scopes SET, and refuses statements after an error.
type Session struct {
	engine   *Engine
	options  SessionOptions
	defaults settings
	sessionState
	// savepoints is nil outside a transaction, and starts with the state at BEGIN.
	savepoints       []savepoint
	transactionStart time.Time
	hasFailed        bool
	// disablesPushdown has scans return all rows and columns. Tests compare the two modes.
	disablesPushdown bool
}

// sessionState holds the settings with SET LOCAL and without it.
type sessionState struct{ current, afterCommit settings }

type savepoint struct {
	name string
	sessionState
}

// maxSavepointCount bounds a session's memory.
const maxSavepointCount = 1000

// NewSession returns a session in the time zone UTC. It needs no closing.
func (e *Engine) NewSession(options SessionOptions) *Session {
	defaults := settings{location: time.UTC}
	return &Session{engine: e, options: options, defaults: defaults, sessionState: sessionState{defaults, defaults}}
}

// SetDefault assigns a setting as a startup parameter does, so that RESET returns to it.
func (s *Session) SetDefault(name, text string) (err error) {
	defer value.RecoverError(&err)
	s.defaults = s.defaults.assignValue(name, text)
	s.sessionState = sessionState{s.defaults, s.defaults}
	return nil
}

// GetSetting returns what SHOW prints.
func (s *Session) GetSetting(name string) (_ string, exists bool) { return s.current.getValue(name) }

// NewContext returns the context for converting parameters and results, with the session's current time zone.
func (s *Session) NewContext(ctx context.Context) value.Context {
	now := s.transactionStart
	if s.savepoints == nil {
		now = time.Now()
	}
	return value.Context{Context: ctx, Location: s.current.location, Now: now.UnixMicro(), Session: s, Extension: s.options.Extension}
}

// GetTransactionStatus returns the status of PostgreSQL's protocol: 'I' for idle, 'T' in a transaction, or 'E' in a failed one.
func (s *Session) GetTransactionStatus() byte {
	switch {
	case s.savepoints == nil:
		return 'I'
	case s.hasFailed:
		return 'E'
	}
	return 'T'
}

// FailTransaction records an error outside Prepare and Execute, such as one of Parse.
func (s *Session) FailTransaction() { s.hasFailed = s.savepoints != nil }

// recordError must be deferred before value.RecoverError.
func (s *Session) recordError(err *error) {
	if *err != nil && !errors.Is(*err, ErrStopped) {
		s.FailTransaction()
	}
}

func (s *Session) checkTransaction(tree ast.Node) {
	control, isControl := tree.(*ast.TransactionStmt)
	if s.hasFailed && (!isControl || !slices.Contains([]ast.TransactionStmtKind{ast.TRANS_STMT_COMMIT, ast.TRANS_STMT_ROLLBACK, ast.TRANS_STMT_ROLLBACK_TO}, control.Kind)) {
		panic(value.Errorf(value.InFailedTransaction, "current transaction is aborted, commands ignored until end of transaction block"))
	}
}

// executeTransactionControl returns the command tag.
func (s *Session) executeTransactionControl(tree *ast.TransactionStmt) string {
	refuseIf(tree.Chain, "AND CHAIN")
	switch tree.Kind {
	case ast.TRANS_STMT_BEGIN, ast.TRANS_STMT_START:
		if checkTransactionModes(tree.Options); s.savepoints == nil {
			s.savepoints, s.transactionStart = []savepoint{{sessionState: s.sessionState}}, time.Now()
		}
		return map[bool]string{true: "BEGIN", false: "START TRANSACTION"}[tree.Kind == ast.TRANS_STMT_BEGIN]
	case ast.TRANS_STMT_COMMIT, ast.TRANS_STMT_ROLLBACK:
		isCommitted := tree.Kind == ast.TRANS_STMT_COMMIT && !s.hasFailed
		if !isCommitted && s.savepoints != nil {
			s.sessionState = s.savepoints[0].sessionState
		}
		s.current, s.savepoints, s.hasFailed = s.afterCommit, nil, false
		return map[bool]string{true: "COMMIT", false: "ROLLBACK"}[isCommitted]
	}
	refuseIf(tree.SavepointName == "", "a prepared transaction")
	if s.savepoints == nil {
		panic(value.Errorf(value.NoActiveTransaction, "savepoints can only be used in transaction blocks"))
	}
	if tree.Kind == ast.TRANS_STMT_SAVEPOINT {
		if len(s.savepoints) > maxSavepointCount {
			panic(value.Errorf(value.ProgramLimitExceeded, "the transaction has more than %d savepoints", maxSavepointCount))
		}
		s.savepoints = append(s.savepoints, savepoint{tree.SavepointName, s.sessionState})
		return "SAVEPOINT"
	}
	for index, saved := range slices.Backward(s.savepoints) {
		if saved.name == tree.SavepointName && tree.Kind == ast.TRANS_STMT_RELEASE {
			s.savepoints = s.savepoints[:index]
			return "RELEASE"
		} else if saved.name == tree.SavepointName {
			s.savepoints, s.sessionState, s.hasFailed = s.savepoints[:index+1], saved.sessionState, false
			return "ROLLBACK"
		}
	}
	panic(value.Errorf("3B001", "savepoint %q does not exist", tree.SavepointName))
}
