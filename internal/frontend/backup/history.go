package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/objectstore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// A copy of a cluster's disks has the same cluster and table ids. So manifests and segments record
// a position in the history of the metastore, and only a cluster that has passed through it continues them.

// historyPosition is a pb.HistoryPosition in a segment.
type historyPosition struct {
	EpochID  uint64 `json:"epoch_id,string"`
	Revision int64  `json:"revision,string"`
}

// checkHistory returns the cluster's current position, or nil if its leader has a release up to 0.6.0.
// It fails unless the cluster has passed through earlier, which may be nil, and is that of the object objectName.
func checkHistory(ctx context.Context, cluster *client.Client, earlier *pb.HistoryPosition, objectName string) (*pb.HistoryPosition, error) {
	request := &pb.HistoryPosition{EpochId: earlier.GetEpochId(), Revision: earlier.GetRevision()}
	response, err := extension.CallAdmin(cluster, ctx, &pb.AdminRequest{Operation: &pb.AdminRequest_CheckHistory{CheckHistory: request}})
	switch {
	case errors.Is(err, client.ErrInvalid):
		return nil, nil
	case err == nil && !response.GetHistoryCheck().GetIsInHistory():
		return nil, fmt.Errorf("%s is from a state that this cluster has never had: one of the two runs on a copy of the other's disks, or on older disks; back up to another location", objectName)
	default:
		return response.GetHistoryCheck().GetCurrent(), err
	}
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
				_, err = checkHistory(ctx, cluster, manifest.HistoryPosition, stored.Name)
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
				_, err = checkHistory(ctx, cluster, &pb.HistoryPosition{EpochId: header.HistoryPosition.EpochID, Revision: header.HistoryPosition.Revision}, stored.Name)
			}
		}
		hasCheckedChild[stored.parentID] = true
	}
	return err
}
