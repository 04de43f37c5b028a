package client

import "github.com/kobalt-grid/regiondb/internal/protocol/row"

func (extensions) SetSkipAfterResend(m *Mutation, isEnabled bool) {
	if m.mutation.Flags &^= row.SkipsAfterResend; isEnabled {
		m.mutation.Flags |= row.SkipsAfterResend
	}
}
