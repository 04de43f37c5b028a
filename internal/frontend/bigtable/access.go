package bigtable

import (
	"context"
	"strings"
	"sync"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/protocol/access"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const tableNameSeparator = "/tables/"

// The table attributes that hold what only this API knows.
const (
	// gcRuleAttributePrefix precedes a family name. The value is a GcRule.
	gcRuleAttributePrefix = "bigtable.v1.gc_rule."
	// valueTypeAttributePrefix precedes a family name. The value is a Type other than an aggregate.
	valueTypeAttributePrefix = "bigtable.v1.value_type."
)

// openedTable is a table whose native client has no more rights than the caller.
type openedTable struct {
	*client.Table
	name string
	// hasMilliseconds reports whether the granularity is MILLIS.
	hasMilliseconds func() (bool, error)
	// getIdentity is identityCache.getIdentity.
	getIdentity    func(minID uint64) (tableIdentity, error)
	hasHBaseCaller bool
}

// dataRequest is a request of the data API.
type dataRequest interface {
	GetTableName() string
	GetAuthorizedViewName() string
}

// openTable leaves it to the servers to check the table and the right. They do not
// see the certificate, so its revocation is checked here.
func (s *Server) openTable(ctx context.Context, request dataRequest) (openedTable, error) {
	if request.GetAuthorizedViewName() != "" {
		return openedTable{}, newUnimplementedError("authorized_view_name")
	}
	if read, isRead := request.(interface{ GetMaterializedViewName() string }); isRead && read.GetMaterializedViewName() != "" {
		return openedTable{}, newUnimplementedError("materialized_view_name")
	}
	name, err := parseTableName(request.GetTableName())
	if err != nil {
		return openedTable{}, err
	}
	cluster, err := s.GetCallerClient(getIdentity(ctx))
	if err != nil {
		return openedTable{}, err
	}
	hasMilliseconds := sync.OnceValues(func() (bool, error) { return s.granularities.hasMilliseconds(ctx, s.getOwnClient().Table(name), name) })
	getTableIdentity := func(minID uint64) (tableIdentity, error) {
		return s.identities.getIdentity(ctx, s.getOwnClient().Table(name), name, minID)
	}
	return openedTable{cluster.Table(name), name, hasMilliseconds, getTableIdentity, hasUserAgent(ctx, hbaseUserAgent)}, nil
}

// GetCallerClient returns the native client that has the rights and limits of a caller. A new
// certificate of the gateway replaces it, so it must not be kept.
func (s *Server) GetCallerClient(identity transport.Identity) (*client.Client, error) {
	if err := access.Authorize(identity, pb.Right_RIGHT_NONE, nil); err != nil {
		return nil, err
	}
	if identity.Role == transport.RoleClient {
		return s.delegates.getClient(identity)
	}
	return s.getOwnClient(), nil
}

// getOwnClient returns the client with the process's rights. It may only read metadata for a
// caller with a certificate, whose changes the cluster must authorize and audit itself.
func (s *Server) getOwnClient() *client.Client { return s.delegates.own.Load() }

// openAsAdmin returns the client for an operation that needs an admin certificate.
func (s *Server) openAsAdmin(ctx context.Context) (*client.Client, error) {
	if err := authorizeCluster(ctx, pb.Right_RIGHT_ADMIN); err != nil {
		return nil, err
	}
	return s.delegates.getAuditedClient(ctx)
}

// authorizeTable checks the caller's right against the record that describe returns.
func authorizeTable(ctx context.Context, describe func(context.Context) (client.TableInfo, error), right pb.Right) (client.TableInfo, error) {
	info, err := describe(ctx)
	if err != nil {
		return info, err
	}
	return info, access.Authorize(getIdentity(ctx), right, encodeRecord(info))
}

func parseTableName(resourceName string) (string, error) {
	_, name, _ := strings.Cut(resourceName, tableNameSeparator)
	if name == "" {
		return "", newInvalidError("table name is %.200q, expected projects/P/instances/I/tables/T", resourceName)
	}
	return name, nil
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
	return access.Authorize(getIdentity(ctx), right, nil)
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
