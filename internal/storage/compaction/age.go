package compaction

import (
	"cmp"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// The age rule: obsolete data is rewritten once it has waited in proportion to the cost of
// the rewrite, and after GetMaxObsoleteAge at the latest. See journal/reclaiming-space.md.
const (
	// erasureDuration is the part of a table's erasure deadline that is left for the rewrite and the collection of the old files.
	erasureDuration = 24 * time.Hour
	// MaxObsoleteAge is GetMaxObsoleteAge for the default deadline.
	MaxObsoleteAge = pb.DefaultErasureDeadline - erasureDuration
	// A deleted byte pays for the rewrite of deletedByteCredit bytes, and each second of the oldest
	// deletion's age for ageCreditPerSecond. So deletions cost at most that much writing.
	// A longer deadline lowers the second credit in proportion.
	deletedByteCredit  = 8
	ageCreditPerSecond = 200
	// minRewriteBytes is what the commit and the syncs of a rewrite count as.
	minRewriteBytes = 8 << 10
	// An age earns credit only beyond purgeSpacing for each other region of the server. So age
	// causes at most one purge per purgeSpacing, however many small regions have deletions.
	purgeSpacing = time.Minute
)

// GetMaxObsoleteAge returns the age at which a deleted or expired cell is due in any file.
func GetMaxObsoleteAge(schema *pb.Schema) time.Duration {
	return schema.GetErasureDeadline() - erasureDuration
}

// GetMaxDeletionAge returns Deletions.MaxAge.
func (p Policy) GetMaxDeletionAge(schema *pb.Schema) time.Duration {
	return cmp.Or(p.MaxDeletionAge, GetMaxObsoleteAge(schema))
}

// Deletions describes the deletions of a region since its last purge.
type Deletions struct {
	// HiddenBytes estimates the file bytes that they hide.
	HiddenBytes uint64
	// Age is that of the oldest, and zero if there is none.
	Age time.Duration
	// MaxAge is the Age at which any purge is due. Zero selects MaxObsoleteAge.
	MaxAge time.Duration
}

// IsPurgeDue reports whether the deletions justify the rewrite of a region of regionBytes,
// on a server with regionCount regions.
func (d Deletions) IsPurgeDue(regionBytes uint64, regionCount int) bool {
	creditedAge := max(d.Age-time.Duration(max(regionCount-1, 0))*purgeSpacing, 0)
	maxAge := cmp.Or(d.MaxAge, MaxObsoleteAge)
	creditBytes := deletedByteCredit*d.HiddenBytes + uint64(ageCreditPerSecond*creditedAge.Seconds()*min(float64(MaxObsoleteAge)/float64(maxAge), 1))
	return creditBytes >= max(regionBytes, minRewriteBytes) || d.Age >= maxAge
}

// GetMaxExpiredAge returns for how long a file may keep an expired cell under maxObsoleteAge. At half of the
// TTL, a steady table is a third larger, and its cells are rewritten twice. ttl and the result are in microseconds.
func GetMaxExpiredAge(ttl int64, maxObsoleteAge time.Duration) int64 {
	return min(ttl/2, maxObsoleteAge.Microseconds())
}

// getExpiryExtension returns by how much the erasure deadline of schema postpones an ExpiryTimestamp.
// Files store that of the default deadline, so that a change of the deadline applies to them at once.
func getExpiryExtension(schema *pb.Schema) int64 {
	ttl := schema.GetShortestTTL()
	return GetMaxExpiredAge(ttl, GetMaxObsoleteAge(schema)) - GetMaxExpiredAge(ttl, MaxObsoleteAge)
}

// hasOverdueCells reports whether the file's expired cells justify its rewrite at the TTL clock now.
func hasOverdueCells(reference *pb.FileReference, now, extension int64) bool {
	return reference.ExpiryTimestamp != 0 && reference.ExpiryTimestamp < now &&
		(reference.ExpiryTimestamp < now-extension || reference.LastExpiryTimestamp != 0 && reference.LastExpiryTimestamp < now)
}
