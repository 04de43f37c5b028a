// Package driver declares what the benchmark needs from the store under test.
// Package native implements it for regiondb, and each peer for its own store.
package driver

import (
	"context"
	"iter"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// Cell is one column of a row. The benchmark uses only Qualifier and Value.
// Sharing the client's type saves a copy of every scanned cell.
type Cell = row.Cell

// Mutation sets cells of one row atomically. Without cells it deletes the row.
type Mutation struct {
	Key   []byte
	Cells []Cell
	// Timestamp dates the cells of old readings, in Unix microseconds. If it is zero,
	// or the store ignores it, they get the current time.
	Timestamp int64
}

// RowVisitor receives one row, with its cells in qualifier order. The
// arguments are valid until it returns.
type RowVisitor func(key []byte, cells []Cell)

// Scan selects the rows in [Start, End). An empty bound is unbounded.
type Scan struct {
	Start, End []byte
	Reverse    bool
	// Limit is the maximum number of rows; zero means no limit.
	Limit int
	// Columns are the qualifiers to return; nil means all.
	Columns [][]byte
}

// Reroutes counts the scans that had to find a new region after their first
// page, by cause.
type Reroutes struct {
	Move    int `json:"move"`
	Split   int `json:"split"`
	Merge   int `json:"merge"`
	Failure int `json:"failure"`
}

// Add adds factor times other to the counts.
func (r *Reroutes) Add(other Reroutes, factor int) {
	r.Move += factor * other.Move
	r.Split += factor * other.Split
	r.Merge += factor * other.Merge
	r.Failure += factor * other.Failure
}

// Client is one application's handle on the benchmark table, with its own
// location cache and connections. It is safe for concurrent use, retries until
// the context ends, and retains no argument after a call returns. A write that
// returns an error may or may not apply. A nil columns argument selects all.
type Client interface {
	// Get visits the row, unless it is absent.
	Get(ctx context.Context, key []byte, columns [][]byte, visit RowVisitor) error
	// MultiGet visits the rows that are present, in the order of keys.
	MultiGet(ctx context.Context, keys [][]byte, columns [][]byte, visit RowVisitor) error
	Scan(ctx context.Context, scan Scan, visit RowVisitor) error
	Write(ctx context.Context, mutations []Mutation) error
	DeleteRange(ctx context.Context, start, end []byte) error
	// Echo exchanges messages of the given sizes with the server that owns
	// key, without touching data. A store that cannot returns
	// errors.ErrUnsupported.
	Echo(ctx context.Context, key []byte, requestBytes, replyBytes int) error
	// GetReroutes returns cumulative counts, also after Close.
	GetReroutes() Reroutes
	Close() error
}

// CallbackClient is an optional part of a Client, which a generator with one
// thread uses for requests of one row. Its methods do not block. Each calls
// onDone once, on another goroutine, after visit. The arguments stay unchanged
// until then, and the callbacks do not block.
type CallbackClient interface {
	StartGet(ctx context.Context, key []byte, columns [][]byte, visit RowVisitor, onDone func(error))
	// StartGetFirst is Scan with a Limit of 1.
	StartGetFirst(ctx context.Context, scan Scan, visit RowVisitor, onDone func(error))
	StartWrite(ctx context.Context, mutation Mutation, onDone func(error))
	StartEcho(ctx context.Context, key []byte, requestBytes int, replyBytes uint16, onDone func(error))
}

// UnsyncedWriter is an optional part of a Client, for a store that would sync once
// per region of a batch. Only the preload and the aging use it.
type UnsyncedWriter interface {
	// WriteUnsynced logs one or more mutations as Write does, but need not sync them.
	WriteUnsynced(ctx context.Context, mutations []Mutation) error
}

// Ingester is an optional part of a Store, which loads the history of the table.
type Ingester interface {
	// Ingest stores mutations as files, through a client of the store. They have ascending
	// keys, can be iterated repeatedly, and are each valid until the next.
	Ingest(ctx context.Context, client Client, mutations iter.Seq[Mutation]) error
}

// Store creates the clients of one generator process.
type Store interface {
	// OpenClient sends nothing: locations and connections load on first use.
	OpenClient(table string) (Client, error)
	// GetCoordinatorRequestCount returns how many requests its clients have
	// sent to a coordinator.
	GetCoordinatorRequestCount() int64
}

// QueryStore is an optional part of a Store that has SQL.
type QueryStore interface {
	// OpenQueries gives the table a schema with that key template and those columns.
	OpenQueries(ctx context.Context, table, key, columns string) (QueryClient, error)
}

// QueryClient is safe for concurrent use.
type QueryClient interface {
	// Query visits each row of a statement's result. Its fields are text, or nil for NULL.
	Query(ctx context.Context, text string, visit func(fields [][]byte)) error
	GatewayStore
}

// GatewayStore is an optional part of a Store whose clients call a process of its own.
type GatewayStore interface {
	GetGatewayCPUSeconds() float64
	// Close stops the process.
	Close() error
}
