package client

import "github.com/kobalt-grid/regiondb/internal/protocol/row"

func (extensions) IssueRequestID(t *Table) row.RequestID { return t.client.requestIDs.issueID() }

func (extensions) WithSharedID(m *Mutation, id row.RequestID) *Mutation {
	m.id, m.hasSharedID = id, true
	return m
}

func (extensions) ObserveRequestID(m *Mutation, observeID func(row.RequestID) error) {
	m.observeID = observeID
}
