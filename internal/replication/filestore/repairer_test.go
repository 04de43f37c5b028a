package filestore

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/background"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
)

func TestDeadReplicaIsReplacedAfterTheGracePeriod(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		region := c.addRegion(1, 2, 3)
		region.flushFile(100, nil)
		time.Sleep(time.Second)
		c.killNode(2)
		require.Equal(t, 1, region.countUnderReplicatedFiles())
		substituted := region.flushFile(200, nil)
		time.Sleep(repairGracePeriod - time.Second)
		require.Zero(t, c.nodes[1].store.GetCounters().CopiedBytes)
		time.Sleep(2 * busyInventoryInterval)
		require.ElementsMatch(t, substituted.ReplicaServerIds, region.requireConverged())
		require.EqualValues(t, 100, c.nodes[1].store.GetCounters().CopiedBytes)
	})
}

func TestReplicaThatStopsDuringAnInventoryHasAGracePeriod(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		const replyDelay = 10 * time.Millisecond
		region := c.addRegion(1, 2, 3)
		region.flushFile(100, nil)
		time.Sleep(time.Second)
		c.fabric.SetLinkDelay(formatHost(3), formatHost(1), replyDelay, replyDelay)
		c.updateServer(5, func(record *pb.Server) { record.Live = false }) // That starts an inventory.
		time.Sleep(replyDelay / 2)
		c.killNode(2)
		time.Sleep(repairGracePeriod - time.Second)
		require.Equal(t, []uint64{1, 2, 3}, region.GetManifest().ReplicaServerIds)
		require.Zero(t, c.nodes[1].store.GetCounters().CopiedBytes)
	})
}

func TestReturningReplicaIsRefilled(t *testing.T) {
	for name, expectedCopiedBytes := range map[string]int{"intact": 0, "old": 200, "empty": 300} {
		t.Run(name+" disk", func(t *testing.T) {
			runCluster(t, 4, func(t *testing.T, c *testCluster) {
				region := c.addRegion(1, 2, 3)
				region.flushFile(100, nil)
				disks := map[string]*memfs.FS{"old": c.nodes[2].disk.Clone(), "empty": memfs.New()}
				region.flushFile(200, nil)
				disks["intact"] = c.killNode(2)
				c.fabric.Isolate(formatHost(2))
				c.startNode(2, disks[name])
				require.Equal(t, 2, region.countUnderReplicatedFiles(), "a new process is not trusted before its inventory")
				c.fabric.Heal()
				time.Sleep(time.Second)
				require.ElementsMatch(t, []uint64{1, 2, 3}, region.requireConverged())
				require.EqualValues(t, expectedCopiedBytes, c.nodes[1].store.GetCounters().CopiedBytes)
			})
		})
	}
}

func TestNewOwnerFetchesItsCopiesAtOnce(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		region := c.addRegion(1, 2, 3)
		file := region.flushFile(100, nil)
		c.runLocked(func() { region.ownerID = 4 })
		c.killNode(1)
		reader := c.nodes[4].store.OpenFile(file)
		defer reader.Close()
		require.NoError(t, c.readRange(reader, file, 0, 100))
		time.Sleep(time.Second)
		require.True(t, c.hasDurableCopy(4, file))
		require.Zero(t, region.countUnderReplicatedFiles())
		time.Sleep(2 * repairGracePeriod)
		require.ElementsMatch(t, []uint64{2, 3, 4}, region.requireConverged())
	})
}

func TestListKeepsADeadServerWhileNoOtherMachineExists(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		region := c.addRegion(1, 2, 3)
		region.flushFile(100, nil)
		disk := c.killNode(3)
		time.Sleep(3 * repairGracePeriod)
		require.Equal(t, 1, region.countUnderReplicatedFiles())
		c.startNode(3, disk)
		time.Sleep(collectionDuration)
		region.requireConverged()
		require.Zero(t, c.nodes[1].store.GetCounters().CopiedBytes)
	})
}

func TestFewestCopiesAreRepairedFirstAndThrottled(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		twoCopies, oneCopy := c.addRegion(1, 2, 3), c.addRegion(1, 2, 4)
		laterFile, urgentFile := twoCopies.flushFile(3*chunkBytes, nil), oneCopy.flushFile(3*chunkBytes, nil)
		c.configure = func(config *Config) { config.Background = background.NewBudget(chunkBytes) }
		for _, serverID := range []uint64{2, 4} {
			c.killNode(serverID)
			c.startNode(serverID, memfs.New())
		}
		time.Sleep(1900 * time.Millisecond)
		require.False(t, c.hasDurableCopy(2, urgentFile))
		time.Sleep(time.Second)
		require.True(t, c.hasDurableCopy(2, urgentFile))
		require.False(t, c.hasDurableCopy(2, laterFile))
		time.Sleep(10 * time.Second)
		twoCopies.requireConverged()
		oneCopy.requireConverged()
	})
}

