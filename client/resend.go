package client

import "github.com/kobalt-grid/regiondb/internal/protocol/row"

func (extensions) SetSkipAfterResend(m *Mutation, observeResend func()) {
	m.mutation.Flags, m.observeResend = m.mutation.Flags|row.SkipsAfterResend, observeResend
}
