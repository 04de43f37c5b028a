package metastore

import (
	"context"
	"slices"
	"strings"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
)

// Snapshot parts can outnumber all other records a hundredfold, and no failover needs them. So a mirror
// starts with at most a page of them, and adds the others while it follows the store.

// afterPartsKey sorts after the key of every part, and before every later key.
const afterPartsKey = snapshotPartPrefix + "~"

// listFirstEntries is ListEntries for all keys, without the parts after the first page that ends among them.
// partCursor is the last key of that page, or empty if no part is omitted.
func listFirstEntries(ctx context.Context, kv KV) (entries []*Entry, revision int64, partCursor string, err error) {
	var cursorRevision int64
	entries, revision, err = listPages(ctx, kv, "", func(lastKey string, revision int64) string {
		if !strings.HasPrefix(lastKey, snapshotPartPrefix) {
			return lastKey
		}
		partCursor, cursorRevision = lastKey, revision
		return afterPartsKey
	})
	if cursorRevision != revision { // The listing began again after a compaction.
		partCursor = ""
	}
	return entries, revision, partCursor, err
}

// omitUnloadedParts requires applyLock. A later page has the outcome of the omitted events.
func (m *Mirror) omitUnloadedParts(events []Event) []Event {
	if m.partCursor == "" {
		return events
	}
	return slices.DeleteFunc(slices.Clone(events), func(event Event) bool {
		return strings.HasPrefix(event.Entry.Key, snapshotPartPrefix) && event.Entry.Key > m.partCursor
	})
}

// loadParts returns when the mirror has every part, or ctx ends. It fails only for a part that it cannot decode.
func (m *Mirror) loadParts(ctx context.Context) error {
	for {
		m.applyLock <- struct{}{}
		isComplete, isListed, err := m.loadPartPage(ctx)
		<-m.applyLock
		if isComplete || err != nil || !isListed && !clock.Sleep(ctx, watchRetryDelay) || ctx.Err() != nil {
			return err
		}
	}
}

// loadPartPage requires applyLock, which keeps the mirror at the page's revision. If that is compacted, the watch must advance first.
func (m *Mirror) loadPartPage(ctx context.Context) (isComplete, isListed bool, err error) {
	if m.partCursor == "" {
		return true, false, nil
	}
	page, err := m.kv.ListPage(ctx, &PageRequest{Prefix: snapshotPartPrefix, AfterKey: m.partCursor, Revision: m.state.Revision, Limit: pageEntryCount})
	if err != nil {
		m.logger.Debug("a page of snapshot parts was not listed", "after_key", m.partCursor, "error", err)
		return false, false, nil
	}
	events := make([]Event, len(page.Entries))
	for index, entry := range page.Entries {
		events[index], m.partCursor = Event{Entry: entry}, entry.Key
	}
	if !page.HasMore {
		m.partCursor = ""
	}
	return !page.HasMore, true, m.applyEvents(events, m.state.Revision, false)
}

// WaitForParts returns once State.Parts is complete, which it then stays.
func (m *Mirror) WaitForParts(ctx context.Context) error {
	return m.advanced.WaitUntil(ctx, m.HasAllParts)
}

// HasAllParts returns State.HasAllParts.
func (m *Mirror) HasAllParts() (hasAllParts bool) {
	m.ViewState(func(state *State) { hasAllParts = state.HasAllParts })
	return hasAllParts
}
