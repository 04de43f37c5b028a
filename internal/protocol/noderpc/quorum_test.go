package noderpc

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func TestCanceledQuorumQueryReportsNoOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		_, client := startCoordinators(t, func(_ string, server *rpc.Server) {
			GetQuorumStatus.Handle(server, func(ctx context.Context, _ *pb.AdminRequest) (*pb.AdminResponse, error) {
				cancel()
				<-ctx.Done()
				return nil, ctx.Err()
			})
		})
		response, err := client.CallAdmin(ctx, &pb.AdminRequest{Operation: &pb.AdminRequest_GetQuorumStatus{GetQuorumStatus: &pb.Empty{}}})
		require.Nil(t, response)
		require.Equal(t, rpc.CodeUnavailable, rpc.GetCode(err))
	})
}
