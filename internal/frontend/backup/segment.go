package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/consumer"
	"github.com/kobalt-grid/regiondb/internal/protocol/objectstore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	segmentDirectory  = "changes/"
	segmentNameFormat = segmentDirectory + "%016x-%x-%010x-%x-%x-%x-%x-%x.log"
)

// segment is an object with the changes between two cursors, as its name describes it. Each one
// starts at the cursor at which its parent ends. Concurrent commands extend different branches,
// and every path holds the same changes.
type segment struct {
	objectstore.Object
	sourceHash, tableID uint64
	// depth counts the ancestors, deleted ones included.
	depth uint64
	// No earlier segment has a change after startTime, and this one has none after endTime.
	startTime, endTime int64
	// Up to watermark, the segment and its ancestors lack no change.
	watermark    int64
	id, parentID uint64

	// parent is nil if it is not listed, and oldestStartTime is that of the oldest listed ancestor.
	parent          *segment
	oldestStartTime int64
}

// segmentHeader is the state of the command that wrote a segment.
type segmentHeader struct {
	// Cursor is that at the segment's end.
	Cursor client.ChangeCursor `json:"cursor"`
	// ClockSteps, SkippedTimes and SchemaVersion, the highest one, include those of the ancestors.
	ClockSteps    []client.TimeRange `json:"clock_steps,omitempty"`
	SkippedTimes  []client.TimeRange `json:"skipped_times,omitempty"`
	SchemaVersion uint64             `json:"schema_version,omitempty"`
	// ExpiryFreezes are all that the cluster had recorded.
	ExpiryFreezes []client.TimeRange `json:"expiry_holds,omitempty"`
	// ExpiryBound is zero unless the watermark is ahead of cluster time.
	ExpiryBound consumer.ExpiryBound `json:"expiry_bound,omitzero"`
	// Definition is nil if a release up to 0.4.0 wrote the segment.
	Definition *tableDefinition `json:"definition,omitempty"`
	// HistoryPosition follows the changes, unless the cluster had no leader. Releases up to 0.6.0 omit it.
	HistoryPosition consumer.HistoryPosition `json:"history_position,omitzero"`
}

// hashSource shortens the CLUSTER-TABLE of a backup's id.
func hashSource(id string) uint64 { return hashSourceName(idPattern.FindStringSubmatch(id)[1]) }

func hashSourceName(source string) uint64 {
	digest := sha256.Sum256([]byte(source))
	return binary.BigEndian.Uint64(digest[:])
}

func (s *segment) formatName() string {
	return fmt.Sprintf(segmentNameFormat, s.sourceHash, s.tableID, s.depth, s.startTime, s.watermark, s.endTime, s.parentID, s.id)
}

// parseSegment also accepts the temporary object of an interrupted write.
func parseSegment(object objectstore.Object) (_ *segment, isValid bool) {
	s := &segment{Object: object}
	_, err := fmt.Sscanf(getFinalName(object.Name), segmentNameFormat, &s.sourceHash, &s.tableID, &s.depth, &s.startTime, &s.watermark, &s.endTime, &s.parentID, &s.id)
	return s, err == nil
}

// segmentTree holds the complete segments of a location, parents first.
type segmentTree []*segment

func listSegments(ctx context.Context, store objectstore.Store) (tree segmentTree, _ error) {
	objects, err := listObjects(ctx, store, segmentDirectory)
	for _, object := range objects {
		if parsed, isValid := parseSegment(object); isValid && parsed.formatName() == object.Name {
			tree = append(tree, parsed)
		}
	}
	slices.SortStableFunc(tree, func(a, b *segment) int { return cmp.Compare(a.depth, b.depth) })
	tree.linkParents()
	return tree, err
}

func (t segmentTree) linkParents() {
	segmentsByID := map[uint64]*segment{}
	for _, s := range t {
		segmentsByID[s.id], s.parent, s.oldestStartTime = s, segmentsByID[s.parentID], s.startTime
		if s.parent != nil {
			s.oldestStartTime = s.parent.oldestStartTime
		}
	}
}

