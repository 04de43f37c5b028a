package coordinator

import (
	"context"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func (a *admin) checkHistory(ctx context.Context, earlier *pb.HistoryPosition) (*pb.HistoryCheck, error) {
	current, isInHistory, err := a.store.CheckPosition(ctx, metastore.Position{EpochID: earlier.GetEpochId(), Revision: earlier.GetRevision()})
	return &pb.HistoryCheck{Current: &pb.HistoryPosition{EpochId: current.EpochID, Revision: current.Revision}, IsInHistory: isInHistory}, err
}
