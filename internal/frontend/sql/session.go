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
	"slices"
	"time"

	"github.com/multigres/multigres/go/common/parser/ast"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

// DefaultStatementMemoryBytes holds a sort or a join of about a million rows.
const DefaultStatementMemoryBytes = 512 << 20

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
	// StatementMemoryBytes limits the rows that one statement holds. The default is DefaultStatementMemoryBytes.
	StatementMemoryBytes int64
	// ReserveMemory, if set, precedes each growth of those rows, and may panic with a *value.Error. A negative byteCount releases memory.
	ReserveMemory func(byteCount int64)
	// EndScope, if set, is called when a transaction ends or rolls back to a savepoint. That affects what was created with GetScopeID() >= firstScopeID.
	EndScope func(firstScopeID int64, isCommitted bool)
}

// Session is the state of one connection: its settings and its transaction. It is not safe for concurrent use.
//
// A transaction reads no snapshot. It only fixes now(), scopes SET, and refuses statements after an error.
// Without BEGIN, it lasts until EndImplicitTransaction or an error.
type Session struct {
	options  SessionOptions
	defaults settings
	sessionState
	// savepoints starts with the state at the start of the transaction.
	savepoints []savepoint
	scopeID    int64
	// transactionStart is in Unix microseconds, and 0 until a statement needs it.
	transactionStart      int64
	isExplicit, hasFailed bool
	// disablesPushdown has scans return all rows and columns. Tests compare the two modes.
	disablesPushdown bool
	// firstPlanOptions are those of a statement's usual plan. Only tests set them.
	firstPlanOptions planOptions
}

// sessionState holds the settings with SET LOCAL and without it.
type sessionState struct{ current, afterCommit settings }

type savepoint struct {
	name    string
	scopeID int64
	sessionState
}

// maxSavepointCount bounds a session's memory.
const maxSavepointCount = 1000

// NewSession returns a session in the time zone UTC. It needs no closing.
func NewSession(options SessionOptions) *Session {
	options.StatementMemoryBytes = cmp.Or(options.StatementMemoryBytes, DefaultStatementMemoryBytes)
	s := &Session{options: options, defaults: settings{location: time.UTC}}
	s.ResetSettings()
	return s
}

// ResetSettings returns to the defaults, and starts a transaction.
func (s *Session) ResetSettings() {
	s.sessionState, s.savepoints = sessionState{s.defaults, s.defaults}, s.savepoints[:0]
	s.addSavepoint("")
}

// SetDefault assigns a setting as a startup parameter does, so that RESET returns to it.
func (s *Session) SetDefault(name, text string) (err error) {
	defer value.RecoverError(&err)
	s.defaults = s.defaults.assignValue(name, text)
	s.ResetSettings()
	return nil
}

// GetSetting returns what SHOW prints.
func (s *Session) GetSetting(name string) (_ string, exists bool) { return s.current.getValue(name) }

// GetEncoding returns the current client_encoding. A nil session has UTF-8.
func (s *Session) GetEncoding() *value.Encoding {
	if s == nil {
		return nil
	}
	return s.current.encoding
}

// NewContext returns the context for converting parameters and results, with the session's current time zone.
func (s *Session) NewContext(ctx context.Context) value.Context {
	now := time.Now().UnixMicro()
	s.transactionStart = cmp.Or(s.transactionStart, now)
	return value.Context{Context: ctx, Location: s.current.location, Encoding: s.current.encoding, Now: s.transactionStart, StatementStart: now, Session: s, Extension: s.options.Extension}
}

// StartTimeout calls cancel after statement_timeout, unless stop is called first.
func (s *Session) StartTimeout(cancel context.CancelCauseFunc) (stop func() bool) {
	if s.current.timeout == 0 {
		return func() bool { return false }
	}
	return time.AfterFunc(s.current.timeout, func() { cancel(value.Errorf(value.QueryCanceled, "canceling statement due to statement timeout")) }).Stop
}

// GetTransactionStatus returns the status of PostgreSQL's protocol: 'I' for idle, 'T' after BEGIN, or 'E' in a failed transaction.
func (s *Session) GetTransactionStatus() byte {
	switch {
	case s.hasFailed:
		return 'E'
	case s.isExplicit:
		return 'T'
	}
	return 'I'
}

// GetScopeID returns a number that grows with each transaction and savepoint.
func (s *Session) GetScopeID() int64 { return s.scopeID }

// EndImplicitTransaction follows the last statement of a message, or the protocol's Sync.
func (s *Session) EndImplicitTransaction() {
	if !s.isExplicit {
		s.endTransaction(true)
	}
}

// FailTransaction must follow each error that the caller reports, after Execute has returned: it may call EndScope, which stops executions.
func (s *Session) FailTransaction() {
	if s.hasFailed = s.isExplicit; !s.isExplicit {
		s.endTransaction(false)
	}
}

func (s *Session) addSavepoint(name string) {
	s.scopeID++
	s.savepoints = append(s.savepoints, savepoint{name, s.scopeID, s.sessionState})
}

// endScope keeps the first savepointCount savepoints. Unless isCommitted, it returns to the last of them.
func (s *Session) endScope(savepointCount int, isCommitted bool) {
	last := s.savepoints[savepointCount-1]
	if s.savepoints, s.hasFailed = s.savepoints[:savepointCount], false; !isCommitted {
		s.sessionState = last.sessionState
	}
	if s.options.EndScope != nil {
		s.options.EndScope(last.scopeID, isCommitted)
	}
}

func (s *Session) endTransaction(isCommitted bool) {
	s.endScope(1, isCommitted)
	s.current, s.savepoints, s.isExplicit, s.transactionStart = s.afterCommit, s.savepoints[:0], false, 0
	s.addSavepoint("")
}

// CheckTransaction panics if the transaction has failed, unless tree ends the failure.
func (s *Session) CheckTransaction(tree ast.Node) {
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
		checkTransactionModes(tree.Options)
		s.isExplicit = true
		return map[bool]string{true: "BEGIN", false: "START TRANSACTION"}[tree.Kind == ast.TRANS_STMT_BEGIN]
	case ast.TRANS_STMT_COMMIT, ast.TRANS_STMT_ROLLBACK:
		isCommitted := tree.Kind == ast.TRANS_STMT_COMMIT && !s.hasFailed
		s.endTransaction(isCommitted)
		return map[bool]string{true: "COMMIT", false: "ROLLBACK"}[isCommitted]
	}
	refuseIf(tree.SavepointName == "", "a prepared transaction")
	if !s.isExplicit {
		panic(value.Errorf(value.NoActiveTransaction, "savepoints can only be used in transaction blocks"))
	}
	if tree.Kind == ast.TRANS_STMT_SAVEPOINT {
		if len(s.savepoints) > maxSavepointCount {
			panic(value.Errorf(value.ProgramLimitExceeded, "the transaction has more than %d savepoints", maxSavepointCount))
		}
		s.addSavepoint(tree.SavepointName)
		return "SAVEPOINT"
	}
	for index, saved := range slices.Backward(s.savepoints) {
		if saved.name == tree.SavepointName && tree.Kind == ast.TRANS_STMT_RELEASE {
			s.savepoints = s.savepoints[:index]
			return "RELEASE"
		} else if saved.name == tree.SavepointName {
			s.endScope(index+1, false)
			return "ROLLBACK"
		}
	}
	panic(value.Errorf("3B001", "savepoint %q does not exist", tree.SavepointName))
}
