package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func TestBorrowedFieldRefersToPayload(t *testing.T) {
	procedure := Procedure[*pb.WriteChunkRequest, *pb.Empty]{BorrowedField: "data"}
	expected := &pb.WriteChunkRequest{ServerId: 1, Data: []byte("chunk"), Checksum: 2}
	payload, err := proto.Marshal(expected)
	require.NoError(t, err)
	for length := range payload {
		_, err := procedure.decodeRequest(payload[:length])
		require.Equal(t, proto.Unmarshal(payload[:length], &pb.WriteChunkRequest{}) == nil, err == nil, "length=%d", length)
	}
	request, err := procedure.decodeRequest(payload)
	require.NoError(t, err)
	require.True(t, proto.Equal(expected, request))
	clear(payload)
	require.Equal(t, make([]byte, len(expected.Data)), request.Data)
}
