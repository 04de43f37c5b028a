package client

import "github.com/kobalt-grid/regiondb/internal/protocol/row"

func (extensions) JoinDigestConditions(parts []Condition) Condition {
	joined := row.Condition{Kind: row.ConditionAllDigestsEqual}
	for _, part := range parts {
		joined.AddDigest(part.condition)
	}
	return Condition{joined}
}
