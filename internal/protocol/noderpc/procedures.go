// Package noderpc declares the calls between coordinators and region servers,
// and provides the client that finds a working coordinator.
//
// No call grants ownership. A server opens the regions that the metastore
// assigns to its incarnation, so a lost, late or repeated call costs only time.
package noderpc

import (
	"time"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const (
	// PollDuration is the longest that a coordinator holds a PollCatalog call.
	PollDuration = time.Second
	// ReportWaitDuration is the longest that a server holds a GetServerReport
	// call while the requested regions open.
	ReportWaitDuration = time.Second
	// CutPrepareTimeout bounds an owner's preparation of a cut, and its wait for the others.
	CutPrepareTimeout = 3 * time.Second
	// CutPauseTimeout is the longest that an owner pauses writes for a cut.
	CutPauseTimeout = 75 * time.Millisecond
	// MaxCutPauseTimeout replaces it for the later attempts of a restore base. No dial succeeds at such a round trip.
	MaxCutPauseTimeout = 1200 * time.Millisecond
	// CutStoreTimeout bounds the flushes and the metastore writes of a cut.
	CutStoreTimeout = 2 * time.Minute
)

// Procedures on the peer port of every coordinator.
var (
	// PollCatalog returns the changes since a version. When there are none
	// within PollDuration, the delta's version is that of the request.
	PollCatalog = rpc.Procedure[*pb.PollCatalogRequest, *pb.CatalogDelta]{Method: rpc.MethodPollCatalog}
	// ListFileReferences returns the files that the manifests place on a server.
	ListFileReferences = rpc.Procedure[*pb.ListFileReferencesRequest, *pb.ListFileReferencesResponse]{Method: rpc.MethodListFileReferences}
	// ListRepairParts returns the snapshot parts that a server is to repair.
	ListRepairParts = rpc.Procedure[*pb.ListRepairPartsRequest, *pb.ListRepairPartsResponse]{Method: rpc.MethodListRepairParts}
	// CheckLeader fails with rpc.CodeNotLeader on a follower.
	CheckLeader = rpc.Procedure[*pb.Empty, *pb.Empty]{Method: rpc.MethodCheckLeader}
	// MeasureSteps lets the leader compare its speed with that of a follower. Releases up to 0.6.0 refuse it.
	MeasureSteps = rpc.Procedure[*pb.MeasureStepsRequest, *pb.MeasureStepsResponse]{Method: rpc.MethodMeasureSteps}
	// Admin returns when the operation is complete. It fails with
	// rpc.CodeNotLeader on a follower.
	Admin = rpc.Procedure[*pb.AdminRequest, *pb.AdminResponse]{Method: rpc.MethodLeaderAdmin}
	// GetCatalogVersion returns an otherwise empty delta whose version includes
	// every change committed before the call.
	GetCatalogVersion = rpc.Procedure[*pb.Empty, *pb.CatalogDelta]{Method: rpc.MethodGetCatalogVersion}
)

// Procedures on the peer port of every region server. They fail with
// rpc.CodeWrongServer for a region that is not open at the requested epoch, and
// with rpc.CodeConflict for one that is in another transition. The coordinator
// retries every failure except rpc.CodeInvalid.
var (
	// ProbeServer lets the leader compare the server's speed with that of its peers.
	ProbeServer = rpc.Procedure[*pb.ProbeServerRequest, *pb.ProbeServerResponse]{Method: rpc.MethodProbeServer}
	// GetServerReport describes the server's health and open regions.
	GetServerReport = rpc.Procedure[*pb.ServerReportRequest, *pb.ServerReport]{Method: rpc.MethodGetServerReport}
	// PrepareRegions is a hint to replay or warm regions before their assignment.
	PrepareRegions = rpc.Procedure[*pb.PrepareRegionsRequest, *pb.Empty]{Method: rpc.MethodPrepareRegions}
	// UpdateStandbys comes from the owner of regions whose successor the server is.
	UpdateStandbys = rpc.Procedure[*pb.UpdateStandbysRequest, *pb.UpdateStandbysResponse]{Method: rpc.MethodUpdateStandbys, BorrowedField: "records"}
	// MoveRegion returns when the move is committed.
	MoveRegion = rpc.Procedure[*pb.MoveRegionRequest, *pb.Empty]{Method: rpc.MethodMoveRegion}
	// SplitRegion returns when the split is committed.
	SplitRegion = rpc.Procedure[*pb.SplitRegionRequest, *pb.Empty]{Method: rpc.MethodSplitRegion}
	// CoalesceRegions returns when the new region is committed.
	CoalesceRegions = rpc.Procedure[*pb.CoalesceRegionsRequest, *pb.Empty]{Method: rpc.MethodCoalesceRegions}
	// CutRegions returns when one step of a snapshot's cut is complete.
	CutRegions = rpc.Procedure[*pb.CutRegionsRequest, *pb.Empty]{Method: rpc.MethodCutRegions}
	// RestoreRange returns when a region has committed the files of a snapshot part.
	RestoreRange = rpc.Procedure[*pb.RestoreRangeRequest, *pb.RestoreRangeResponse]{Method: rpc.MethodRestoreRange}
	// CountExpiredCells reads a snapshot part.
	CountExpiredCells = rpc.Procedure[*pb.CountExpiredCellsRequest, *pb.CountExpiredCellsResponse]{Method: rpc.MethodCountExpired}
	// FindRow is also called by servers.
	FindRow = rpc.Procedure[*pb.FindRowRequest, *pb.FindRowResponse]{Method: rpc.MethodFindRow}
	// MaintainRegions returns when the regions are flushed or compacted.
	MaintainRegions = rpc.Procedure[*pb.MaintainRegionsRequest, *pb.Empty]{Method: rpc.MethodMaintainRegions}
)
