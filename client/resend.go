package client

import "github.com/kobalt-grid/regiondb/internal/protocol/row"

func (extensions) SetSkipAfterResend(m *Mutation, resendVersion uint64) {
	m.mutation.Flags, m.mutation.ResendVersion = m.mutation.Flags|row.SkipsAfterResend, resendVersion
}
