package region

import (
	"context"
	"fmt"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

// standby is an opened region that follows the Feed of the region's owner. It is a cache
// of what Open computes: the files of one committed manifest, and every record from that
// manifest's flushed sequence number up to its own. It freezes its memtable where the
// owner does, so a flush lets it drop exactly the flushed records.
//
// After an error a standby must be closed.
type standby struct {
	region *Region
	// route is the owner's.
	route *pb.Route
	// These are from the last update, and zero if the standby has no feed.
	feedID, updateNumber, logPosition uint64
}

// ResumeLog returns a reader that omits the records below position of an incarnation's
// log. It fails unless recovery has decided that the log holds all of them.
type ResumeLog func(ctx context.Context, incarnation, position uint64) (LogReader, error)

func (s *standby) applyUpdate(update *pb.StandbyUpdate, combiner *merge.Combiner) error {
	// A call that timed out may arrive after its retry, with an older manifest.
	if update.Number <= s.updateNumber {
		return nil
	}
	r := s.region
	if update.Manifest != nil {
		if err := s.adoptManifest(update.Manifest); err != nil {
			return err
		}
	}
	var applied record
	for decoder := row.NewDecoder(update.Records); !decoder.IsEmpty(); {
		sequence, payload := decoder.ReadUvarint(), decoder.ReadBytes()
		if err := applied.decodePayload(payload); err != nil {
			return fmt.Errorf("record with sequence=%d: %w", sequence, err)
		}
		if sequence <= r.sequence {
			continue
		}
		if sequence != r.sequence+1 {
			return fmt.Errorf("record has sequence=%d, expected %d", sequence, r.sequence+1)
		}
		if r.sequence == update.FrozenSequence && r.sequence > r.manifest.FlushedSequence {
			r.replaceSources(r.manifest, r.newWriteBuffer(), r.sources.Load().active)
		}
		r.applyRecord(sequence, &applied, combiner)
	}
	// A late first update recreates a discarded standby, which lacks what its predecessor acknowledged.
	if update.AcknowledgedNumber > s.updateNumber {
		return fmt.Errorf("update %d builds on update %d, but the last one applied is %d", update.Number, update.AcknowledgedNumber, s.updateNumber)
	}
	s.updateNumber, s.logPosition = update.Number, update.LogPosition
	return nil
}

// adoptManifest switches to a later manifest, and drops the buffers that its files hold.
func (s *standby) adoptManifest(manifest *pb.Manifest) error {
	r := s.region
	previous, flushedSequence := r.sources.Load(), manifest.FlushedSequence
	active, frozen := previous.active, previous.frozen
	switch {
	case flushedSequence >= r.sequence:
		// Only such a manifest can have a new schema, an earlier clock or an ingested file.
		active.moveCharge(&r.engine.memory.retired)
		frozen.moveCharge(&r.engine.memory.retired)
		r.sequence = flushedSequence
		r.clock.AdoptManifest(manifest)
		active, frozen = r.newWriteBuffer(), nil
	case frozen != nil && flushedSequence == frozen.lastSequence:
		frozen.moveCharge(&r.engine.memory.retired)
		frozen = nil
	case flushedSequence != r.manifest.FlushedSequence:
		return fmt.Errorf("manifest has flushedSequence=%d, which ends no buffer of the records (%d, %d]",
			flushedSequence, r.manifest.FlushedSequence, r.sequence)
	}
	r.clock.RaiseTimestamp(manifest.TimestampMark)
	r.replaceSources(manifest, active, frozen)

	// The files no longer hold the ids that the owner has forgotten, and hold some that
	// were never fed.
	r.requestIDs.AddHorizon(dedup.GetHorizon(manifest))
	return r.loadRequests(slices.DeleteFunc(slices.Clone(r.sources.Load().files), func(listed *file) bool {
		return slices.Contains(previous.files, listed)
	}), nil)
}

// catchUp brings the standby to the state that Open gives for the same arguments.
func (s *standby) catchUp(ctx context.Context, route *pb.Route, manifest *pb.Manifest, resumeLog ResumeLog) error {
	manifest = removeOwnLog(manifest, route)
	// A move leaves no log.
	previousEpoch := route.Epoch - 1
	if len(manifest.Logs) > 0 {
		previousEpoch = manifest.Logs[len(manifest.Logs)-1].Epoch
	}
	if previousEpoch != s.route.Epoch {
		return fmt.Errorf("it follows epoch=%d, expected %d", s.route.Epoch, previousEpoch)
	}
	var logs LogReader
	err := s.adoptManifest(manifest)
	if err == nil && len(manifest.Logs) > 0 {
		logs, err = resumeLog(ctx, s.route.Incarnation, s.logPosition)
	}
	if err != nil {
		return err
	}
	r, set := s.region, s.region.sources.Load()
	r.epoch, r.bufferAccount = route.Epoch, &r.engine.memory.memtables
	set.active.moveCharge(r.bufferAccount)
	set.frozen.moveCharge(r.bufferAccount)
	return r.finishOpening(ctx, logs)
}
