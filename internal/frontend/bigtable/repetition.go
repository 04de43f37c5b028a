package bigtable

import (
	"context"
	"path"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable/pingconn"
)

const headerConfirmationTimeout = 10 * time.Second

// isSentOnce reports whether a method makes a change that Google's clients do not resend.
func isSentOnce(fullMethodName string) bool {
	switch path.Base(fullMethodName) {
	case "CheckAndMutateRow", "ReadModifyWriteRow", "DropRowRange",
		"CreateTable", "UpdateTable", "DeleteTable", "UndeleteTable", "ModifyColumnFamilies", "CreateBackup", "UpdateBackup", "DeleteBackup", "RestoreTable":
		return true
	default:
		return false
	}
}

// preventRepetition succeeds once a possible proxy has the reply's headers. A proxy that loses its gateway before that
// may refuse the stream, as HAProxy does, and the caller's gRPC library then repeats the call by itself. Only the
// nearest proxy confirms the headers, and no call shows how many it has passed.
func (s *Server) preventRepetition(ctx context.Context) error {
	switch {
	case s.isDirect(ctx):
		return nil
	case s.hasSingleProxy || hasOwnConnection(ctx):
		return confirmHeaders(ctx)
	default:
		return status.Error(codes.FailedPrecondition, "call refused, because it may have passed an HTTP/2 proxy, and behind two of those gRPC can repeat it. "+
			"If no caller passes more than one, sidecars included, start the gateway with --single-proxy")
	}
}

// confirmHeaders sends the reply's headers, and succeeds once the peer has read them.
func confirmHeaders(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, headerConfirmationTimeout)
	defer cancel()
	if !pingconn.GetConn(ctx).ConfirmHeaders(ctx) {
		return status.Errorf(codes.Unavailable, "the connection has answered no ping within %v or the deadline, so the call did not apply", headerConfirmationTimeout)
	}
	return nil
}
