package coordinator_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

// storeEmptyParts fills the first page of a mirror's listing, so that it has no later part.
func (f *fixture) storeEmptyParts() {
	firstID, err := metastore.NewStore(f.Metastore).AllocateRegionIDs(f.t.Context(), metastore.MaxTxnOperationCount)
	require.NoError(f.t, err)
	txn := &metastore.Txn{}
	for id := firstID; id < firstID+metastore.MaxTxnOperationCount; id++ {
		txn.Puts = append(txn.Puts, metastore.NewPut(metastore.FormatKey("snapshot-part/", id), &pb.SnapshotPart{Manifest: &pb.Manifest{RegionId: id}}))
	}
	_, err = f.Metastore.Txn(f.t.Context(), txn)
	require.NoError(f.t, err)
}

// See journal/bug-H2016-coordinators-restart-slowly-with-snapshots.md.
func TestCoordinatorsWithoutAllPartsRecoverServersAndFreeNothing(t *testing.T) {
	var isListingHeld atomic.Bool
	options := memcluster.Options{ServerCount: 4, FailListPage: func(request *metastore.PageRequest) error {
		if isListingHeld.Load() && strings.HasPrefix(request.AfterKey, "snapshot-part/0") {
			return errors.New("the page is late")
		}
		return nil
	}}
	runCluster(t, options, 4, func(t *testing.T, f *fixture) {
		f.storeEmptyParts()
		expected := f.createPinningSnapshot()
		owner := f.listRegions()[0].Server
		isListingHeld.Store(true)
		for _, name := range allCoordinators {
			f.KillCoordinator(name)
			f.StartCoordinator(name)
		}
		f.requireFailoverWithin(owner, 30*time.Second)
		time.Sleep(2 * time.Minute) // Each server collects its garbage several times.
		isListingHeld.Store(false)
		require.Equal(t, expected, f.scanSnapshot(snapshotName))
	})
}
