package merge

import (
	"math"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// Retention decides which cells still exist. Cells of a family that Schema
// lacks do not, nor do surplus versions, nor cells older than Now minus the TTL
// that have at least MinVersions newer versions. A merge of only some sources
// counts too few newer versions, so it never drops a cell that still exists.
type Retention struct {
	// Schema must not be modified after its first use.
	Schema *pb.Schema
	// Now is in microseconds.
	Now int64
}

// familyRule is the retention of one family. The zero rule keeps no version.
type familyRule struct {
	minVersions, maxVersions int
	ttl                      int64
}

// keepsVersion reports whether a cell with newerCount newer versions exists at now.
func (r familyRule) keepsVersion(newerCount int, timestamp, now int64) bool {
	return newerCount < r.maxVersions && (timestamp >= now-r.ttl || newerCount < r.minVersions)
}

func (r Retention) getRule(family []byte) familyRule {
	for _, candidate := range r.Schema.GetFamilies() {
		if candidate.GetName() != string(family) {
			continue
		}
		rule := familyRule{minVersions: int(candidate.GetMinVersions()), maxVersions: math.MaxInt, ttl: math.MaxInt64}
		if candidate.GetMaxVersions() > 0 {
			rule.maxVersions = int(candidate.GetMaxVersions())
		}
		if candidate.GetTtlMicroseconds() > 0 {
			rule.ttl = candidate.GetTtlMicroseconds()
		}
		return rule
	}
	return familyRule{}
}
