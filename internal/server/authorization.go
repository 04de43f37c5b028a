package server

import (
	"slices"

	"github.com/kobalt-grid/regiondb/internal/cluster/catalog"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/protocol/access"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/server/usage"
)

// requirement is what a method of the client port needs before its handler runs.
type requirement uint8

const (
	// needsAdminCertificate is the zero value, so a method that methodRequirements omits is closed to clients.
	needsAdminCertificate requirement = iota
	// needsNothing is for a short constant reply, by which a client selects a server.
	needsNothing
	// needsCertificate is for a handler that uses no table, or authorizes the tables that it names.
	needsCertificate
	needsReadRight
	needsWriteRight
)

var methodRequirements = [256]requirement{
	rpc.MethodIdentify: needsNothing, rpc.MethodProbe: needsNothing,

	rpc.MethodEcho: needsCertificate, rpc.MethodUnpinRow: needsCertificate, rpc.MethodAdmin: needsCertificate, rpc.MethodListTables: needsCertificate,
	rpc.MethodLoadRoutes: needsCertificate, rpc.MethodPollRoutes: needsCertificate, rpc.MethodWatchServer: needsCertificate,

	rpc.MethodGet: needsReadRight, rpc.MethodMultiGet: needsReadRight, rpc.MethodExplainGet: needsReadRight,
	rpc.MethodScan: needsReadRight, rpc.MethodMultiScan: needsReadRight, rpc.MethodCompactScan: needsReadRight,
	rpc.MethodAggregate: needsReadRight, rpc.MethodSelect: needsReadRight, rpc.MethodSampleKeys: needsReadRight,
	rpc.MethodPinRow: needsReadRight, rpc.MethodGetPinned: needsReadRight, rpc.MethodReadChanges: needsReadRight,

	rpc.MethodMutate: needsWriteRight, rpc.MethodMutateBatch: needsWriteRight, rpc.MethodDeleteRange: needsWriteRight, rpc.MethodIngest: needsWriteRight,
}

var errCatalogBehind = rpc.Errorf(rpc.CodeUnavailable, "the server's catalog is older than the request's route")

func checkCertificate(identity transport.Identity) error {
	return access.Authorize(identity, pb.Right_RIGHT_NONE, nil)
}

// authorizeCall precedes every handler of the client port, and so every wait, statistic and
// decoding of a request. It also refuses the calls of a client that is over its limit.
func (s *Server) authorizeCall(call *rpc.Call) error {
	required, identity := methodRequirements[call.GetMethod()], call.GetIdentity()
	if required == needsNothing {
		return nil
	}
	operationCount := 1 + len(call.Payload)/usage.OperationBytes
	if err := checkCertificate(identity); err != nil {
		// A valid certificate can have the same name, and must keep its limit.
		s.usage.OpenAccount(identity.Name + " (invalid certificate)").Charge(operationCount)
		return err
	}
	account, usesTable := s.getConnection(call).account, required >= needsReadRight
	isClient := identity.Role == transport.RoleClient
	if limit := account.GetExceededLimit(); limit > 0 && (usesTable || isClient && call.GetMethod() == rpc.MethodAdmin) {
		return rpc.Errorf(rpc.CodeOverloaded, "client %q is limited to %d operations a second on each server", account.Name, limit)
	}
	if isClient {
		if err := s.authorizeClient(call, required); err != nil {
			account.Charge(operationCount)
			return err
		}
	}
	if usesTable && call.GetTerms().IsDelayed {
		s.saturation.newRequests.recordWait(rpc.MinReportedDelay)
	}
	return nil
}

func (s *Server) authorizeClient(call *rpc.Call, required requirement) error {
	right := pb.Right_RIGHT_READ
	switch required {
	case needsCertificate:
		return nil
	case needsAdminCertificate:
		return access.Authorize(call.GetIdentity(), pb.Right_RIGHT_ADMIN, nil)
	case needsWriteRight:
		right = pb.Right_RIGHT_WRITE
	}
	target, err := clientrpc.DecodeTarget(call.GetMethod(), call.Payload)
	if err != nil {
		return err
	}
	current := s.current.Load()
	err = s.authorizeTarget(call.GetIdentity(), &target, right)
	if err != nil && rpc.GetCode(err) == rpc.CodePermissionDenied && target.TableID != clientrpc.SystemTableID {
		s.holdReply(call, current) // Only the lease shows that no grant is missing.
	}
	return err
}

// authorizeTarget refuses for good only if the server cannot have missed a grant. A grant
// waits for the incarnations that were registered before it, until their leases expire.
// A client does not wait here for a table that the catalog lacks, because it may have no right on it.
func (s *Server) authorizeTarget(identity transport.Identity, target *clientrpc.Target, right pb.Right) error {
	if err := clientrpc.CheckClusterID(target.ClusterID, s.clusterID); err != nil {
		return err
	}
	if access.Authorize(identity, right, s.catalog.GetSnapshot().GetTable(target.TableID)) == nil {
		return nil
	}
	if err := checkCertificate(identity); err != nil {
		return err
	}
	snapshot, isLeased := s.getLeasedCatalog()
	table := snapshot.GetTable(target.TableID)
	switch {
	case target.TableID == clientrpc.SystemTableID || table != nil && isLeased:
		return access.Authorize(identity, right, table)
	case snapshot.GetVersion() < max(1, target.RouteVersion):
		return errCatalogBehind
	case table != nil && snapshot.FindTargetRoute(*target).GetServerId() == s.serverID:
		return errNotOpen
	default:
		return snapshot.NewRedirectError(clientrpc.Target{}, false) // Without routes, the client looks the table up again.
	}
}

// getLeasedCatalog returns the replica's snapshot. If isLeased, it has every grant, drop and schema that has completed:
// each waits for the incarnations that have not expired. A valid lease shows that only together with a region,
// because the expiry of an incarnation without one seals no log, and its replicas go on renewing the lease.
func (s *Server) getLeasedCatalog() (snapshot *catalog.Snapshot, isLeased bool) {
	current := s.current.Load()
	isUnexpired := current.lease.IsValid() && slices.ContainsFunc(current.index.Load().sorted, func(owned *ownedRegion) bool { return !owned.isRetired.Load() })
	snapshot = s.catalog.GetSnapshot()
	return snapshot, isUnexpired && snapshot.GetServer(s.serverID).GetIncarnation() == current.id
}
