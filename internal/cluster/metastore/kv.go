package metastore

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// The messages of the key-value interface; metastore.proto documents them.
type (
	// Entry is a key, its value and the revision of its last change.
	Entry = pb.MetastoreEntry
	// Condition guards a Txn.
	Condition = pb.MetastoreCondition
	// Txn is an atomic conditional write.
	Txn = pb.MetastoreTxn
	// TxnResult is the definite result of a Txn.
	TxnResult = pb.MetastoreTxnResult
	// PageRequest selects one page of the keys that have a prefix.
	PageRequest = pb.MetastorePageRequest
	// Page is the reply to a PageRequest.
	Page = pb.MetastorePage
)

// Errors of the metastore. Only the first two come from a KV.
var (
	ErrInvalid       = errors.New("invalid metastore request")
	ErrLargeReply    = errors.New("the entries of a read exceed the size of a reply")
	ErrCompacted     = errors.New("revision is compacted")
	ErrNotFound      = errors.New("not found")
	ErrAlreadyExists = errors.New("already exists")
	ErrFenced        = errors.New("incarnation is fenced")
	ErrConflict      = errors.New("record changed concurrently")
	ErrRejected      = errors.New("precondition does not hold")
	ErrSuperseded    = errors.New("server was removed or another process registered its name")
)

const (
	// MaxTxnOperationCount limits the conditions, writes and reads of a Txn.
	MaxTxnOperationCount = 4096
	// MaxTxnBytes limits the encoded size of a Txn.
	MaxTxnBytes = 16 << 20

	pageEntryCount = 4096
)

// KV is a linearizable key-value store. Each call is one attempt, and any error
// but ErrInvalid leaves the outcome of a write unknown. Callers must not modify
// the entries that they pass or receive.
type KV interface {
	Txn(ctx context.Context, txn *Txn) (*TxnResult, error)
	ListPage(ctx context.Context, request *PageRequest) (*Page, error)
}

// Event is a put or a delete at Entry.Revision.
type Event struct {
	Entry   *Entry
	Deleted bool
}

// WatchableKV is a KV that streams its changes.
type WatchableKV interface {
	KV
	// Watch passes every event above afterRevision to apply, in order and in
	// batches of whole revisions, until ctx ends or the stream fails.
	Watch(ctx context.Context, afterRevision int64, apply func([]Event) error) error
}

// RequireRevision requires that key last changed at revision, or that it is
// absent if revision is zero.
func RequireRevision(key string, revision int64) *Condition {
	return &Condition{Key: key, Revision: revision}
}

// RequirePresent requires that key exists.
func RequirePresent(key string) *Condition {
	return &Condition{Key: key, AnyRevision: true}
}

// CommitTxn sends txn until one attempt has a definite result. It fails only if
// ctx ends, txn is invalid, or a txn without writes has an ErrLargeReply. A result that is not committed may follow an
// attempt that did commit; callers tell the two apart through txn.Reads.
func CommitTxn(ctx context.Context, kv KV, txn *Txn) (*TxnResult, error) {
	return retryCall(ctx, func() (*TxnResult, error) { return kv.Txn(ctx, txn) })
}

// readInBatches calls read for consecutive batches of at most batchSize ids. It halves the size after each ErrLargeReply.
func readInBatches(ids []uint64, batchSize int, read func(batch []uint64) error) error {
	for len(ids) > 0 {
		batchSize = min(batchSize, len(ids))
		switch err := read(ids[:batchSize]); {
		case errors.Is(err, ErrLargeReply) && batchSize > 1:
			batchSize /= 2
		case err != nil:
			return err
		default:
			ids = ids[batchSize:]
		}
	}
	return nil
}

// GetEntry reads key, retrying until ctx ends. An absent key has revision zero.
func GetEntry(ctx context.Context, kv KV, key string) (*Entry, error) {
	result, err := CommitTxn(ctx, kv, &Txn{Reads: []string{key}})
	if err != nil {
		return nil, err
	}
	return result.Entries[0], nil
}

// ListEntries reads the entries that have prefix at one revision, in key order,
// retrying until ctx ends.
func ListEntries(ctx context.Context, kv KV, prefix string) (entries []*Entry, revision int64, err error) {
	return listPages(ctx, kv, prefix, func(lastKey string, _ int64) string { return lastKey })
}

// listPages is ListEntries in which each further page begins after the result of getAfterKey.
func listPages(ctx context.Context, kv KV, prefix string, getAfterKey func(lastKey string, revision int64) string) (entries []*Entry, revision int64, err error) {
	for {
		request := &PageRequest{Prefix: prefix, Revision: revision, Limit: pageEntryCount}
		if len(entries) > 0 {
			request.AfterKey = getAfterKey(entries[len(entries)-1].Key, revision)
		}
		page, err := retryCall(ctx, func() (*Page, error) { return kv.ListPage(ctx, request) })
		switch {
		case errors.Is(err, ErrCompacted):
			entries, revision = nil, 0
		case err != nil:
			return nil, 0, fmt.Errorf("list prefix %q: %w", prefix, err)
		default:
			entries, revision = append(entries, page.Entries...), page.Revision
			if !page.HasMore {
				return entries, revision, nil
			}
		}
	}
}

func retryCall[Result any](ctx context.Context, call func() (*Result, error)) (*Result, error) {
	// The small factor resumes a call soon after an election.
	backoff := clock.Backoff{Min: 5 * time.Millisecond, Max: time.Second, Factor: 1.25}
	for {
		result, err := call()
		if err == nil || errors.Is(err, ErrInvalid) || errors.Is(err, ErrCompacted) || errors.Is(err, ErrLargeReply) {
			return result, err
		}
		if !backoff.Sleep(ctx) {
			return nil, fmt.Errorf("metastore is unavailable (%s): %w", err.Error(), ctx.Err())
		}
	}
}
