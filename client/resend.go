package client

import (
	"context"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

func (extensions) IssueRequestID(ctx context.Context, t *Table, key []byte) (_ row.RequestID, tableID uint64, _ error) {
	found, err := t.findRoute(ctx, key)
	return t.client.requestIDs.issueID(), found.target.TableID, t.wrapError("locate row", key, err)
}

func (extensions) WithSharedID(m *Mutation, id row.RequestID, tableID uint64) *Mutation {
	m.id, m.hasSharedID, m.sharedTableID = id, true, tableID
	return m
}

func (extensions) ObserveRequestID(m *Mutation, observeID func(row.RequestID) error) {
	m.observeID = observeID
}
