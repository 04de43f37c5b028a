// Package memkv is a linearizable in-memory metastore with fault injection, for
// tests. It works inside testing/synctest.
package memkv

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"strings"
	"sync"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
)

// KV is a metastore.WatchableKV. It keeps its whole history.
type KV struct {
	mutex             sync.Mutex
	revision          int64
	compactedRevision int64
	keys              []string                     // sorted; includes deleted keys
	versions          map[string][]metastore.Event // by key, oldest first
	events            []metastore.Event            // by revision
	changed           syncutil.Broadcast
}

// New returns an empty store at revision 1.
func New() *KV {
	return &KV{revision: 1, versions: map[string][]metastore.Event{}}
}

// Txn implements metastore.KV.
func (m *KV) Txn(ctx context.Context, txn *metastore.Txn) (*metastore.TxnResult, error) {
	if err := metastore.ValidateTxn(txn); err != nil {
		return nil, err
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	committed := !slices.ContainsFunc(txn.Conditions, func(condition *metastore.Condition) bool {
		return !metastore.IsSatisfied(condition, m.getEntry(condition.Key, m.revision).Revision)
	})
	if committed {
		m.applyWrites(txn)
	}
	result := &metastore.TxnResult{Committed: committed, Revision: m.revision}
	for _, key := range txn.Reads {
		result.Entries = append(result.Entries, m.getEntry(key, m.revision))
	}
	return result, nil
}

func (m *KV) applyWrites(txn *metastore.Txn) {
	revision, eventCount := m.revision+1, len(m.events)
	for _, key := range txn.Deletes {
		if m.getEntry(key, revision).Revision != 0 {
			m.appendEvent(metastore.Event{Entry: &metastore.Entry{Key: key, Revision: revision}, Deleted: true})
		}
	}
	for _, put := range txn.Puts {
		m.appendEvent(metastore.Event{Entry: &metastore.Entry{Key: put.Key, Value: slices.Clone(put.Value), Revision: revision}})
	}
	if len(m.events) > eventCount {
		m.revision = revision
		m.changed.NotifyAll()
	}
}

func (m *KV) appendEvent(event metastore.Event) {
	key := event.Entry.Key
	if index, found := slices.BinarySearch(m.keys, key); !found {
		m.keys = slices.Insert(m.keys, index, key)
	}
	m.versions[key] = append(m.versions[key], event)
	m.events = append(m.events, event)
}

func (m *KV) getEntry(key string, revision int64) *metastore.Entry {
	versions := m.versions[key]
	count := countEventsUpTo(versions, revision)
	if count == 0 || versions[count-1].Deleted {
		return &metastore.Entry{Key: key}
	}
	return versions[count-1].Entry
}

func countEventsUpTo(events []metastore.Event, revision int64) int {
	return sort.Search(len(events), func(index int) bool { return events[index].Entry.Revision > revision })
}

func (m *KV) selectKeys(prefix, afterKey string) []string {
	start, _ := slices.BinarySearch(m.keys, max(prefix, afterKey+"\x00"))
	keys := m.keys[start:]
	return keys[:sort.Search(len(keys), func(index int) bool { return !strings.HasPrefix(keys[index], prefix) })]
}

// ListPage implements metastore.KV.
func (m *KV) ListPage(ctx context.Context, request *metastore.PageRequest) (*metastore.Page, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	page := &metastore.Page{Revision: request.Revision}
	if page.Revision == 0 {
		page.Revision = m.revision
	}
	if page.Revision < m.compactedRevision {
		return nil, fmt.Errorf("list at revision %d: %w", page.Revision, metastore.ErrCompacted)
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

// Watch implements metastore.WatchableKV.
func (m *KV) Watch(ctx context.Context, afterRevision int64, apply func([]metastore.Event) error) error {
	for {
		m.mutex.Lock()
		events := slices.Clip(m.events[countEventsUpTo(m.events, afterRevision):])
		changed, compactedRevision := m.changed.WatchNext(), m.compactedRevision
		m.mutex.Unlock()
		if afterRevision < compactedRevision {
			return fmt.Errorf("watch after revision %d: %w", afterRevision, metastore.ErrCompacted)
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
func (m *KV) CompactHistory() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.compactedRevision = m.revision
}
