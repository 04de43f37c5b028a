package consumer

import (
	"context"
	"errors"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// historyTimeout bounds how long a cluster without a leader delays a consumer's output.
const historyTimeout = time.Second

// ErrOtherHistory reports a cluster that has never passed through a HistoryPosition.
var ErrOtherHistory = errors.New("is from a state that this cluster has never had: one of the two runs on a copy of the other's disks, or on older disks")

// HistoryPosition is a pb.HistoryPosition in a consumer's output. A copy of a cluster's disks has the
// same cluster and table ids, but passes through no position that the original reaches later.
type HistoryPosition struct {
	EpochID  uint64 `json:"epoch_id,string"`
	Revision int64  `json:"revision,string"`
}

// Advance sets p to a new position, which follows every change that was read before the call, or fails with
// ErrOtherHistory. It keeps p if the cluster's leader has a release up to 0.6.0.
func (p *HistoryPosition) Advance(ctx context.Context, cluster *client.Client) error {
	request := &pb.HistoryPosition{EpochId: p.EpochID, Revision: p.Revision}
	response, err := extension.CallAdmin(cluster, ctx, &pb.AdminRequest{Operation: &pb.AdminRequest_CheckHistory{CheckHistory: request}})
	switch check := response.GetHistoryCheck(); {
	case errors.Is(err, client.ErrInvalid):
		return nil
	case err != nil:
		return err
	case !check.GetIsInHistory():
		return ErrOtherHistory
	default:
		*p = HistoryPosition{check.Current.GetEpochId(), check.Current.GetRevision()}
		return nil
	}
}

// AdvanceIfAvailable is Advance with no error but ErrOtherHistory, because changes are copied without a leader too.
func (p *HistoryPosition) AdvanceIfAvailable(ctx context.Context, cluster *client.Client) error {
	ctx, cancel := context.WithTimeout(ctx, historyTimeout)
	defer cancel()
	if err := p.Advance(ctx, cluster); errors.Is(err, ErrOtherHistory) {
		return err
	}
	return nil
}
