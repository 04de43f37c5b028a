package value

import (
	"context"
	"regexp"
	"time"
)

// Context is what a function may depend on besides its arguments. It is constant during a statement.
type Context struct {
	context.Context
	// Location is the session's time zone.
	Location *time.Location
	// Encoding is that of the client's parameters and results.
	Encoding *Encoding
	// Now is the start of the transaction, and StatementStart that of the execution, in Unix microseconds.
	Now, StatementStart int64
	Session             Session
	// Extension is for functions that another package registers.
	Extension any
	// Memory is nil in a context that converts only values of a bounded size.
	Memory Memory
	// Patterns caches compiled patterns by operator and text. PatternBytes is their part of Memory.
	Patterns     map[[2]string]Pattern
	PatternBytes int
}

// A Pattern is a compiled regular expression. A match takes up to InstructionCount steps for each character.
type Pattern struct {
	*regexp.Regexp
	InstructionCount int
}

// Session gives functions access to the connection's state.
type Session interface {
	// GetSetting returns what SHOW prints.
	GetSetting(name string) (setting string, exists bool)
}

// Memory is a statement's budget. It keeps the peak of its reservations until ReleaseAll.
type Memory interface {
	// ReserveBytes panics if the budget is exhausted. byteCount may be negative.
	ReserveBytes(byteCount int)
	ReleaseAll()
}

// RequireMemory panics unless the budget has room for a temporary value of byteCount.
// A function calls it while it builds a result that can be much larger than its arguments.
func (c *Context) RequireMemory(byteCount int) {
	if c != nil && c.Memory != nil {
		c.Memory.ReserveBytes(byteCount)
		c.Memory.ReserveBytes(-byteCount)
	}
}

// CheckCanceled panics if the statement was canceled. Each loop whose duration has no small bound calls it in every iteration.
func (c *Context) CheckCanceled() {
	if c != nil && c.Context != nil && c.Err() != nil {
		panic(WrapError(QueryCanceled, context.Cause(c.Context)))
	}
}
