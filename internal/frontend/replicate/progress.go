package replicate

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/consumer"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// ProgressTableName is the destination's table with one row for each copy.
const ProgressTableName = "replication-progress"

const progressFamily, progressQualifier, versionQualifier = "p", "progress", "version"

// progress is stored as JSON; see docs/formats/replication.md.
type progress struct {
	// Applied covers changes that the copy has.
	Applied client.ChangeCursor `json:"applied"`
	// Pending, unless nil, ends the round that follows Applied, of which the copy may have any part.
	Pending *client.ChangeCursor `json:"pending,omitempty"`
	// HasAppliedRanges is set once only the rows of that round remain.
	HasAppliedRanges bool `json:"has_applied_ranges,omitempty"`
	// DividedKeys are those for which that round divides one write of the source into several.
	DividedKeys []client.Range `json:"divided_keys,omitempty"`
	// ReplacedRanges are the parts of range deletions before Applied that the copy has yet to replace.
	ReplacedRanges []replacedRange `json:"replaced_ranges,omitempty"`
	// CreatorStartTime is the destination's cluster time at which the process that has created
	// the copy began it. It is zero once a process has taken over that found the copy.
	CreatorStartTime int64 `json:"creator_start_time,omitempty"`
	// EarlierTTLs has, by family, the TTLs that the round raises.
	EarlierTTLs map[string]time.Duration `json:"earlier_ttls,omitempty"`
	// SourcePosition is that of the source up to historyInterval before the pending round. Releases up to 0.6.0 omit it.
	SourcePosition consumer.HistoryPosition `json:"source_position,omitzero"`
	// TimestampMark is the consumer.RaiseTimestampMark of all rounds, the pending one included.
	// It is nil if a release up to 0.4.0 has stored the progress.
	TimestampMark *int64 `json:"timestamp_mark,omitempty"`
}

// getTimestampMark returns the clock that the copy needs before it accepts other writes.
func (p *progress) getTimestampMark() int64 {
	if p.TimestampMark != nil {
		return *p.TimestampMark
	}
	return cmp.Or(p.Pending, &p.Applied).GetLastTime()
}

// listPartialKeys returns the keys in which the copy may have a part of one write.
func (p *progress) listPartialKeys() (partial []client.Range) {
	addKeys := func(keys client.Range) {
		if !slices.ContainsFunc(partial, func(known client.Range) bool {
			common := known.Intersect(keys)
			return bytes.Equal(common.Start, keys.Start) && bytes.Equal(common.End, keys.End)
		}) {
			partial = append(partial, keys)
		}
	}
	for _, position := range slices.Concat(p.Applied.Positions, cmp.Or(p.Pending, &p.Applied).Positions) {
		if position.Index > 0 {
			addKeys(position.Keys)
		}
	}
	for _, keys := range p.DividedKeys {
		addKeys(keys)
	}
	return partial
}

// encodeProgress compresses large JSON, in which each region boundary occurs four times.
func encodeProgress(stored progress) ([]byte, error) {
	const maxPlainBytes, windowBytes = 1 << 20, 128 << 20
	encoded, err := json.Marshal(stored)
	if err != nil || len(encoded) <= maxPlainBytes {
		return encoded, err
	}
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(min(max(1<<bits.Len(uint(len(encoded))), zstd.MinWindowSize), windowBytes)))
	if err != nil {
		return nil, err
	}
	return encoder.EncodeAll(encoded, nil), nil
}

func decodeProgress(encoded []byte, decoded *progress) (err error) {
	if !bytes.HasPrefix(encoded, []byte("{")) {
		if encoded, err = zstd.DecodeTo(nil, encoded); err != nil {
			return err
		}
	}
	return json.Unmarshal(encoded, decoded)
}

// progressStore replaces one copy's progress by compare-and-swap.
type progressStore struct {
	cluster *client.Client
	key     []byte
	// version and partNames are those of the last load or store.
	version   []byte
	partNames []string
}

func newProgressStore(cluster *client.Client, tableName string, followerID uint64) *progressStore {
	return &progressStore{cluster: cluster, key: fmt.Appendf(nil, "%s/%016x", tableName, followerID)}
}

func (s *progressStore) createProgress(ctx context.Context, first progress) error {
	spec := client.TableSpec{Name: ProgressTableName, Families: []client.Family{{Name: progressFamily, MaxVersions: 1}}}
	if err := s.cluster.CreateTable(ctx, spec); err != nil && !errors.Is(err, client.ErrAlreadyExists) {
		return err
	}
	return wrapConflict(s.storeProgress(ctx, first), client.ErrTableNotFound) // Another process is creating it.
}

func (s *progressStore) loadProgress(ctx context.Context) (loaded progress, _ error) {
	stored, err := s.cluster.Table(ProgressTableName).Get(ctx, s.key, selectColumns(progressQualifier, versionQualifier))
	encoded := s.adoptRow(stored)
	if len(s.partNames) > 0 {
		encoded, err = s.readParts(ctx)
	}
	if err != nil && !errors.Is(err, client.ErrTableNotFound) {
		return loaded, err
	}
	if err := decodeProgress(encoded, &loaded); err != nil {
		return loaded, fmt.Errorf("row %q of table %q is missing or damaged (%w): %w", s.key, ProgressTableName, err, client.ErrDiscontinuity)
	}
	return loaded, nil
}

func (s *progressStore) storeProgress(ctx context.Context, next progress) error {
	encoded, err := encodeProgress(next)
	if err != nil {
		return err
	}
	var partNames []string
	if len(encoded) > row.MaxValueBytes {
		if partNames, err = s.writeParts(ctx, encoded); err != nil {
			return err
		}
		encoded = encodePartNames(partNames)
	}
	mutation := client.NewMutation(s.key).Set(progressFamily, progressQualifier, encoded)
	for _, name := range s.partNames {
		mutation.DeleteColumn(progressFamily, name)
	}
	s.partNames = partNames
	return s.swapRow(ctx, mutation)
}

// swapRow applies mutation and replaces the version, unless another process has done so since the last load or store.
func (s *progressStore) swapRow(ctx context.Context, mutation *client.Mutation) error {
	version := binary.BigEndian.AppendUint64(nil, drawNonzero())
	if s.version != nil {
		mutation.If(client.ColumnEquals(progressFamily, versionQualifier, s.version))
	}
	mutation.Set(progressFamily, versionQualifier, version)
	result, err := s.cluster.Table(ProgressTableName).Mutate(ctx, mutation)
	if err == nil && s.version != nil && !result.Matched {
		return fmt.Errorf("another process has changed row %q of table %q: %w", s.key, ProgressTableName, client.ErrConflict)
	}
	s.version = version
	return err
}

// getStoreTime returns the destination's cluster time at the last store.
func (s *progressStore) getStoreTime(ctx context.Context) (time.Time, error) {
	stored, err := s.cluster.Table(ProgressTableName).Get(ctx, s.key, selectColumns(progressQualifier))
	if err != nil {
		return time.Time{}, err
	}
	if len(stored.Cells) == 0 {
		return time.Time{}, fmt.Errorf("another process has deleted row %q of table %q: %w", s.key, ProgressTableName, client.ErrConflict)
	}
	return time.UnixMicro(stored.Cells[0].Timestamp), nil
}

func (s *progressStore) deleteProgress(ctx context.Context) error {
	_, err := s.cluster.Table(ProgressTableName).Mutate(ctx, client.NewMutation(s.key).DeleteRow())
	return err
}
