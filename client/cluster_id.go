package client

import (
	"context"

	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
)

// GetClusterID returns the random id of the table's cluster. Together with
// [TableInfo].ID it tells the table from every other one of the same name.
func (t *Table) GetClusterID(ctx context.Context) (uint64, error) {
	o := operation{table: t, ctx: ctx}
	defer o.releaseContext()
	found, err := o.findRoute(clientrpc.Target{})
	return found.target.ClusterID, t.wrapError("locate row", nil, err)
}
