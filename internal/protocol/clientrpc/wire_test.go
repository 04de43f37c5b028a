package clientrpc

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

type testRequest interface {
	Append(buffer []byte) []byte
	Decode(payload []byte) error
}

// requestCase pairs a valid request with a constructor of its zero value.
type requestCase struct {
	request    testRequest
	newRequest func() testRequest
}

func listRequestCases() map[string]requestCase {
	target := Target{TableID: 7, RouteVersion: 300, Key: []byte("b")}
	reverseTarget := Target{TableID: 7, RouteVersion: 300, Key: []byte("d"), Before: true}
	keys := row.Range{Start: []byte("b"), End: []byte("d")}
	selection := row.Selection{Families: [][]byte{[]byte("f")}, MaxVersions: 2}
	id := row.NewRequestID(time.Unix(100, 0))
	mutation := row.Mutation{Operations: []row.Operation{{Kind: row.DeleteRow}}}
	return map[string]requestCase{
		"get":          {&GetRequest{target, selection}, func() testRequest { return &GetRequest{} }},
		"scan":         {&ScanRequest{target, keys, false, 5, 100, selection, false}, func() testRequest { return &ScanRequest{} }},
		"reverse scan": {&ScanRequest{reverseTarget, keys, true, 5, 100, selection, false}, func() testRequest { return &ScanRequest{} }},
		"mutate":       {&MutateRequest{target, id, mutation, 0}, func() testRequest { return &MutateRequest{} }},
		"delete range": {&DeleteRangeRequest{Target: target, ID: id, Range: keys}, func() testRequest { return &DeleteRangeRequest{} }},
	}
}

func TestRequestsRoundTripWithoutAllocationAndRefuseOtherLengths(t *testing.T) {
	for name, testCase := range listRequestCases() {
		t.Run(name, func(t *testing.T) {
			payload, decoded := testCase.request.Append(nil), testCase.newRequest()
			require.NoError(t, decoded.Decode(payload))
			require.Equal(t, testCase.request, decoded)
			require.Zero(t, testing.AllocsPerRun(10, func() { _ = decoded.Decode(payload) }))
			for length := range payload {
				require.Equal(t, rpc.CodeInvalid, rpc.GetCode(decoded.Decode(payload[:length])), "length %d", length)
			}
			require.Equal(t, rpc.CodeInvalid, rpc.GetCode(decoded.Decode(append(payload, 0))))
		})
	}
}

func TestRequestsBeyondLimitsAreInvalid(t *testing.T) {
	for name, request := range map[string]testRequest{
		"empty key":   &GetRequest{},
		"long key":    &GetRequest{Target: Target{Key: make([]byte, row.MaxKeyBytes+1)}},
		"no rows":     &ScanRequest{MaxBytes: 1},
		"large page":  &ScanRequest{MaxRows: 1, MaxBytes: MaxPageBytes + 1},
		"empty range": &DeleteRangeRequest{Range: row.Range{Start: []byte("b"), End: []byte("a")}},
	} {
		require.Equal(t, rpc.CodeInvalid, rpc.GetCode(request.Decode(request.Append(nil))), name)
	}
}

func TestScanReplyRoundTrips(t *testing.T) {
	expected := ScanTrailer{ResumeKey: bytes.Repeat([]byte("k"), row.MaxKeyBytes+1), RowCount: 300, RouteVersion: 8, CatalogVersion: 9, RouteCause: 2}
	page, trailer, err := DecodeScanReply(AppendScanTrailer([]byte("page"), expected))
	require.NoError(t, err)
	require.Equal(t, "page", string(page))
	require.Equal(t, expected, trailer)
}

func TestEmptyScanReplyIsNotEndMarker(t *testing.T) {
	_, _, err := DecodeScanReply(nil)
	require.ErrorIs(t, err, row.ErrMalformed)
}

func TestExplanationRoundTrips(t *testing.T) {
	reply, err := AppendExplanation(nil, &pb.Explanation{Route: &pb.Route{RegionId: 4}})
	require.NoError(t, err)
	explanation, page, err := DecodeExplanation(append(reply, "page"...))
	require.NoError(t, err)
	require.EqualValues(t, 4, explanation.Route.RegionId)
	require.Equal(t, "page", string(page))
}

func TestOutcomesCarryRepliesAndErrors(t *testing.T) {
	reply, mark := BeginOutcome(nil)
	reply = EndOutcome(append(reply, "first"...), mark, nil)
	reply, mark = BeginOutcome(reply)
	reply = EndOutcome(append(reply, "discarded"...), mark, NewRequestIDError(42))

	outcomes, err := DecodeBatch(nil, reply)
	require.NoError(t, err)
	require.Len(t, outcomes, 2)
	first, err := DecodeOutcome(outcomes[0])
	require.NoError(t, err)
	require.Equal(t, "first", string(first))
	_, err = DecodeOutcome(outcomes[1])
	acceptedMicroseconds, found := ParseRequestIDError(err)
	require.True(t, found)
	require.EqualValues(t, 42, acceptedMicroseconds)
}

func TestBatchSizeIsLimited(t *testing.T) {
	_, err := DecodeBatch(nil, make([]byte, lengthBytes*MaxBatchSize))
	require.NoError(t, err)
	_, err = DecodeBatch(nil, make([]byte, lengthBytes*(MaxBatchSize+1)))
	require.ErrorContains(t, err, "more than 1000 entries")
}

func FuzzDecode(f *testing.F) {
	for _, testCase := range listRequestCases() {
		f.Add(testCase.request.Append(nil))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		for _, testCase := range listRequestCases() {
			if decoded := testCase.newRequest(); decoded.Decode(payload) == nil {
				require.NoError(t, testCase.newRequest().Decode(decoded.Append(nil)))
			}
		}
		for method := rpc.MethodGet; method <= rpc.MethodReadChanges; method++ {
			_, _ = DecodeTarget(method, payload)
		}
		_, _, _ = DecodeScanReply(payload)
		_, _, _ = DecodeExplanation(payload)
		_, _ = DecodeBatch(nil, payload)
		_, _ = DecodeOutcome(payload)
		if distance, _, err := DecodePredecessorDistance(payload, 3); err == nil {
			require.Contains(t, []int{0, 1, 2, 3}, distance)
		}
	})
}

func TestScanRequestAcceptsSeriesOnlyWithItsField(t *testing.T) {
	var decoded ScanRequest
	for _, acceptsSeries := range []bool{true, false} {
		request := ScanRequest{MaxRows: 1, MaxBytes: 1, AcceptsSeries: acceptsSeries}
		require.NoError(t, decoded.Decode(request.Append(nil)))
		require.Equal(t, acceptsSeries, decoded.AcceptsSeries)
	}
}
