package etcd

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// allocateIDs returns a new incarnation id and a new region id.
func (c *testCluster) allocateIDs(slot int) (id, regionID uint64) {
	store := metastore.NewStore(c.nodes[slot])
	id, err := store.AllocateID(c.getContext())
	require.NoError(c, err)
	regionID, err = store.AllocateRegionIDs(c.getContext(), 10)
	require.NoError(c, err)
	return id, regionID
}

// acceptLossOfTwoDisks starts the stopped cluster from the disk of slot 2 alone.
func (c *testCluster) acceptLossOfTwoDisks() {
	c.emptyDisk(0)
	c.emptyDisk(1)
	c.startNodes(0, 1, 2)
	c.waitUntilAwaiting(2, "coordinator-0:1 has no metastore log")
	require.NoError(c, c.declareGone(2, c.waitForProposal(2).Declaration))
	c.waitUntilReady(0, 1, 2)
}

func TestIDsDoNotRepeatAfterAnAcceptedLoss(t *testing.T) {
	c := startCluster(t, 3)
	c.storeCheckpoints(2)
	checkpoint, err := readCheckpoint(c.findMemberDirectory(2))
	require.NoError(t, err)
	revision := c.commitTxn(2, &metastore.Txn{Puts: []*metastore.Entry{{Key: markedKey}}})
	c.commitTxn(2, &metastore.Txn{
		Conditions: []*metastore.Condition{metastore.RequireRevision(markedKey, revision)},
		Puts:       []*metastore.Entry{{Key: markedKey, Value: []byte(markedValue)}},
	})
	c.stopNodes(2)
	require.NoError(t, c.nodes[2].disk.writeCheckpoint(c.findMemberDirectory(2), checkpoint))
	oldDirectory := c.copyDisk(2)
	for range 2 { // The second loss includes the first forced start.
		for range 20 {
			c.allocateIDs(0)
		}
		lostID, lostRegionID := c.allocateIDs(0)
		c.stopNodes(0, 1, 2)
		c.nodes[2].directory = oldDirectory
		oldDirectory = c.copyDisk(2)
		c.acceptLossOfTwoDisks()
		id, regionID := c.allocateIDs(1)
		require.Greater(t, id, lostID)
		require.Greater(t, regionID, lostRegionID)
		c.requireMarkedValue(0, 1, 2)
	}
}

func TestOnlyAnAcceptedLossEndsCursorsAndReplications(t *testing.T) {
	for name, isLossy := range map[string]bool{"absent": false, "lost": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3)
			server, err := metastore.NewStore(c.nodes[2]).RegisterServer(c.getContext(), &pb.Server{Name: "a"})
			require.NoError(t, err)
			tableKey, manifestKey := metastore.FormatKey("table/", 1), metastore.FormatKey("manifest/", 1)
			c.commitTxn(2, &metastore.Txn{Puts: []*metastore.Entry{
				metastore.NewPut(tableKey, &pb.Table{Follower: &pb.Follower{}}),
				metastore.NewPut(manifestKey, &pb.Manifest{Schema: &pb.Schema{ChangeRetentionMicroseconds: 1}}),
			}})
			c.stopNodes(0, 1, 2)
			if isLossy {
				c.acceptLossOfTwoDisks()
			} else {
				c.startNodes(1, 2)
				require.NoError(t, c.declareGone(2, c.waitForProposal(2).Declaration))
			}
			table, manifest := &pb.Table{}, &pb.Manifest{}
			_, err = metastore.ReadRecord(c.getContext(), c.nodes[2], tableKey, table)
			require.NoError(t, err)
			_, err = metastore.ReadRecord(c.getContext(), c.nodes[2], manifestKey, manifest)
			require.NoError(t, err)
			server, err = metastore.NewStore(c.nodes[2]).GetServer(c.getContext(), server.Id)
			require.NoError(t, err)
			require.Equal(t, []bool{isLossy, isLossy, !isLossy}, []bool{table.Follower.MayHaveLostData, manifest.ChangeLog.GetHasLostFile(), server.Live})
		})
	}
}

func TestLogOfADeclaredSlotSeedsNoLaterGroup(t *testing.T) {
	for name, hasForcedStart := range map[string]bool{"after restarts": false, "after a forced start and restarts": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3)
			c.stopNodes(0, 1, 2)
			oldDirectory := c.copyDisk(2)
			if hasForcedStart {
				c.acceptLossOfTwoDisks()
				c.stopNodes(0, 1, 2)
			}
			for range 3 {
				c.startNodes(0, 1, 2)
				c.waitUntilReady(0, 1, 2)
				c.stopNodes(0, 1, 2)
			}
			abandonedDirectory := c.copyDisk(0)
			c.nodes[2].directory = oldDirectory
			c.acceptLossOfTwoDisks()
			c.writeKeys(2, 5)
			c.requireAllKeys(0, 1, 2)
			c.stopNodes(0, 1, 2)
			c.nodes[0].directory = abandonedDirectory
			c.startNodes(0, 1, 2)
			c.requireAllKeys(0, 1, 2)
		})
	}
}

// A start without a declaration has no forced term, and a silent slot may have seen further elections.
func TestSeedTermExceedsTheElectionsOfASilentSlot(t *testing.T) {
	const highestTerm, electionCount = 5 * seedTermIncrement, 1_000_000
	for _, highest := range []*pb.GateReport{{CurrentTerm: highestTerm}, {LastTerm: highestTerm}} {
		answers := pollResult{{report: &pb.GateReport{CurrentTerm: 7, LastTerm: 7}}, {report: highest}, {}}
		require.Greater(t, answers.computeSeedTerm(), uint64(highestTerm+electionCount))
	}
}

func TestForcedTermIncreasesWithAnyClock(t *testing.T) {
	for _, year := range []int{1, 1970, 2030, 2500, 9999} {
		term := computeForcedTerm(seedTermIncrement, time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC))
		require.Greater(t, term, uint64(minTermGap), "year %d", year)
		require.LessOrEqual(t, term, uint64(1<<63), "year %d", year)
	}
}
