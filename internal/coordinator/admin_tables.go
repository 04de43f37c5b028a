package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/protocol/access"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// findTable returns the complete table with name.
func (t *tracker) findTable(name string) (*pb.Table, error) {
	if table := t.getCatalog().GetTableByName(name); table.GetState() == pb.Table_STATE_READY {
		return table, nil
	}
	return nil, rpc.Errorf(rpc.CodeNotFound, "table %.200q does not exist", name)
}

// findAuthorizedTable returns the table of request, if the caller has the right on it.
func (a *admin) findAuthorizedTable(request *pb.AdminRequest) (*pb.Table, error) {
	table, err := a.tracker.findTable(request.Table)
	if err != nil {
		return nil, err
	}
	return table, authorizeCaller(request, table)
}

// authorizeCaller repeats the check of the server that received request, whose catalog
// may predate a change of the grants, or another table of that name.
func authorizeCaller(request *pb.AdminRequest, table *pb.Table) error {
	name, isClient := strings.CutPrefix(request.GetCaller(), transport.RoleClient.String()+":")
	if !isClient {
		return nil
	}
	if err := access.AuthorizeAdmin(transport.Identity{Role: transport.RoleClient, Name: name}, request, table); err != nil {
		return refusalError{err}
	}
	return nil
}

// updateReadyTable makes the one update of request, if in that transaction the table
// is not dropped and the caller has the right. It also stores the entries that update returns.
func (a *admin) updateReadyTable(
	ctx context.Context, request *pb.AdminRequest, tableID uint64, update func(*pb.Table) ([]*metastore.Entry, error),
) (metastore.Table, error) {
	var records []*metastore.Entry
	table, err := a.getRequestStore(request).WithPuts(func() []*metastore.Entry { return records }).UpdateTable(ctx, tableID, func(table *pb.Table) (err error) {
		if isDropped(table) {
			return newTableDroppedError(tableID)
		}
		if err := authorizeCaller(request, table); err != nil {
			return err
		}
		records, err = update(table)
		return err
	})
	return table, convertNotFound(err, tableID)
}

// alterTable returns when every region has the new schema, deletion protection and writer token.
func (a *admin) alterTable(ctx context.Context, request *pb.AdminRequest, alter *pb.AlterTable) error {
	alter = cmp.Or(alter, &pb.AlterTable{})
	table, err := a.findAuthorizedTable(request)
	if err := cmp.Or(err, a.checkChangeRetention(alter.GetChangeRetentionMicroseconds()), a.checkErasureDeadline(alter.GetErasureDeadlineMicroseconds()), a.checkTableSchema(alter.SetAttributes)); err != nil {
		return err
	}
	if err := a.waitForChangeTime(ctx, table, alter); err != nil {
		return err
	}
	var altered metastore.Table
	err = retryOperation(ctx, func() error {
		// Regions apply versions one by one, so the previous change completes first.
		appliedVersion, err := a.waitForSchema(ctx, table.Id)
		if err != nil {
			return err
		}
		altered, err = a.updateReadyTable(ctx, request, table.Id, func(table *pb.Table) ([]*metastore.Entry, error) {
			if table.Schema.Version != appliedVersion {
				return nil, fmt.Errorf("table %q has another schema change in progress", table.Name)
			}
			if err := a.recordPromotion(table, alter); err != nil {
				return nil, err
			}
			records, err := a.recordAttributeChange(table, alter.SetAttributes)
			if err != nil {
				return nil, err
			}
			return records, cmp.Or(applyAlteration(table, alter), checkSchemaFamilies(table, alter))
		})
		if err == nil && altered.Schema.Version > appliedVersion {
			a.events.recordEvent("alter", "", "changed table %s to schema version %d", table.Name, altered.Schema.Version)
		}
		return err
	})
	_, changesColumns := alter.GetSetAttributes()[schema.Attribute]
	if _, changesProtection := alter.GetSetAttributes()[row.ProtectionAttribute]; (changesProtection || changesColumns || alter.NewWriterToken != nil || alter.MinSourceClock != 0) && err == nil {
		err = a.waitForCatalogReplicas(ctx)
	}
	if err != nil {
		return err
	}
	if err := a.waitUntilOpen(ctx, table.Id, altered.Schema.Version); err != nil {
		return err
	}
	return a.waitForRestoreBase(ctx, altered.Table)
}

