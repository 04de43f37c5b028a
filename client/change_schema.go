package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func (extensions) DescribeForRange(ctx context.Context, t *Table, keys Range) (TableInfo, error) {
	ctx, cancel := t.client.applyTimeout(ctx)
	defer cancel()
	feed := changeFeed{table: t, ranges: []feedRange{{ChangePosition: ChangePosition{Keys: keys}, isAccepted: true}}}
	if err := feed.findBounds(ctx); err != nil {
		return TableInfo{}, fmt.Errorf("read the schema versions of table %q: %w", t.name, err)
	}
	var minVersion uint64
	for _, probed := range feed.ranges {
		minVersion = max(minVersion, probed.end.schemaVersion)
	}
	for { // Each lookup starts at a random server, and fails once ctx has ended.
		response, err := callLookup(ctx, t.client, clientrpc.ListTables, &pb.ListTablesRequest{LastKnownTable: t.name, KnowsServers: true})
		index := slices.IndexFunc(response.GetTables(), func(table *pb.Table) bool { return table.Name == t.name })
		if err == nil && index < 0 {
			err = ErrTableNotFound
		}
		if err != nil {
			return TableInfo{}, fmt.Errorf("describe table %q at schemaVersion=%d or later: %w", t.name, minVersion, err)
		}
		if table := response.Tables[index]; table.Id == feed.tableID && table.GetSchema().GetVersion() >= minVersion {
			return decodeTable(table), nil
		}
		clock.Sleep(ctx, endPollInterval)
	}
}