// removeSegments returns another tree.
func (t segmentTree) removeSegments(isRemoved func(*segment) bool) (remaining segmentTree) {
	for _, s := range t {
		if !isRemoved(s) {
			remaining = append(remaining, new(*s))
		}
	}
	remaining.linkParents()
	return remaining
}

// getCursor returns the cursor of the changes that a backup lacks, if its table had a change retention.
func getCursor(manifest *pb.BackupManifest) (cursor client.ChangeCursor, isFound bool) {
	cursor = client.ChangeCursor{ClusterID: manifest.ClusterId, TableID: manifest.Table.Id}
	for _, part := range manifest.Parts {
		timeMark := part.Manifest.ChangeLog.GetTimeMark()
		if part.Manifest.Schema.GetChangeRetention() == 0 || timeMark == 0 {
			return client.ChangeCursor{}, false
		}
		cursor.Positions = append(cursor.Positions, client.ChangePosition{Keys: client.Range{Start: part.StartKey, End: part.EndKey}, Time: timeMark})
	}
	return cursor, len(cursor.Positions) > 0
}

// coverage is a backup with the segments that continue it.
type coverage struct {
	manifest *pb.BackupManifest
	cursor   client.ChangeCursor
	// last is the segment furthest ahead that has a path from cursor, or nil.
	last *segment
	// hasGap is set if the table has a later segment without such a path.
	hasGap bool
}

func (t segmentTree) findCoverage(manifest *pb.BackupManifest) coverage {
	cursor, hasCursor := getCursor(manifest)
	found, sourceHash, watermark := coverage{manifest: manifest, cursor: cursor}, hashSource(formatID(manifest)), cursor.GetWatermark()
	latestTime := watermark
	for _, s := range t {
		if !hasCursor || s.sourceHash != sourceHash || s.tableID != cursor.TableID {
			continue
		}
		latestTime = max(latestTime, s.watermark)
		if s.oldestStartTime <= watermark && (found.last == nil || s.watermark >= found.last.watermark) {
			found.last = s
		}
	}
	found.hasGap = latestTime > watermark && (found.last == nil || latestTime > found.last.watermark)
	return found
}

// getTimes returns the first and the last instant that can be restored, unless there is none.
func (c coverage) getTimes() (firstTime, lastTime int64, isFound bool) {
	if c.last == nil {
		return 0, 0, false
	}
	firstTime = max(c.manifest.UnixMicroseconds, c.cursor.GetLastTime())
	return firstTime, c.last.watermark, firstTime <= c.last.watermark
}

// listPath returns, in order, the segments with the changes from the backup to a covered instant.
func (c coverage) listPath(instant int64) (path []*segment) {
	watermark := c.cursor.GetWatermark()
	for s := c.last; len(path) == 0 || path[len(path)-1].startTime > watermark; s = s.parent {
		if s.watermark >= instant {
			path = path[:0]
		}
		path = append(path, s)
	}
	slices.Reverse(path)
	return path
}

func encodeSegment(header segmentHeader, entries []byte) ([]byte, error) {
	encodedHeader, err := json.Marshal(header)
	if err != nil {
		return nil, err
	}
	return zstd.EncodeTo(nil, append(row.AppendBytes(nil, encodedHeader), entries...)), nil
}

func readSegment(ctx context.Context, store objectstore.Store, stored *segment) (header segmentHeader, entries []byte, _ error) {
	content, err := readBytes(ctx, store, stored.Object)
	if err != nil {
		return header, nil, err
	}
	content, err = zstd.DecodeTo(nil, content)
	decoder := row.NewDecoder(content)
	encodedHeader := decoder.ReadBytes()
	entries, restErr := decoder.GetRest("segment")
	if err := cmp.Or(err, restErr, json.Unmarshal(encodedHeader, &header)); err != nil {
		return header, nil, fmt.Errorf("decode %s: %w", stored.Name, err)
	}
	return header, entries, nil
}
