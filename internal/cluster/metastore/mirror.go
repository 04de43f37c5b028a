package metastore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/invariants"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const watchRetryDelay = 50 * time.Millisecond

// Mirror is an in-memory copy of the metadata that follows a WatchableKV. Its
// state is always that of one revision, and the revision never decreases.
type Mirror struct {
	kv       WatchableKV
	logger   *slog.Logger
	onChange func(*State, *Changes)

	mutex    sync.RWMutex
	state    State // written only under applyLock, whose holder may read it without the mutex
	advanced syncutil.Broadcast

	clusterID atomic.Uint64

	// applyLock is a semaphore that guards the remaining fields.
	applyLock  chan struct{}
	references referencePool
	// partCursor is the key up to which the parts are mirrored, or empty if all are.
	partCursor string
}

// NewMirror returns an empty mirror at revision zero. onChange, unless nil, is
// called under the write lock whenever the revision advances, even if no
// mirrored record changed, and for each late page of parts. It must not block or call the mirror.
func NewMirror(kv WatchableKV, logger *slog.Logger, onChange func(*State, *Changes)) *Mirror {
	m := &Mirror{kv: kv, logger: logger, onChange: onChange, state: *newState(), applyLock: make(chan struct{}, 1)}
	m.state.Settings = &pb.Settings{}
	return m
}

// Run follows the store until ctx ends. It returns an error only for a record
// that it cannot decode.
func (m *Mirror) Run(ctx context.Context) error {
	entries, revision, partCursor, err := listFirstEntries(ctx, m.kv)
	if ctx.Err() != nil {
		return nil
	}
	if m.partCursor = partCursor; err == nil {
		err = m.applyEvents(m.state.deriveEvents(entries), revision, false)
	}
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return m.loadParts(ctx) })
	group.Go(func() error { return m.followChanges(ctx, revision) })
	return group.Wait()
}

// followChanges applies the changes after revision.
func (m *Mirror) followChanges(ctx context.Context, revision int64) error {
	apply := func(getEvents func() []Event, nextRevision int64, hasGap bool) error {
		m.applyLock <- struct{}{}
		defer func() { <-m.applyLock }()
		revision = nextRevision
		return m.applyEvents(m.omitUnloadedParts(getEvents()), revision, hasGap)
	}
	for {
		var decodeErr error
		err := m.kv.Watch(ctx, revision, func(events []Event) error {
			decodeErr = apply(func() []Event { return events }, events[len(events)-1].Entry.Revision, false)
			return decodeErr
		})
		if decodeErr != nil || !clock.Sleep(ctx, watchRetryDelay) {
			return decodeErr
		}
		m.logger.Debug("metastore watch ended", "revision", revision, "error", err)
		if !errors.Is(err, ErrCompacted) {
			continue
		}
		entries, listedRevision, err := ListEntries(ctx, m.kv, "")
		if ctx.Err() != nil {
			return nil
		}
		if err == nil {
			err = apply(func() []Event { return m.state.deriveEvents(entries) }, listedRevision, true)
		}
		if err != nil {
			return err
		}
	}
}

// applyEvents takes hasGap if events only lead to the state at revision, and are not the history.
func (m *Mirror) applyEvents(events []Event, revision int64, hasGap bool) error {
	update, err := m.state.decodeEvents(events)
	if err != nil {
		return fmt.Errorf("mirror revision %d: %w", revision, err)
	}
	for _, event := range events {
		if event.Entry.Key == clusterIDKey {
			id, _ := decodeRecord[pb.Counter](event.Entry) // A server reports an id that cannot be decoded.
			m.clusterID.Store(id.GetValue())
		}
	}
	for id, part := range update.Parts {
		m.references.addPart(part)
		m.references.removePart(m.state.Parts[id])
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state.PartMemoryBytes, m.state.HasAllParts = m.references.memoryBytes, m.partCursor == ""
	if invariants.Enabled {
		invariants.Assert(revision >= m.state.Revision, "mirror went from revision %d to %d", m.state.Revision, revision)
	}
	changes := m.state.applyUpdate(update, revision)
	changes.MayOmitRemovals = changes.MayOmitRemovals || hasGap
	if invariants.Enabled {
		m.state.assertChanges(changes)
	}
	if m.onChange != nil {
		m.onChange(&m.state, changes)
	}
	m.advanced.NotifyAll()
	return nil
}

// GetClusterID returns zero until the mirror has loaded, and the first server has created the id.
func (m *Mirror) GetClusterID() uint64 { return m.clusterID.Load() }

// ViewState calls read under the read lock.
func (m *Mirror) ViewState(read func(*State)) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	read(&m.state)
}

// Sync waits until the mirror includes every write that completed before the call.
func (m *Mirror) Sync(ctx context.Context) error {
	result, err := CommitTxn(ctx, m.kv, &Txn{Reads: []string{idKey}})
	if err != nil {
		return err
	}
	var revision int64
	if err := m.advanced.WaitUntil(ctx, func() bool {
		m.ViewState(func(state *State) { revision = state.Revision })
		return revision >= result.Revision
	}); err != nil {
		return fmt.Errorf("mirror is at revision %d, expected %d: %w", revision, result.Revision, err)
	}
	return nil
}
