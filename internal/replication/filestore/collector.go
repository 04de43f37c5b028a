package filestore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	minCollectionInterval = 10 * time.Second
	// urgentCollectionInterval replaces it unless the disk's state is normal.
	urgentCollectionInterval = time.Second
	// collectionIntervalPerServer bounds the coordinators' load to five
	// listings a second, whatever the size of the cluster.
	collectionIntervalPerServer = 200 * time.Millisecond
	metastoreTimeout            = 10 * time.Second
	// listingTimeout covers an attempt at each coordinator of a large metastore.
	listingTimeout = 5 * time.Minute
)

func (s *Store) runCollector() {
	for s.waitForCollection() {
		if err := s.collectGarbage(s.ctx); err != nil && s.ctx.Err() == nil {
			s.config.Logger.Warn("garbage collection of files failed", "error", err)
		}
	}
}

// waitForCollection reports false once the store is closed.
func (s *Store) waitForCollection() bool {
	step := urgentCollectionInterval/2 + rand.N(urgentCollectionInterval)
	for unjitteredWait := urgentCollectionInterval; clock.Sleep(s.ctx, step); unjitteredWait += urgentCollectionInterval {
		interval := minCollectionInterval
		if s.GetDiskState() != pb.DiskState_DISK_STATE_NORMAL {
			interval = urgentCollectionInterval
		}
		if unjitteredWait >= s.config.Membership.ScaleInterval(interval, collectionIntervalPerServer) {
			return true
		}
	}
	return false
}

// DeleteGarbage returns when every copy is deleted that no manifest referenced at the call.
func (s *Store) DeleteGarbage(ctx context.Context) error {
	candidates := s.listCandidates()
	for {
		if err := s.collectGarbage(ctx); err != nil {
			return err
		}
		var isReferenced map[fileID]bool
		s.runLocked(func() { isReferenced = indexFiles(s.references) })
		candidates = slices.DeleteFunc(candidates, func(c candidate) bool { return isReferenced[c.id] || s.getCopyState(c.id) == copyAbsent })
		if len(candidates) == 0 {
			return nil
		}
		if !clock.Sleep(ctx, urgentCollectionInterval) {
			return fmt.Errorf("obsolete file %v is still in use: %w", candidates[0].id, ctx.Err())
		}
	}
}

// candidate is an entry as it was when a collection began.
type candidate struct {
	id         fileID
	generation uint64
	committers []uint64
}

// collectGarbage deletes the copies that nobody needs. The order of its steps
// makes it safe: a committer releases a file only after its commit has ended, so
// the later listing includes that commit, and a commit intent that is recorded after
// the first step changes the entry's generation.
func (s *Store) collectGarbage(ctx context.Context) error {
	candidates := s.listCandidates()
	if len(candidates) == 0 {
		return nil
	}
	candidates = s.removeCandidatesWithIntents(ctx, candidates)

	listContext, cancel := context.WithTimeout(ctx, listingTimeout)
	defer cancel()
	files, err := s.config.ListReferences(listContext, s.config.ServerID)
	if err != nil {
		return fmt.Errorf("list file references: %w", err)
	}
	s.runLocked(func() { s.references = files })
	s.config.Background.SetMinRepairRate(computeMinRepairRate(files, s.config.Membership.ListServers()))
	isReferenced := indexFiles(files)
	for _, c := range candidates {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		err = cmp.Or(err, s.collectEntry(ctx, c, isReferenced[c.id]))
	}
	return err
}

func (s *Store) listCandidates() (candidates []candidate) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id, e := range s.entries {
		candidates = append(candidates, candidate{id, e.generation, slices.Clone(e.committers)})
	}
	return candidates
}

// removeCandidatesWithIntents asks each committer once. One that does not answer keeps all its commit intents.
func (s *Store) removeCandidatesWithIntents(ctx context.Context, candidates []candidate) []candidate {
	type answer struct {
		hasIntent map[fileID]bool
		err       error
	}
	answers := map[uint64]answer{}
	return slices.DeleteFunc(candidates, func(c candidate) bool {
		return slices.ContainsFunc(c.committers, func(committer uint64) bool {
			a, found := answers[committer]
			if !found {
				a.hasIntent, a.err = s.fetchCommitIntents(ctx, committer)
				answers[committer] = a
			}
			return a.err != nil || a.hasIntent[c.id]
		})
	})
}

// fetchCommitIntents returns the files that an incarnation may still commit.
func (s *Store) fetchCommitIntents(ctx context.Context, incarnation uint64) (map[fileID]bool, error) {
	for _, server := range s.config.Membership.ListServers() {
		if server.Incarnation == incarnation && server.Live {
			response, err := listCommitIntents.callWithTimeout(ctx, s, readTimeout, &pb.ListCommitIntentsRequest{ServerId: server.Id, Incarnation: incarnation})
			return indexFiles(response.GetFiles()), err
		}
	}
	// The membership may not show a new incarnation yet, so only the metastore can tell.
	ctx, cancel := context.WithTimeout(ctx, metastoreTimeout)
	defer cancel()
	isFenced, err := s.config.IsFenced(ctx, incarnation)
	if err == nil && !isFenced {
		err = fmt.Errorf("incarnation %d is live at an unknown address", incarnation)
	}
	return nil, err
}

// collectEntry removes the commit intents and uploads of a released file, and its copy
// unless that is referenced or pinned.
func (s *Store) collectEntry(ctx context.Context, c candidate, isReferenced bool) error {
	if isReferenced && len(c.committers) == 0 {
		return nil
	}
	e, err := s.lockEntry(ctx, c.id)
	if err != nil {
		return err
	}
	defer s.unlockEntry(e)
	if e.generation != c.generation {
		return nil
	}
	for uploadID := range e.uploads {
		err = errors.Join(err, s.removeUpload(e, uploadID))
	}
	err = errors.Join(err, s.removeLeftovers(e))
	for _, committer := range e.committers {
		if committer != e.id.incarnation {
			err = errors.Join(err, s.disk.removeFile(e.id.formatIntentName(committer)))
		}
	}
	s.runLocked(func() { e.committers = nil })
	if isReferenced {
		return err
	}
	return errors.Join(err, s.removeUnpinnedCopy(e))
}

// removeUnpinnedCopy needs the entry's lock.
func (s *Store) removeUnpinnedCopy(e *entry) error {
	var isDeleted bool
	s.runLocked(func() {
		e.isGarbage.Store(true)
		isDeleted = e.pinCount == 0 && e.state != copyAbsent
		if isDeleted {
			e.state = copyAbsent
		}
	})
	if !isDeleted {
		return nil
	}
	defer s.disk.handles.invalidateHandle(e.id)
	return s.removeName(e, e.id.formatCopyName())
}

// removeName needs the entry's lock.
func (s *Store) removeName(e *entry, name string) error {
	err := s.disk.removeFile(name)
	if err != nil {
		s.runLocked(func() { e.leftoverNames = append(e.leftoverNames, name) })
	}
	return err
}

// removeLeftovers needs the lock of an entry without uploads.
func (s *Store) removeLeftovers(e *entry) (err error) {
	names := e.leftoverNames
	s.runLocked(func() { e.leftoverNames = nil })
	for _, name := range names {
		if name != e.id.formatCopyName() || e.state == copyAbsent { // A new copy may have replaced it.
			err = errors.Join(err, s.removeName(e, name))
		}
	}
	return err
}
