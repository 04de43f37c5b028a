// Package extension has the client's functions that only the front ends and the benchmarks
// need. They are not part of the public API.
package extension

import (
	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/hook"
)

// functions has the type extensions of client/extension.go, which declares the signatures.
var functions = hook.ExtractValue(&client.Client{})

// The functions of the command line.
var (
	// CallAdmin repeats request on any server until the coordinator leader has completed it.
	CallAdmin = functions.CallAdmin
	// CallServer runs call, and cancels it if the server at address is silent or loses its lease.
	CallServer = functions.CallServer
	// FetchStatus returns the message from which GetStatus decodes its result.
	FetchStatus = functions.FetchStatus
	// GetClusterID returns the random id of the table's cluster. Together with the
	// table's id, it distinguishes the table from every other one of the same name.
	GetClusterID = functions.GetClusterID
	// ListPinnedFamilies returns the families of the pinned state.
	ListPinnedFamilies = functions.ListPinnedFamilies
	// RecordRangeDeletion adds a completed DeleteRange to the cluster's events. It is a
	// separate call because, unlike a write, it needs a coordinator leader.
	RecordRangeDeletion = functions.RecordRangeDeletion
	// WithRestoredAccess returns a handle whose Restore creates the table with a value of
	// row.ProtectionAttribute and with grants.
	WithRestoredAccess = functions.WithRestoredAccess
)

// The functions of typed queries.
var (
	// Select yields the rows or the partial groups of a query, in a slice that it reuses. It reads
	// each row as Scan does. A row that does not fit the schema is an ErrInvalid that names it, and
	// an outdated schema is one with the text of schema.ErrChanged.
	Select = functions.Select
	// SelectWithin is Select for the rows of a key range.
	SelectWithin = functions.SelectWithin
)

// The functions of the consumers of the change feed.
var (
	// GetStoredTable returns the record from which a TableInfo was decoded.
	GetStoredTable = functions.GetStoredTable
	// GetFollower returns the table's pb.Follower, or an empty one.
	GetFollower = functions.GetFollower
	// LoadTableRecord is Describe with every stored field.
	LoadTableRecord = functions.LoadTableRecord
	// WithWriterToken returns a handle whose MutateBatch, DeleteRange, Ingest and Alter send the token.
	WithWriterToken = functions.WithWriterToken
	// WithRaisedUntil returns a handle whose ReadChanges accepts an Until between a region's last recovered record and
	// its recovery. That region's cursor ends at the recovery, and no change lies in between. The changes up to Until
	// may lack writes that the table has lost, so they are no state of the table at that time.
	WithRaisedUntil = functions.WithRaisedUntil
	// GetEncodedChanges returns the changes of a batch as entries of package change, in pieces.
	GetEncodedChanges = functions.GetEncodedChanges
	// DecodeChanges is its inverse. The result aliases entries.
	DecodeChanges = functions.DecodeChanges
	// GetRegionClock returns a time that the clock of a row's region exceeded by less than pb.MaxClockLead at its change.
	GetRegionClock = functions.GetRegionClock
	// GetExpiryTime returns the TTL clock up to which the region of a ChangeFamilies applied the previous families, or zero.
	GetExpiryTime = functions.GetExpiryTime
	// GetDeletionCheck returns the change.DeletionCheck of a change, or the zero value.
	GetDeletionCheck = functions.GetDeletionCheck
)

// The functions of the benchmarks.
var (
	// Echo exchanges about requestBytes for replyBytes with the cached owner of key,
	// which reads nothing. It measures the least latency that a Get can have.
	Echo = functions.Echo
	// StartEcho is Echo with the rules of StartGet. onDone receives an absent row.
	StartEcho = functions.StartEcho
	// ConvertCells changes the type of cells without a copy.
	ConvertCells = functions.ConvertCells
)

// The functions of the Bigtable adapter.
var (
	// OpenSibling is client.Open for a client of the same cluster. All siblings share the cluster id
	// that one of them learns, and start from the last server list of any of them, besides the seeds.
	OpenSibling = functions.OpenSibling
	// WithRowAdmission is WithRowReuse, and its gets and scans call admitRow, on the caller's
	// goroutine, before they decode a large row. Its error ends the read.
	WithRowAdmission = functions.WithRowAdmission
	// BindTable makes a handle of WithRowAdmission fail with client.ErrTableNotFound, instead of
	// reading any later table than the one that it has last read.
	BindTable = functions.BindTable
	// WithUnboundedUploadWait returns a handle whose Ingest waits beyond the client's timeout, as
	// long as its context lasts, at a server that other uploads fill.
	WithUnboundedUploadWait = functions.WithUnboundedUploadWait
	// GetBufferedBytes returns the size of the fetched pages of the ranges after a row's.
	GetBufferedBytes = functions.GetBufferedBytes
	// ReplaceFinerVersions sets row.ReplacesFinerVersions.
	ReplaceFinerVersions = functions.ReplaceFinerVersions
	// RoundToMilliseconds makes the increments and appends added so far round their timestamps
	// down to a millisecond, unless the column has a later version. They then hide no later
	// write of a caller whose clock has that resolution. A set at a time that is current, by the clock of
	// this process or of the cluster, is refused if a version with a server timestamp would hide it.
	RoundToMilliseconds = functions.RoundToMilliseconds
)
