package replicate

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// The change feed does not report an erasure deadline, so it is polled. It is at least a week.
const erasureDeadlineInterval, erasureDeadlineTimeout = time.Minute, 5 * time.Second

// followErasureDeadline gives the copy the erasure deadline of the source, now and until stopFollowing.
// A failure stops no round: the destination may lack a coordinator leader, or be at cluster version 3.
func (w *copyWriter) followErasureDeadline(ctx context.Context) (stopFollowing func()) {
	writerToken := w.sourceClock.writerToken
	update := func(ctx context.Context) {
		if err := w.copyErasureDeadline(ctx, writerToken); err != nil && !errors.Is(ctx.Err(), context.Canceled) {
			w.logger.Warn("the copy may lack the erasure deadline of the source", "error", err)
		}
	}
	update(ctx)
	return clock.StartRepeating(ctx, erasureDeadlineInterval, update)
}

func (w *copyWriter) copyErasureDeadline(ctx context.Context, writerToken uint64) error {
	ctx, cancel := context.WithTimeout(ctx, erasureDeadlineTimeout)
	defer cancel()
	source, sourceErr := w.source.Describe(ctx)
	copied, err := w.table.Describe(ctx)
	if err := cmp.Or(sourceErr, err); err != nil || source.ErasureDeadline == copied.ErasureDeadline {
		return err
	}
	alter := &pb.AlterTable{WriterToken: writerToken, ErasureDeadlineMicroseconds: new(source.ErasureDeadline.Microseconds())}
	_, err = extension.CallAdmin(w.store.cluster, ctx, &pb.AdminRequest{Table: w.tableName, Operation: &pb.AdminRequest_AlterTable{AlterTable: alter}})
	return err
}
