package client

import (
	"context"
	"errors"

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

func (extensions) WithTableID(m *Mutation, tableID uint64) { m.sharedTableID = tableID }

func (extensions) IsTableReplaced(err error) bool { return errors.Is(err, errTableReplaced) }

func (extensions) ObserveRequestID(m *Mutation, observeID func(row.RequestID) error) {
	m.observeID = observeID
}
