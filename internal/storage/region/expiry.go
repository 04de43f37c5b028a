package region

import (
	"math"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/compaction"
)

const (
	// minExpiryDelay keeps a short TTL from rewriting a file several times a second.
	minExpiryDelay = 10 * time.Second
	noExpiry       = math.MaxInt64
)

// expiryTracker finds out when a new file must be rewritten for its expired cells.
type expiryTracker struct {
	schema *pb.Schema
	// deadline is when the first cell has been expired for too long. lastExpiry is zero if no cell expires.
	deadline, lastExpiry int64
	versions             versionReader
}

// versionReader is a row.CellReader that counts versions across the fragments of a row.
type versionReader struct {
	row.CellReader
	// newerCount is the number of newer versions in the current cell's column.
	newerCount int
	// lastColumn is that of the previous fragment's last cell. Its family is empty at the start of a row.
	lastColumn row.Column
}

func (v *versionReader) startRow() { v.lastColumn.Family = v.lastColumn.Family[:0] }

// readCell replaces Next.
func (v *versionReader) readCell() bool {
	continuesColumn := v.HasOlderVersion
	if !v.Next() {
		v.lastColumn.Family, v.lastColumn.Qualifier = append(v.lastColumn.Family[:0], v.Cell.Family...), append(v.lastColumn.Qualifier[:0], v.Cell.Qualifier...)
		return false
	}
	if v.newerCount++; !continuesColumn && (len(v.lastColumn.Family) == 0 || v.Cell.GetColumn().Compare(v.lastColumn) != 0) {
		v.newerCount = 0
	}
	return true
}

// newExpiryTracker returns nil, which ignores all cells, if schema has no TTL.
func newExpiryTracker(schema *pb.Schema) *expiryTracker {
	if schema.GetShortestTTL() == 0 {
		return nil
	}
	return &expiryTracker{schema: schema, deadline: noExpiry}
}

// startRow precedes the addCells of each row.
func (s *expiryTracker) startRow() {
	if s != nil {
		s.versions.startRow()
	}
}

// addCells takes a row or a fragment of one.
func (s *expiryTracker) addCells(cells *row.Row, hasOneTimestamp bool) {
	if s == nil || len(cells.Data) == 0 {
		return
	}
	family := s.schema.Families[0]
	if hasOneTimestamp && len(s.schema.Families) == 1 {
		s.addCell(family, cells.MinTimestamp, 0)
		return
	}
	for s.versions.Reset(cells); s.versions.readCell(); {
		cell := &s.versions.Cell
		if family.GetName() != string(cell.Family) {
			family = s.schema.FindFamily(cell.Family)
		}
		s.addCell(family, cell.Timestamp, s.versions.newerCount)
	}
}

// getCellExpiry returns the last TTL clock at which a cell with newerCount newer versions exists.
func getCellExpiry(family *pb.Family, timestamp int64, newerCount int) int64 {
	ttl := family.GetTtlMicroseconds()
	if ttl <= 0 || newerCount < int(family.GetMinVersions()) || timestamp > noExpiry-ttl {
		return noExpiry
	}
	return max(timestamp+ttl, 1)
}

func (s *expiryTracker) addCell(family *pb.Family, timestamp int64, newerCount int) {
	if expiry := getCellExpiry(family, timestamp, newerCount); expiry != noExpiry {
		s.deadline = min(s.deadline, expiry+min(compaction.GetMaxExpiredAge(family.TtlMicroseconds, compaction.MaxObsoleteAge), noExpiry-expiry))
		s.lastExpiry = max(s.lastExpiry, expiry)
	}
}

// selectRewriteTime returns the TTL clock after which the file is rewritten, or zero for
// never. Once its last cell has expired, waiting would gain nothing.
func (s *expiryTracker) selectRewriteTime(now int64) int64 {
	if s == nil || s.lastExpiry == 0 {
		return 0
	}
	return max(min(s.deadline, s.lastExpiry), now+minExpiryDelay.Microseconds())
}

func (s *expiryTracker) getLastExpiry() int64 {
	if s == nil {
		return 0
	}
	return s.lastExpiry
}

// omitExpiredFiles removes from inputs the oldest files of s that have no cell at the TTL clock now, by their
// metadata. Any other file must be read, because its tombstones may hide cells that have not expired.
func (s *sourceSet) omitExpiredFiles(inputs compaction.Interval, now int64) compaction.Interval {
	if inputs.Start > 0 {
		return inputs
	}
	for ; !inputs.IsEmpty(); inputs.Start++ {
		reference := s.manifest.Files[inputs.Start]
		if reference.LastExpiryTimestamp == 0 || reference.PrecedesSchemaChange {
			break
		}
		// A restore may have raised the limits under which LastExpiryTimestamp was computed.
		properties, err := s.files[inputs.Start].reader.GetProperties()
		if err != nil || slices.ContainsFunc(s.schema.Families, func(family *pb.Family) bool { return getCellExpiry(family, properties.MaxTimestamp, 0) >= now }) {
			break
		}
	}
	return inputs
}
