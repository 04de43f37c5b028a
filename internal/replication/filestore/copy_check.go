package filestore

import (
	"context"

	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// NewCopyKey returns the element of a pb.CheckCopiesRequest for file.
func NewCopyKey(file *pb.StoredFile) *pb.FileKey {
	return &pb.FileKey{Incarnation: file.Incarnation, Number: file.Number, SizeBytes: file.SizeBytes}
}

// CheckCopies asks the server behind client which of the files of request it lacks, or has
// only a damaged copy of.
func CheckCopies(ctx context.Context, client *rpc.Client, request *pb.CheckCopiesRequest) (*pb.CheckCopiesResponse, error) {
	return checkCopies.remote.Call(ctx, client, request)
}

// ListCommitIntents asks the server behind client which files its incarnation may still commit.
func ListCommitIntents(ctx context.Context, client *rpc.Client, request *pb.ListCommitIntentsRequest) (*pb.ListCommitIntentsResponse, error) {
	return listCommitIntents.remote.Call(ctx, client, request)
}
