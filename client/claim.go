package client

import "github.com/kobalt-grid/regiondb/internal/protocol/row"

func (extensions) NewClaimMutation(key []byte, claim row.Claim) *Mutation {
	return NewMutation(key).If(Condition{claim.EncodeCondition()})
}
