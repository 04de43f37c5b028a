package bigtable

import (
	"context"
	"strings"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/network/security"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const tableNameSeparator = "/tables/"

// The table attributes that hold what only this API knows.
const (
	// millisecondsAttribute is set if the table's granularity is MILLIS.
	millisecondsAttribute = "bigtable.v1.milliseconds"
	protectionAttribute   = "bigtable.v1.deletion_protection"
	// gcRuleAttributePrefix precedes a family name. The value is a GcRule.
	gcRuleAttributePrefix = "bigtable.v1.gc_rule."
)

// openedTable is a table on which the caller has the right that it asked for.
type openedTable struct {
	*client.Table
	hasMilliseconds bool
}

// dataRequest is a request of the data API.
type dataRequest interface {
	GetTableName() string
	GetAuthorizedViewName() string
}

// openTarget is openTable for the table of a request.
func (s *Server) openTarget(ctx context.Context, request dataRequest, right pb.Right) (openedTable, error) {
	if request.GetAuthorizedViewName() != "" {
		return openedTable{}, newUnimplementedError("authorized_view_name")
	}
	if read, isRead := request.(interface{ GetMaterializedViewName() string }); isRead && read.GetMaterializedViewName() != "" {
		return openedTable{}, newUnimplementedError("materialized_view_name")
	}
	return s.openTable(ctx, request.GetTableName(), right)
}

// openTable checks the caller's right. The node's catalog can admit a call, but
// it may be behind, so a refusal rests on the cluster's current record.
func (s *Server) openTable(ctx context.Context, resourceName string, right pb.Right) (openedTable, error) {
	_, name, _ := strings.Cut(resourceName, tableNameSeparator)
	if name == "" {
		return openedTable{}, newInvalidError("table name is %.200q, expected projects/P/instances/I/tables/T", resourceName)
	}
	table, identity := s.cluster.Table(name), getIdentity(ctx)
	record := s.node.GetCatalog().GetTableByName(name)
	if record.GetState() != pb.Table_STATE_READY || security.Authorize(identity, right, record) != nil ||
		(identity.Role == transport.RoleClient && s.node.CheckHealth() != nil) {
		info, err := table.Describe(ctx)
		if err != nil {
			return openedTable{}, err
		}
		record = encodeRecord(info)
	}
	return openedTable{table, len(record.Attributes[millisecondsAttribute]) > 0}, security.Authorize(identity, right, record)
}

// encodeRecord returns the name, grants and attributes of info as a record.
func encodeRecord(info client.TableInfo) *pb.Table {
	record := &pb.Table{Name: info.Name, Grants: map[string]pb.Right{}, Attributes: info.Attributes}
	for clientName, right := range info.Grants {
		record.Grants[clientName] = pb.Right(pb.Right_value["RIGHT_"+strings.ToUpper(string(right))])
	}
	return record
}

func authorizeCluster(ctx context.Context, right pb.Right) error {
	return security.Authorize(getIdentity(ctx), right, nil)
}

func getIdentity(ctx context.Context) transport.Identity {
	caller, isKnown := peer.FromContext(ctx)
	if !isKnown {
		return transport.Identity{}
	}
	if session, isTLS := caller.AuthInfo.(credentials.TLSInfo); isTLS {
		return transport.GetTLSIdentity(&session.State)
	}
	return transport.GetTLSIdentity(nil)
}
