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
// may refuse the stream, as HAProxy does, and the caller's gRPC library then repeats the call by itself.
func (s *Server) preventRepetition(ctx context.Context) error {
	if s.isDirect(ctx) {
		return nil
	}
	return confirmHeaders(ctx)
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
