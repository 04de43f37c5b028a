package etcd

import (
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func (c *testCluster) initializeCluster() {
	_, _, err := metastore.NewStore(c.nodes[0]).InitializeCluster(c.getContext(), clusterversion.Latest)
	require.NoError(c, err)
	c.storeCheckpoints(c.listSlots()...)
}

// listMemberFiles returns the paths of slot's member directories, their files and its promises.
func (c *testCluster) listMemberFiles(slot int) (paths []string) {
	for _, pattern := range []string{memberPrefix + "*/*", promisePrefix + "*"} {
		matches, err := fs.Glob(os.DirFS(c.nodes[slot].directory), pattern)
		require.NoError(c, err)
		paths = append(paths, matches...)
	}
	return paths
}

func (c *testCluster) waitForExit(slot int) error {
	select {
	case err := <-c.nodes[slot].result:
		return err
	case <-c.getContext().Done():
		return nil
	}
}

func TestRefusedStartChangesNothing(t *testing.T) {
	c := startCluster(t, 3)
	c.writeKeys(0, 5)
	c.stopNodes(0)
	expectedPaths := c.listMemberFiles(0)
	c.startNode(0, func(config *Config) { config.Coordinators = config.Coordinators[:1] })
	require.ErrorContains(t, c.waitForExit(0), `but ["coordinator-0"] are configured`)
	c.stopNodes(0)
	require.Equal(t, expectedPaths, c.listMemberFiles(0))

	c.writeKeys(1, 5)
	c.stopNodes(1, 2)
	c.startNodes(0, 1, 2)
	c.requireAllKeys(0, 1, 2)
}

func TestDirectoryOfAnotherCoordinatorIsRefused(t *testing.T) {
	c := startCluster(t, 3)
	c.stopNodes(0, 1)
	c.nodes[0].directory = c.nodes[1].directory
	c.startNodes(0)
	require.ErrorContains(t, c.waitForExit(0), `belongs to coordinator "coordinator-1", not "coordinator-0"`)
}

// replaceWithNewCluster returns the directory of slot 0, with a high term, and bootstraps another cluster.
func (c *testCluster) replaceWithNewCluster() (foreignDirectory string) {
	for range 2 {
		c.stopNodes(0, 1, 2)
		c.startNodes(0, 1, 2)
		c.waitUntilReady(0, 1, 2)
	}
	c.stopNodes(0, 1, 2)
	foreignDirectory = c.copyDisk(0)
	for slot := range c.nodes {
		c.emptyDisk(slot)
		c.startNode(slot, allowBootstrap)
	}
	c.writeKeys(0, 5)
	c.initializeCluster()
	return foreignDirectory
}

func TestDirectoryOfAnotherClusterIsRefused(t *testing.T) {
	c := startCluster(t, 3)
	c.initializeCluster()
	foreignDirectory := c.replaceWithNewCluster()
	c.stopNodes(0)
	c.nodes[0].directory = foreignDirectory
	expectedPaths := c.listMemberFiles(0)
	c.startNodes(0)
	c.waitUntilAwaiting(0, "its data directory belongs to cluster")

	c.stopNodes(1, 2)
	c.startNodes(1, 2)
	c.waitUntilAwaiting(1, "its data directory belongs to cluster")
	require.Equal(t, expectedPaths, c.listMemberFiles(0))
	c.stopNodes(0)
	c.emptyDisk(0)
	c.startNodes(0)
	c.requireAllKeys(0, 1, 2)
}

func TestClusterWithoutIDSeedsNoOtherCluster(t *testing.T) {
	c := startCluster(t, 3)
	foreignDirectory := c.replaceWithNewCluster()
	c.stopNodes(0, 1, 2)
	c.nodes[0].directory = foreignDirectory
	c.startNodes(0, 1, 2)
	c.requireAllKeys(0, 1, 2)
}

func TestLearnerRefusesTheDatabaseOfAnotherCluster(t *testing.T) {
	c := startCluster(t, 3)
	c.initializeCluster()
	c.stopNodes(0, 1, 2)
	ownDirectory := c.copyDisk(0)
	for slot := range c.nodes {
		c.emptyDisk(slot)
		c.startNode(slot, allowBootstrap)
	}
	c.waitUntilReady(0, 1, 2)
	c.stopNodes(0)
	c.nodes[0].directory = ownDirectory
	memberDirectory := c.findMemberDirectory(0)
	c.startNodes(0) // Like one of release 0.4.0, the leader reports no id.
	require.ErrorIs(t, c.waitForExit(0), errForeignDatabase)
	require.DirExists(t, memberDirectory)
}

func TestLogsWithoutTheClusterIDCountAsEmpty(t *testing.T) {
	c := startCluster(t, 3)
	c.initializeCluster()
	c.stopNodes(0)
	c.writeKeys(1, 5)
	c.stopNodes(1, 2)
	ownDirectories := []string{c.copyDisk(0), c.copyDisk(1), c.copyDisk(2)}
	for slot := range c.nodes {
		c.emptyDisk(slot)
		c.startNode(slot, allowBootstrap)
	}
	c.waitUntilReady(0, 1, 2)
	c.stopNodes(0, 1, 2)
	c.nodes[0].directory = ownDirectories[0]
	c.startNodes(0, 1, 2)
	c.waitUntilAwaiting(0, "coordinator-1:1 has a metastore log without the cluster's id")
	require.True(t, c.waitForProposal(0).Declaration.AcceptDataLoss)

	c.stopNodes(1, 2)
	c.nodes[1].directory, c.nodes[2].directory = ownDirectories[1], ownDirectories[2]
	c.startNodes(1, 2)
	c.requireAllKeys(0, 1, 2)
}

func TestIntactLogsWithoutTheClusterIDProveNothing(t *testing.T) {
	for name, proof := range map[string]*pb.ExclusionProof{"intact majority": nil, "witnesses": {RaftClusterId: 9}} {
		t.Run(name, func(t *testing.T) {
			outdated := &pb.GateReport{StopId: 1, LastTerm: 5, LastIndex: 100, HasServed: true, ClusterId: new(uint64(7))}
			bootstrapped := &pb.GateReport{StopId: 2, LastTerm: 3, LastIndex: 10, HasServed: true, ClusterId: new(uint64(0)), IsIntact: true, Proof: proof}
			answers := pollResult{
				{coordinator: &pb.Coordinator{Name: "a"}, report: outdated},
				{coordinator: &pb.Coordinator{Name: "b"}, report: bootstrapped},
				{coordinator: &pb.Coordinator{Name: "c"}, report: bootstrapped},
			}
			require.Negative(t, answers.planRestart().seedSlot)
			proposal := answers.buildProposal()
			require.Equal(t, []string{"b", "c"}, proposal.GetDeclaration().GetNames())
			require.True(t, proposal.Declaration.AcceptDataLoss, proposal.Consequence)
			require.Equal(t, seedLossy, answers.getSeedKind())
		})
	}
}
