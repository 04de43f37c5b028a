package region

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/storage/compaction"
	"github.com/kobalt-grid/regiondb/internal/storage/regionclock"
)

// A table's regions change their schema a few at a time, because each compaction and flush
// needs buffers and threads, and each pause lasts until its own commit.
const maxSchemaCompactionCount, maxSchemaChangeCount = 2, 8

// SetSchema switches to schema, unless its version is not higher. Writes pause
// for one flush, one change file and one commit, so no memtable or log spans two schemas.
//
// If a family is dropped or its limits change, the existing files are from then
// on merged as a group under the previous limits, until a compaction has
// rewritten them. So a raised limit or a recreated family restores no cell. Under lower TTLs,
// several windows instead stay separate, and are rewritten one at a time.
func (r *Region) SetSchema(ctx context.Context, schema *pb.Schema) error {
	previous := r.GetManifest().Schema
	if schema.Version <= previous.Version {
		return nil
	}
	// The manifest has room for one group.
	if err := r.compactPrecedingFiles(ctx); err != nil {
		return err
	}
	if err := r.acquireLock(ctx, r.engine.schemaChangeSlots); err != nil {
		return err
	}
	defer r.engine.schemaChangeSlots.releaseLock()
	// The change file has one small entry, so a full disk accepts it as it does a flush.
	write := r.engine.newJob(ctx, r.keys, r.GetManifest(), pb.FilePurpose_FILE_PURPOSE_FLUSH)
	defer write.releaseFiles()
	if err := r.pauseWrites(ctx, true); err != nil {
		return err
	}
	defer r.resumeWrites()
	r.mutex.Lock()
	now, version, timestampMark := r.clock.GetWriteTime(), r.manifest.Schema.Version, r.manifest.TimestampMark
	r.mutex.Unlock()
	if version != previous.Version {
		return fmt.Errorf("change the schema of region %d: a concurrent call has set version=%d: %w", r.id, version, ErrUnavailable)
	}
	if now.ClusterTime == 0 && schema.ChangeRetentionMicroseconds > 0 {
		return fmt.Errorf("change the schema of region %d: %w", r.id, errNoClusterTime)
	}
	changes, err := write.writeFamilyChange(previous, schema, regionclock.RecordTime{Timestamp: max(timestampMark, now.ClusterTime), ExpiryLimit: now.ExpiryLimit}.GetExpiryTime())
	if err != nil {
		return err
	}
	return r.commitChange(ctx, manifestUpdate{job: write, changes: changes, setsClock: true, update: func(manifest *pb.Manifest) {
		manifest.TimestampMark, manifest.ExpiryLimit = max(manifest.TimestampMark, now.ClusterTime), now.ExpiryLimit
		switch {
		case len(manifest.Files) == 0 || isExtension(manifest.Schema, schema):
		// The group becomes one file, so it would free no byte of a full disk before all windows are rewritten.
		case len(r.engine.config.Policy.ListWindows(manifest)) > 1 && lowersOnlyTTLs(manifest.Schema, schema) && !regionclock.IsInFuture(getFlushedExpiryTime(manifest), now.ClusterTime):
			for _, reference := range manifest.Files {
				reference.ExpiryTimestamp = 1 // Each is overdue.
			}
		default:
			manifest.SchemaChange = &pb.SchemaChange{PreviousSchema: manifest.Schema, Timestamp: getFlushedExpiryTime(manifest)}
			for _, reference := range manifest.Files {
				reference.PrecedesSchemaChange = true
			}
		}
		// The new limits apply by cluster time. The group keeps hidden what a future TTL clock has expired.
		if (len(manifest.Files) == 0 || manifest.SchemaChange != nil || !manifest.Schema.HasTTL()) && regionclock.IsInFuture(getFlushedExpiryTime(manifest), now.ClusterTime) {
			manifest.ExpiryLimit = now.ClusterTime
		}
		if !isExtension(manifest.Schema, schema) { // A dropped family or a lower limit deletes cells.
			manifest.LastDeletionTimestamp = max(manifest.LastDeletionTimestamp, now.Timestamp)
		}
		manifest.Schema = schema
	}})
}

func (r *Region) compactPrecedingFiles(ctx context.Context) error {
	if compaction.SelectPrecedingFiles(r.GetManifest()).IsEmpty() {
		return nil
	}
	if err := r.acquireLock(ctx, r.engine.schemaCompactionSlots); err != nil {
		return err
	}
	defer r.engine.schemaCompactionSlots.releaseLock()
	return r.compactor.compactSelectedFiles(ctx, compaction.SelectPrecedingFiles)
}

// internSchema returns one pointer for equal schemas. A merge.Combiner keeps
// its plans while the pointer stays the same, and regions share combiners.
func (e *Engine) internSchema(schema *pb.Schema) *pb.Schema {
	const maxSchemaCount = 32
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, known := range e.schemas {
		if proto.Equal(known, schema) {
			return known
		}
	}
	e.schemas = slices.Insert(e.schemas[:min(len(e.schemas), maxSchemaCount-1)], 0, schema)
	return schema
}

// isExtension reports whether next only adds families to previous.
func isExtension(previous, next *pb.Schema) bool {
	for _, family := range previous.Families {
		if !proto.Equal(family, next.FindFamily([]byte(family.Name))) {
			return false
		}
	}
	return true
}

// lowersOnlyTTLs reports whether next hides every cell that previous does, and any other by its timestamp alone.
func lowersOnlyTTLs(previous, next *pb.Schema) bool {
	lowered := proto.CloneOf(previous)
	for _, family := range lowered.Families {
		if ttl := next.FindFamily([]byte(family.Name)).GetTtlMicroseconds(); ttl > 0 && family.MinVersions == 0 {
			family.TtlMicroseconds = min(cmp.Or(family.TtlMicroseconds, ttl), ttl)
		}
	}
	return isExtension(lowered, next)
}
