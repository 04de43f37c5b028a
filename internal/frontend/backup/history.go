package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/consumer"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/objectstore"
)

// describeOtherHistory names the object whose position has caused a consumer.ErrOtherHistory.
func describeOtherHistory(err error, objectName string) error {
	if errors.Is(err, consumer.ErrOtherHistory) {
		return fmt.Errorf("%s %w; back up to another location", objectName, err)
	}
	return err
}

// checkSourceHistory refuses to continue a source unless the cluster has passed through its newest
// backup, and the claims and ends of branches that follow it. It skips damaged and archived objects.
func checkSourceHistory(ctx context.Context, cluster *client.Client, store objectstore.Store, source string) error {
	isUnreadable := func(err error) bool {
		return rpc.GetCode(err) == rpc.CodeCorrupt || rpc.GetCode(err) == rpc.CodeNotFound
	}
	var newestID string
	var newestTime int64
	for _, directory := range []string{completeDirectory, runningDirectory} {
		manifests, err := listManifests(ctx, store, directory)
		if err != nil {
			return err
		}
		for _, stored := range slices.Backward(manifests) {
			if stored.source != source || stored.id <= newestID || stored.IsArchived {
				continue
			}
			manifest, err := readManifest(ctx, store, stored.Object)
			if isUnreadable(err) {
				continue
			} else if err == nil {
				position := consumer.HistoryPosition{EpochID: manifest.HistoryPosition.GetEpochId(), Revision: manifest.HistoryPosition.GetRevision()}
				err = describeOtherHistory(position.Advance(ctx, cluster), stored.Name)
			}
			if err != nil {
				return err
			} else if directory == completeDirectory {
				newestID, newestTime = stored.id, manifest.UnixMicroseconds
			}
		}
	}
	tree, err := listSegments(ctx, store)
	sourceHash, hasCheckedChild := hashSourceName(source), map[uint64]bool{}
	for _, stored := range slices.Backward(tree) {
		if err != nil || stored.sourceHash != sourceHash || stored.watermark < newestTime || stored.IsArchived {
			continue
		}
		if !hasCheckedChild[stored.id] {
			header, _, readErr := readSegment(ctx, store, stored)
			if isUnreadable(readErr) {
				continue
			} else if err = readErr; err == nil {
				err = describeOtherHistory(header.HistoryPosition.Advance(ctx, cluster), stored.Name)
			}
		}
		hasCheckedChild[stored.parentID] = true
	}
	return err
}
