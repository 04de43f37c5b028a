package metastore

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"strings"
	"sync"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
)

// Memory is a WatchableKV for tests. It keeps its whole history.
type Memory struct {
	mutex             sync.Mutex
	revision          int64
	compactedRevision int64
	keys              []string           // sorted; includes deleted keys
	versions          map[string][]Event // by key, oldest first
	events            []Event            // by revision
	changed           syncutil.Broadcast
}

// NewMemory returns an empty store at revision 1.
func NewMemory() *Memory {
	return &Memory{revision: 1, versions: map[string][]Event{}}
}

// Txn implements KV.
func (m *Memory) Txn(ctx context.Context, txn *Txn) (*TxnResult, error) {
	if err := ValidateTxn(txn); err != nil {
		return nil, err
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	committed := !slices.ContainsFunc(txn.Conditions, func(condition *Condition) bool {
		return !isSatisfied(condition, m.getEntry(condition.Key, m.revision).Revision)
	})
	if committed {
		m.applyWrites(txn)
	}
	result := &TxnResult{Committed: committed, Revision: m.revision}
	for _, key := range txn.Reads {
		result.Entries = append(result.Entries, m.getEntry(key, m.revision))
	}
	return result, nil
}

func (m *Memory) applyWrites(txn *Txn) {
	revision, eventCount := m.revision+1, len(m.events)
	for _, key := range txn.Deletes {
		if m.getEntry(key, revision).Revision != 0 {
			m.appendEvent(Event{Entry: &Entry{Key: key, Revision: revision}, Deleted: true})
		}
	}
	for _, put := range txn.Puts {
		m.appendEvent(Event{Entry: &Entry{Key: put.Key, Value: slices.Clone(put.Value), Revision: revision}})
	}
	if len(m.events) > eventCount {
		m.revision = revision
		m.changed.NotifyAll()
	}
}

func (m *Memory) appendEvent(event Event) {
	key := event.Entry.Key
	if index, found := slices.BinarySearch(m.keys, key); !found {
		m.keys = slices.Insert(m.keys, index, key)
	}
	m.versions[key] = append(m.versions[key], event)
	m.events = append(m.events, event)
}

func (m *Memory) getEntry(key string, revision int64) *Entry {
	versions := m.versions[key]
	count := countEventsUpTo(versions, revision)
	if count == 0 || versions[count-1].Deleted {
		return &Entry{Key: key}
	}
	return versions[count-1].Entry
}

func countEventsUpTo(events []Event, revision int64) int {
	return sort.Search(len(events), func(index int) bool { return events[index].Entry.Revision > revision })
}

func (m *Memory) selectKeys(prefix, afterKey string) []string {
	start, _ := slices.BinarySearch(m.keys, max(prefix, afterKey+"\x00"))
	keys := m.keys[start:]
	return keys[:sort.Search(len(keys), func(index int) bool { return !strings.HasPrefix(keys[index], prefix) })]
}

// ListPage implements KV.
func (m *Memory) ListPage(ctx context.Context, request *PageRequest) (*Page, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	page := &Page{Revision: request.Revision}
	if page.Revision == 0 {
		page.Revision = m.revision
	}
	if page.Revision < m.compactedRevision {
		return nil, fmt.Errorf("list at revision %d: %w", page.Revision, ErrCompacted)
	}
	for _, key := range m.selectKeys(request.Prefix, request.AfterKey) {
		entry := m.getEntry(key, page.Revision)
		if entry.Revision == 0 {
			continue
		}
		if request.Limit != 0 && len(page.Entries) == int(request.Limit) {
			page.HasMore = true
			break
		}
		page.Entries = append(page.Entries, entry)
	}
	return page, nil
}

// Watch implements WatchableKV.
func (m *Memory) Watch(ctx context.Context, afterRevision int64, apply func([]Event) error) error {
	for {
		m.mutex.Lock()
		events := slices.Clip(m.events[countEventsUpTo(m.events, afterRevision):])
		changed, compactedRevision := m.changed.WatchNext(), m.compactedRevision
		m.mutex.Unlock()
		if afterRevision < compactedRevision {
			return fmt.Errorf("watch after revision %d: %w", afterRevision, ErrCompacted)
		}
		if len(events) > 0 {
			if err := apply(events); err != nil {
				return err
			}
			afterRevision = events[len(events)-1].Entry.Revision
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// CompactHistory makes lists and watches fail below the current revision.
func (m *Memory) CompactHistory() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.compactedRevision = m.revision
}

// Interceptor handles a transaction in place of a KV. To inject a fault, it
// calls next now, later or never, and returns an error.
type Interceptor func(ctx context.Context, txn *Txn, next func() (*TxnResult, error)) (*TxnResult, error)

// InterceptTxns returns a KV that passes each transaction of kv to interceptor.
func InterceptTxns(kv KV, interceptor Interceptor) KV {
	return interceptedKV{kv, interceptor}
}

type interceptedKV struct {
	KV
	interceptor Interceptor
}

func (kv interceptedKV) Txn(ctx context.Context, txn *Txn) (*TxnResult, error) {
	return kv.interceptor(ctx, txn, func() (*TxnResult, error) {
		return kv.KV.Txn(context.WithoutCancel(ctx), txn)
	})
}
