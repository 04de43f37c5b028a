package merge

import (
	"math"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// Retention decides which cells still exist. Cells of a family that Schema
// lacks do not, nor do surplus versions, nor cells older than Now minus the TTL.
type Retention struct {
	// Schema must not be modified after its first use.
	Schema *pb.Schema
	// Now is in microseconds.
	Now int64
}

// familyRule is the retention of one family. The zero rule keeps no version.
type familyRule struct {
	maxVersions int
	ttl         int64
}

func (r Retention) getRule(family []byte) familyRule {
	for _, candidate := range r.Schema.GetFamilies() {
		if candidate.GetName() != string(family) {
			continue
		}
		rule := familyRule{maxVersions: math.MaxInt, ttl: math.MaxInt64}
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
