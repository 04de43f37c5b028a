package access

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func TestClientCertificateMayReadClusterTime(t *testing.T) {
	reader := transport.Identity{Role: transport.RoleClient, Name: "reader"}
	request := &pb.AdminRequest{Operation: &pb.AdminRequest_GetClusterTime{GetClusterTime: &pb.Empty{}}}
	require.NoError(t, AuthorizeAdmin(reader, request, nil))
	require.Error(t, AuthorizeAdmin(transport.Identity{Role: transport.RoleNone}, request, nil))
	request.Table = "readings"
	require.NoError(t, AuthorizeAdmin(reader, request, &pb.Table{Grants: map[string]pb.Right{"reader": pb.Right_RIGHT_READ}}))
	require.Error(t, AuthorizeAdmin(reader, request, &pb.Table{}))
	require.Error(t, AuthorizeAdmin(reader, request, nil))
}
