package bigtable

import (
	"context"
	"path"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/pingconn"
)

const headerConfirmationTimeout = 10 * time.Second

// preventAdminRepetition applies a proxied change of a table or a backup only once the proxy has the reply's headers.
// HAProxy refuses only a stream without them, which gRPC would repeat. These calls may have no region for a claim.
func preventAdminRepetition(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	switch path.Base(info.FullMethod) {
	case "CreateTable", "UpdateTable", "DeleteTable", "UndeleteTable", "ModifyColumnFamilies", "CreateBackup", "UpdateBackup", "DeleteBackup", "RestoreTable":
		if _, isProxied := getCallerHost(ctx); isProxied {
			if err := preventRepetition(ctx); err != nil {
				return nil, err
			}
		}
	}
	return handler(ctx, request)
}

// preventRepetition succeeds once the proxy has the reply's headers. After them, no gRPC library retries the call by itself.
func preventRepetition(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, headerConfirmationTimeout)
	defer cancel()
	if !pingconn.GetConn(ctx).ConfirmHeaders(ctx) {
		return status.Errorf(codes.Unavailable, "the proxy has answered no ping within %v or the deadline, and may have repeated the call", headerConfirmationTimeout)
	}
	return nil
}
