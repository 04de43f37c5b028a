package clientrpc

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// The requests and replies of the methods with binary payloads:
//
//	rpc.MethodGet          GetRequest; a page of at most one row
//	rpc.MethodMultiGet     a batch of GetRequest; outcomes
//	rpc.MethodScan         ScanRequest; a page and a ScanTrailer
//	rpc.MethodCompactScan  ScanRequest; a plain or compact page and a ScanTrailer
//	rpc.MethodMultiScan    a batch of ScanRequest; outcomes
//	rpc.MethodSelect       SelectRequest; results and a ScanTrailer
//	rpc.MethodAggregate    AggregateRequest; groups and a ScanTrailer
//	rpc.MethodMutate       MutateRequest; a row.Result
//	rpc.MethodMutateBatch  a batch of predecessor distance and MutateRequest; outcomes
//	rpc.MethodDeleteRange  DeleteRangeRequest; the end of the deleted range
//	rpc.MethodIngest       IngestRequest; IngestReply
//	rpc.MethodExplainGet   GetRequest; an explanation and a page
//	rpc.MethodPinRow       GetRequest; a PinID
//	rpc.MethodGetPinned    a PinID and a GetRequest; a page of at most one row
//	rpc.MethodUnpinRow     a PinID and a GetRequest; empty
//	rpc.MethodEcho         see HandleEcho
//	rpc.MethodProbe        empty; empty, or CodeUnavailable if the catalog may be stale

// The methods with protobuf payloads.
var (
	LoadRoutes  = rpc.Procedure[*pb.LoadRoutesRequest, *pb.RouteUpdate]{Method: rpc.MethodLoadRoutes}
	PollRoutes  = rpc.Procedure[*pb.PollRoutesRequest, *pb.RouteUpdate]{Method: rpc.MethodPollRoutes, IsPoll: true}
	WatchServer = rpc.Procedure[*pb.WatchServerRequest, *pb.RouteUpdate]{Method: rpc.MethodWatchServer, IsPoll: true}
	ListTables  = rpc.Procedure[*pb.ListTablesRequest, *pb.ListTablesResponse]{Method: rpc.MethodListTables}
	Admin       = rpc.Procedure[*pb.AdminRequest, *pb.AdminResponse]{Method: rpc.MethodAdmin}
	GetCounters = rpc.Procedure[*pb.Empty, *pb.ServerCounters]{Method: rpc.MethodGetCounters}
)

// The catalog as a read-only table, which every server answers for.
const (
	SystemTableName        = "system.catalog"
	SystemTableID   uint64 = math.MaxUint64
)

// NewRequestIDError refuses a request id below the region's floor, or too far ahead. The region
// accepts ids issued at acceptedMicroseconds, in Unix time.
func NewRequestIDError(acceptedMicroseconds int64) error {
	err := rpc.Errorf(rpc.CodeOutcomeUnknown, "request id is older than the region's retry window, or too far ahead of cluster time")
	err.Detail = binary.BigEndian.AppendUint64(nil, uint64(acceptedMicroseconds))
	return err
}

// ParseRequestIDError returns the argument of NewRequestIDError, if err is one.
func ParseRequestIDError(err error) (acceptedMicroseconds int64, found bool) {
	detail, found := parseIntegerDetail(err, rpc.CodeOutcomeUnknown)
	return int64(detail), found
}

func parseIntegerDetail(err error, code rpc.Code) (detail uint64, found bool) {
	refusal, found := errors.AsType[*rpc.Error](err)
	if !found || refusal.Code != code || len(refusal.Detail) != 8 {
		return 0, false
	}
	return binary.BigEndian.Uint64(refusal.Detail), true
}

// NewLogFullError answers a write whose log record waits for disk space, and may still apply.
// A client that ignores its detail repeats the request id.
func NewLogFullError(cause error) error {
	err := rpc.Errorf(rpc.CodeOutcomeUnknown, "%w", cause)
	err.Detail = []byte{byte(rpc.CodeNoSpace)}
	return err
}

// IsLogFullError reports whether err is from NewLogFullError.
func IsLogFullError(err error) bool {
	reply, found := errors.AsType[*rpc.Error](err)
	return found && reply.Code == rpc.CodeOutcomeUnknown && len(reply.Detail) == 1 && rpc.Code(reply.Detail[0]) == rpc.CodeNoSpace
}

// lateCoordinatorsDetail marks the error of NewLateCoordinatorsError.
const lateCoordinatorsDetail = "late"

// NewLateCoordinatorsError is the refusal of ListTables by a server that has waited for the coordinators.
func NewLateCoordinatorsError() *rpc.Error {
	err := rpc.Errorf(rpc.CodeUnavailable, "the coordinators are late, and the server has no region or no lease")
	err.Detail = []byte(lateCoordinatorsDetail)
	return err
}

// IsLateCoordinatorsError reports whether err is from NewLateCoordinatorsError.
func IsLateCoordinatorsError(err error) bool {
	reply, found := errors.AsType[*rpc.Error](err)
	return found && reply.Code == rpc.CodeUnavailable && string(reply.Detail) == lateCoordinatorsDetail
}

// CheckClusterID refuses a request that is meant for another cluster, such as an
// earlier one at the same addresses, whose ids and versions mean nothing here.
// A requestClusterID of 0 matches every cluster.
func CheckClusterID(requestClusterID, serverClusterID uint64) error {
	if requestClusterID == 0 || requestClusterID == serverClusterID {
		return nil
	}
	return rpc.Errorf(rpc.CodeWrongServer, "request has clusterID=%x, the server has %x", requestClusterID, serverClusterID)
}

// AppendEchoRequest appends a request of rpc.MethodEcho.
func AppendEchoRequest(buffer []byte, replyBytes uint16) []byte {
	return binary.BigEndian.AppendUint16(buffer, replyBytes)
}

// HandleEcho replies with as many zero bytes as the request asks for and
// ignores any padding. It measures the cost of the transport alone.
func HandleEcho(call *rpc.Call) {
	if len(call.Payload) < 2 {
		call.ReplyError(rpc.Errorf(rpc.CodeInvalid, "echo request has %d bytes, expected at least 2", len(call.Payload)))
		return
	}
	call.Reply(append(call.GetReplyBuffer(), make([]byte, binary.BigEndian.Uint16(call.Payload))...))
}
