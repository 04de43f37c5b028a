package replicate

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// The change feed reports neither an erasure deadline nor a typed schema, so they are polled.
const definitionInterval, definitionTimeout = time.Minute, 5 * time.Second

// followDefinition gives the copy the erasure deadline and the schema of the source, now and until stopFollowing.
// A failure stops no round: the destination may lack a coordinator leader, or be at cluster version 3.
func (w *copyWriter) followDefinition(ctx context.Context) (stopFollowing func()) {
	writerToken := w.sourceClock.writerToken
	update := func(ctx context.Context) {
		if err := w.copyDefinition(ctx, writerToken); err != nil && !errors.Is(ctx.Err(), context.Canceled) {
			w.logger.Warn("the copy may lack the erasure deadline or the schema of the source", "error", err)
		}
	}
	update(ctx)
	return clock.StartRepeating(ctx, definitionInterval, update)
}

// describeSource refuses another table that has the source's name.
func (w *copyWriter) describeSource(ctx context.Context) (client.TableInfo, error) {
	info, err := w.source.Describe(ctx)
	if err == nil {
		err = w.checkSourceIdentity(ctx, info.ID)
	}
	return info, err
}

func (w *copyWriter) checkSourceIdentity(ctx context.Context, tableID uint64) error {
	clusterID, err := extension.GetClusterID(w.source, ctx)
	if err == nil && (clusterID != w.sourceClusterID || tableID != w.sourceTableID) {
		return fmt.Errorf("table %q has id %d in cluster %x, but the copy is of id %d in cluster %x: %w",
			w.tableName, tableID, clusterID, w.sourceTableID, w.sourceClusterID, client.ErrDiscontinuity)
	}
	return err
}

func (w *copyWriter) copyDefinition(ctx context.Context, writerToken uint64) error {
	ctx, cancel := context.WithTimeout(ctx, definitionTimeout)
	defer cancel()
	source, sourceErr := w.describeSource(ctx)
	copied, err := w.table.Describe(ctx)
	sourceSchema := source.Attributes[schema.Attribute]
	if err := cmp.Or(sourceErr, err); err != nil || source.ErasureDeadline == copied.ErasureDeadline && bytes.Equal(sourceSchema, copied.Attributes[schema.Attribute]) {
		return err
	}
	if w.history.HasUncheckedEpoch() {
		return errors.New("the source has restarted, and no round has checked its history yet")
	}
	alter := &pb.AlterTable{WriterToken: writerToken, ErasureDeadlineMicroseconds: new(source.ErasureDeadline.Microseconds()), SetAttributes: map[string][]byte{schema.Attribute: sourceSchema}}
	_, err = extension.CallAdmin(w.store.cluster, ctx, &pb.AdminRequest{Table: w.tableName, Operation: &pb.AdminRequest_AlterTable{AlterTable: alter}})
	return err
}