func TestRemovingServerLosesItsReplicasAtOnce(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		region, emptyRegion := c.addRegion(1, 2, 3), c.addRegion(1, 2, 3)
		region.flushFile(100, nil)
		c.updateServer(2, func(server *pb.Server) { server.State = pb.Server_STATE_REMOVING })
		time.Sleep(time.Second)
		require.ElementsMatch(t, []uint64{1, 3, 4}, region.requireConverged())
		require.ElementsMatch(t, []uint64{1, 3, 4}, emptyRegion.requireConverged())
	})
}

func TestReplicaWithAFullDiskIsReplaced(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		region := c.addRegion(1, 2, 3)
		region.flushFile(100, nil)
		c.nodes[2].disk.SetCapacity(100)
		region.flushFile(100, nil)
		time.Sleep(2 * repairGracePeriod)
		require.ElementsMatch(t, []uint64{1, 3, 4}, region.requireConverged())
	})
}

func TestRelocateIsNotUndoneAndUpdatesOpenReaders(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *testCluster) {
		region, owner := c.addRegion(1, 2, 3), c.nodes[1]
		file := region.flushFile(100, nil)
		reader := owner.store.OpenFile(file)
		defer reader.Close()
		require.Equal(t, rpc.CodeUnavailable, rpc.GetCode(owner.repairer.Relocate(t.Context(), region, []uint64{4, 5, 9})))
		require.NoError(t, owner.repairer.Relocate(t.Context(), region, []uint64{4, 5, 6}))
		region.flushFile(100, nil)
		time.Sleep(repairDelayAfterRelocation - time.Second)
		require.ElementsMatch(t, []uint64{4, 5, 6}, region.requireConverged())
		require.Empty(t, c.listNames(2))
		require.Empty(t, c.listNames(3))
		c.corruptCopy(1, file, 0)
		require.NoError(t, c.readRange(reader, file, 0, 100))

		time.Sleep(time.Minute)
		require.Contains(t, region.requireConverged(), uint64(1), "a move that never happened is repaired")
	})
}

// Power losses destroy no synced copy, so every listed copy must exist at all times.
func TestListedCopiesExistUnderRandomFaults(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runCluster(t, 6, func(t *testing.T, c *testCluster) {
				random := rand.New(rand.NewPCG(seed, 0))
				regions := []*testRegion{c.addRegion(1, 2, 3), c.addRegion(2, 4, 5), c.addRegion(1, 5, 6)}
				for range 60 {
					c.applyRandomStep(random, regions)
					time.Sleep(time.Duration(random.ExpFloat64() * float64(5*time.Second)))
					for _, region := range regions {
						for _, reference := range region.GetManifest().Files {
							c.requireDurable(reference.File)
						}
					}
				}
				c.fabric.Heal()
				for serverID := range c.nodes {
					c.startNode(serverID, c.killNode(serverID))
				}
				time.Sleep(5 * time.Minute)
				for _, region := range regions {
					require.Contains(t, region.requireConverged(), region.ownerID)
					region.removeFiles()
				}
				time.Sleep(collectionDuration)
				for serverID := range c.nodes {
					require.Empty(t, c.listNames(serverID))
				}
			})
		})
	}
}

func (c *testCluster) applyRandomStep(random *rand.Rand, regions []*testRegion) {
	region, serverID := regions[random.IntN(len(regions))], 3+random.Uint64N(4)
	switch random.IntN(10) {
	case 0, 1, 2:
		if file, writer, err := region.writeFile(100, nil); err == nil {
			time.Sleep(time.Duration(random.IntN(20)) * time.Second)
			region.addFile(file)
			writer.Release()
		}
	case 3:
		region.removeFiles()
	case 4: // as in a merge or a split
		region.changeManifest(func(manifest *pb.Manifest) {
			if files := regions[0].manifest.Files; len(files) > 0 {
				manifest.Files = append(manifest.Files, files[0])
			}
		})
	case 5:
		order := random.Perm(6)
		_ = region.getOwner().repairer.Relocate(c.t.Context(), region, []uint64{uint64(order[0] + 1), uint64(order[1] + 1), uint64(order[2] + 1)})
	case 6:
		c.killNode(serverID)
	case 7:
		c.fabric.Block(formatHost(region.ownerID), formatHost(serverID))
	default:
		c.fabric.Heal()
		c.startNode(serverID, c.killNode(serverID))
	}
}