// waitForSchema returns the table's schema version once every manifest has it.
func (a *admin) waitForSchema(ctx context.Context, tableID uint64) (version uint64, err error) {
	var table *pb.Table
	err = a.tracker.waitUntil(ctx, func(c clusterView) bool {
		table = c.catalog.GetTable(tableID)
		return table == nil || c.isSchemaApplied(table)
	})
	if table == nil {
		return 0, newTableDroppedError(tableID)
	}
	return table.Schema.Version, err
}

// setGrant returns when every server that may hold a lease enforces the grant.
func (a *admin) setGrant(ctx context.Context, request *pb.AdminRequest, grant *pb.SetGrant) error {
	if _, isKnown := pb.Right_name[int32(grant.GetRight())]; !isKnown || grant.GetClient() == "" {
		return rpc.Errorf(rpc.CodeInvalid, "grant has client=%.200q and right=%d, expected a name and a known right", grant.GetClient(), grant.GetRight())
	}
	table, err := a.findAuthorizedTable(request)
	if err != nil {
		return err
	}
	_, err = a.updateReadyTable(ctx, request, table.Id, func(table *pb.Table) ([]*metastore.Entry, error) {
		if err := a.recordGrantChange(table, grant); err != nil {
			return nil, err
		}
		table.Grants = setEntry(table.Grants, grant.Client, grant.Right, grant.Right != pb.Right_RIGHT_NONE)
		return nil, checkTableSize(table)
	})
	if err != nil {
		return err
	}
	return a.waitForCatalogReplicas(ctx)
}

// waitForCatalogReplicas returns when each incarnation has the current catalog
// version, or has expired.
func (a *admin) waitForCatalogReplicas(ctx context.Context) error {
	if err := a.tracker.mirror.Sync(ctx); err != nil {
		return err
	}
	request := &pb.ServerReportRequest{MinCatalogVersion: a.tracker.getCatalog().GetVersion()}
	incarnations := queryCluster(a.tracker, func(c clusterView) map[uint64]*pb.Incarnation { return maps.Clone(c.Incarnations) })
	return syncutil.RunEach(ctx, maps.All(incarnations), maxConcurrentCallCount, func(ctx context.Context, incarnation uint64, _ *pb.Incarnation) error {
		return a.waitForReportOrExpiry(ctx, incarnation, request)
	})
}

func (a *admin) recordRangeDeletion(tableName string, deletion *pb.RangeDeletion) error {
	table, err := a.tracker.findTable(tableName)
	if err == nil {
		a.events.recordEvent("delete", "", "deleted the rows of table %s in [%.64q, %.64q)", table.Name, deletion.GetStartKey(), deletion.GetEndKey())
	}
	return err
}

// forgetConsumer has every server delete its report of a consumer of changes.
func (a *admin) forgetConsumer(ctx context.Context, request *pb.AdminRequest, name string) error {
	forgotten, err := resolveOnce(ctx, a, request.RequestId, func() (*pb.ConsumerReport, error) {
		table, err := a.findAuthorizedTable(request)
		if err == nil && !slices.ContainsFunc(listConsumers(a.tracker.getCatalog(), a.sampler.collectSamples(ctx, 0), 0), func(consumer *pb.ConsumerStatus) bool {
			return consumer.Table == table.Name && consumer.Name == name
		}) {
			err = rpc.Errorf(rpc.CodeNotFound, "the status lists no consumer %.200q of table %q", name, table.Name)
		}
		return &pb.ConsumerReport{TableId: table.GetId(), Name: name}, err
	})
	if err != nil {
		return err
	}
	return retryOperation(ctx, func() error {
		return a.callLiveServers(ctx, a.tracker.getCatalog().ListServers(), &pb.MaintainRegionsRequest{ForgottenConsumer: forgotten})
	})
}
