package replicate

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/frontend/consumer"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
)

// checkDirection refuses the wrong clusters for a table before anything is changed, so that the copy's writer goes on.
func checkDirection(ctx context.Context, source, destination *client.Client, sourceInfo client.TableInfo) error {
	const advice = "check --cluster and --to"
	sourceID, sourceErr := extension.GetClusterID(source.Table(clientrpc.SystemTableName), ctx)
	destinationID, destinationErr := extension.GetClusterID(destination.Table(clientrpc.SystemTableName), ctx)
	if err := cmp.Or(sourceErr, destinationErr); err != nil {
		return err
	}
	destinationInfo, err := destination.Table(sourceInfo.Name).Describe(ctx)
	if errors.Is(err, client.ErrTableNotFound) {
		return nil
	} else if err != nil {
		return err
	} else if sourceID == destinationID && sourceInfo.ID == destinationInfo.ID {
		return fmt.Errorf("table %q %w in the destination, which is the source cluster %016x; %s", sourceInfo.Name, client.ErrAlreadyExists, sourceID, advice)
	}
	stored, err := readCopyProgress(ctx, destination, destinationInfo)
	if followed := stored.Applied; followed.ClusterID != 0 && followed.ClusterID != sourceID {
		return fmt.Errorf("the copy of table %q follows cluster %016x, but the source is cluster %016x; %s; only a new copy can follow another cluster", sourceInfo.Name, followed.ClusterID, sourceID, advice)
	} else if err != nil {
		return err
	} else if destinationInfo.IsFollower {
		return describeOtherHistory(stored.SourcePosition.Advance(ctx, source))
	}
	if stored, err = readCopyProgress(ctx, source, sourceInfo); stored.Applied.ClusterID == destinationID && stored.Applied.TableID == destinationInfo.ID {
		return fmt.Errorf("table %q of the source is a copy of that of the destination; %s", sourceInfo.Name, advice)
	}
	return err
}

// describeOtherHistory adds the remedy to a consumer.ErrOtherHistory.
func describeOtherHistory(err error) error {
	if !errors.Is(err, consumer.ErrOtherHistory) {
		return err
	}
	return fmt.Errorf("the copy %w; stop this command on a clone, or make a new copy of a source that was reverted", err)
}

// readCopyProgress returns the zero value if the table is no copy or has lost its progress.
func readCopyProgress(ctx context.Context, cluster *client.Client, info client.TableInfo) (progress, error) {
	if !info.IsFollower {
		return progress{}, nil
	}
	stored, err := newProgressStore(cluster, info.Name, extension.GetFollower(info).Id).loadProgress(ctx)
	if errors.Is(err, client.ErrDiscontinuity) {
		return progress{}, nil
	}
	return stored, err
}
