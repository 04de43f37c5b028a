package etcd

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
)

// verifyPosition returns the present position, and the result of a guard that has seen position.
func (c *testCluster) verifyPosition(position metastore.Position) (metastore.Position, error) {
	guard := metastore.NewHistoryGuard(c.nodes[0], position)
	err := guard.Verify(c.getContext())
	return guard.GetPosition(), err
}

// restartOnDirectories starts the stopped slots on copies of directories, unless that is nil.
func (c *testCluster) restartOnDirectories(directories []string) {
	for slot, directory := range directories {
		c.emptyDisk(slot)
		require.NoError(c, os.CopyFS(c.nodes[slot].directory, os.DirFS(directory)))
	}
	c.startNodes(c.listSlots()...)
	c.waitUntilReady(c.listSlots()...)
}

func (c *testCluster) stopAndCopyDisks() (directories []string) {
	c.stopNodes(c.listSlots()...)
	for _, slot := range c.listSlots() {
		directories = append(directories, c.copyDisk(slot))
	}
	return directories
}

func TestGuardNoticesOlderDisksOfAllSlots(t *testing.T) {
	for _, slotCount := range []int{1, 3} {
		t.Run(fmt.Sprint("slotCount=", slotCount), func(t *testing.T) {
			c := startCluster(t, slotCount)
			c.writeKeys(0, 1)
			copied, err := c.verifyPosition(metastore.Position{})
			require.NoError(t, err)
			var olderDisks []string
			for _, slot := range c.listSlots() {
				olderDisks = append(olderDisks, c.copyRunningDisk(slot))
			}
			c.writeKeys(0, 20)
			sameEpoch, err := c.verifyPosition(copied)
			require.NoError(t, err)
			c.stopNodes(c.listSlots()...)
			c.restartOnDirectories(nil)
			laterEpoch, err := c.verifyPosition(sameEpoch)
			require.NoError(t, err)
			require.NotEqual(t, sameEpoch.EpochID, laterEpoch.EpochID)

			currentDisks := c.stopAndCopyDisks()
			c.restartOnDirectories(olderDisks)
			c.writeKeys(0, 50) // The revisions pass the lost ones.
			diverged, err := c.verifyPosition(copied)
			require.NoError(t, err)
			require.Greater(t, diverged.Revision, laterEpoch.Revision)
			for _, lost := range []metastore.Position{sameEpoch, laterEpoch} {
				_, err = c.verifyPosition(lost)
				require.ErrorIs(t, err, metastore.ErrRolledBack)
			}

			c.stopNodes(c.listSlots()...)
			c.restartOnDirectories(currentDisks)
			for _, kept := range []metastore.Position{copied, sameEpoch, laterEpoch} {
				_, err = c.verifyPosition(kept)
				require.NoError(t, err)
			}
		})
	}
}

func TestGuardAcceptsTheLossOfAForcedStart(t *testing.T) {
	c := startCluster(t, 3)
	current, err := c.verifyPosition(metastore.Position{})
	require.NoError(t, err)
	lost := metastore.Position{EpochID: current.EpochID + 1, Revision: current.Revision + 100}
	_, err = c.verifyPosition(lost)
	require.ErrorIs(t, err, metastore.ErrRolledBack)
	c.stopNodes(0, 1, 2)
	c.acceptLossOfTwoDisks()
	_, err = c.verifyPosition(lost)
	require.NoError(t, err)
}

func TestForcedStartOfACopyLacksTheLaterPositionsOfItsEpoch(t *testing.T) {
	c := startCluster(t, 3)
	checkPosition := func(earlier metastore.Position) (metastore.Position, bool) {
		current, isInHistory, err := metastore.NewStore(c.nodes[0]).CheckPosition(c.getContext(), earlier)
		require.NoError(t, err)
		return current, isInHistory
	}
	kept, _ := checkPosition(metastore.Position{})
	c.writeKeys(0, 1)
	c.stopNodes(0, 1, 2)
	c.acceptLossOfTwoDisks()
	_, isInHistory := checkPosition(kept)
	require.True(t, isInHistory)
	_, isInHistory = checkPosition(metastore.Position{EpochID: kept.EpochID, Revision: kept.Revision + 100})
	require.False(t, isInHistory)
}

func TestGuardAcceptsNoLossOfAPlainDeclaration(t *testing.T) {
	c := startCluster(t, 3)
	c.writeKeys(0, 1)
	kept, err := c.verifyPosition(metastore.Position{})
	require.NoError(t, err)
	c.stopNodes(0, 1, 2)
	c.startNodes(0, 1)
	declaration := c.waitForProposal(0).Declaration
	require.False(t, declaration.AcceptDataLoss)
	require.NoError(t, c.declareGone(0, declaration))
	c.waitUntilReady(0, 1)
	_, err = c.verifyPosition(kept)
	require.NoError(t, err)
	_, err = c.verifyPosition(metastore.Position{EpochID: kept.EpochID, Revision: kept.Revision + 100})
	require.ErrorIs(t, err, metastore.ErrRolledBack)
}

func TestForcedRevisionFollowsThoseOfLostForcedStarts(t *testing.T) {
	const commitCount = 10_000
	start := time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)
	for _, interval := range []time.Duration{5 * time.Second, time.Hour, 30 * 24 * time.Hour} {
		kept := computeForcedRevision(commitCount, start) + commitCount
		lost := computeForcedRevision(kept, start.Add(interval)) + commitCount
		lost = computeForcedRevision(lost, start.Add(2*interval)) + commitCount
		require.Greater(t, computeForcedRevision(kept, start.Add(3*interval)), lost, interval)
		require.Equal(t, kept+minRevisionGap, computeForcedRevision(kept, start.Add(-interval)), "the clock is behind")
	}
}
