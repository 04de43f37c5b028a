package rpc

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func TestBorrowedFieldRefersToPayload(t *testing.T) {
	expected := &pb.WriteChunkRequest{ServerId: 1, Data: bytes.Repeat([]byte("chunk"), 100), Checksum: 2}
	payload, err := proto.Marshal(expected)
	require.NoError(t, err)
	for length := range payload {
		_, err := decodeMessage[*pb.WriteChunkRequest](payload[:length], "data")
		require.Equal(t, proto.Unmarshal(payload[:length], &pb.WriteChunkRequest{}) == nil, err == nil, "length=%d", length)
	}
	request, err := decodeMessage[*pb.WriteChunkRequest](payload, "data")
	require.NoError(t, err)
	require.True(t, proto.Equal(expected, request))
	clear(payload)
	require.Equal(t, make([]byte, len(expected.Data)), request.Data)
}

func encodeStandbyUpdates(t testing.TB) []byte {
	large := bytes.Repeat([]byte("records"), 50)
	payload, err := proto.Marshal(&pb.UpdateStandbysRequest{Updates: []*pb.StandbyUpdate{
		{RegionId: 1, Records: large, HotKeys: [][]byte{large}}, {RegionId: 2, Records: []byte("small")}, {RegionId: 3, Records: large, LogPosition: 4},
	}})
	require.NoError(t, err)
	return payload
}

func TestElementsBorrowOnlyTheirBorrowedField(t *testing.T) {
	payload := encodeStandbyUpdates(t)
	request, err := decodeMessage[*pb.UpdateStandbysRequest](payload, "records")
	require.NoError(t, err)
	clear(payload)
	require.Zero(t, request.Updates[0].Records[0])
	require.Zero(t, request.Updates[2].Records[0])
	require.NotZero(t, request.Updates[0].HotKeys[0][0])
}

func FuzzBorrowingDecodesAsUnmarshalDoes(f *testing.F) {
	f.Add(encodeStandbyUpdates(f))
	f.Fuzz(func(t *testing.T, payload []byte) {
		expected := &pb.UpdateStandbysRequest{}
		request, err := decodeMessage[*pb.UpdateStandbysRequest](payload, "records")
		require.Equal(t, proto.Unmarshal(payload, expected) == nil, err == nil)
		require.True(t, err != nil || proto.Equal(expected, request))
	})
}
