package etcd

import (
	"fmt"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/security"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func TestMain(m *testing.M) {
	wal.SegmentSizeBytes = 1 << 20 // makes copies of a disk cheap
	if config := os.Getenv(memberVariable); config != "" {
		if err := runMemberProcess(config); err != nil {
			log.Fatal(err)
		}
		return
	}
	m.Run()
}

func TestRestartOfAllCoordinatorsKeepsWrites(t *testing.T) {
	for _, slotCount := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(slotCount), func(t *testing.T) {
			c := startCluster(t, slotCount)
			for round := range 3 {
				c.writeKeys(round%slotCount, 10)
				c.stopNodes(c.listSlots()...)
				c.startNodes(c.listSlots()...)
				c.requireAllKeys(c.listSlots()...)
			}
			c.waitUntil("earlier member directories are removed", func() bool {
				directories, err := c.nodes[0].disk.listMembers()
				return err == nil && len(directories) == 1
			})
		})
	}
}

func TestBootstrapIsExplicit(t *testing.T) {
	c := newCluster(t, 3)
	c.startNode(0, allowBootstrap)
	c.startNode(1, allowBootstrap)
	c.waitUntilAwaiting(0, "coordinator-2 at coordinator-2:1 does not answer")
	c.startNode(2)
	c.waitUntilAwaiting(0, "coordinator-2:1 is empty and was started without --bootstrap")
	c.stopNodes(2)
	c.startNode(2, allowBootstrap)
	c.writeKeys(0, 5)

	c.waitUntilReady(0, 1, 2)
	c.stopNodes(0, 1, 2)
	c.emptyDisk(0)
	for slot := range c.nodes {
		c.startNode(slot, allowBootstrap)
	}
	c.requireAllKeys(0, 1, 2)
}

func TestMemberRejoinsWithAnyDisk(t *testing.T) {
	c := startCluster(t, 3)
	for _, disk := range []string{"intact", "old", "empty"} {
		for _, offset := range []int{0, 1} {
			slot := (c.findLeader() + offset) % 3
			oldDirectory := c.copyRunningDisk(slot)
			c.writeKeys(slot, 5)
			c.stopNodes(slot)
			c.writeKeys((slot+1)%3, 5)
			switch disk {
			case "old":
				c.nodes[slot].directory = oldDirectory
			case "empty":
				c.emptyDisk(slot)
			}
			c.startNodes(slot)
			c.requireAllKeys(0, 1, 2)
		}
	}
}

// prepareOldDisk leaves a stopped cluster in which slots 0 and 1 acknowledged
// 100 writes that slot 2 missed, and slot 1 has its disk from before them.
func prepareOldDisk(t *testing.T) *testCluster {
	c := startCluster(t, 3)
	c.writeKeys(0, 1)
	c.requireAllKeys(0, 1, 2)
	oldDirectory, oldTerm := c.copyRunningDisk(1), c.nodes[0].serving.Load().server.Term()
	c.stopNodes(2)
	c.waitUntil("the term is above any that the other disks know", func() bool {
		leader := c.nodes[c.findLeader()].serving.Load().server
		return leader.TryTransferLeadershipOnShutdown() == nil && leader.Term() > oldTerm+4
	})
	c.writeKeys(0, 100)
	c.stopNodes(0, 1)
	c.nodes[1].directory = oldDirectory
	return c
}

// The test runs plain etcd. An instance requires a new member directory: its applyVerifier
// reports damage if etcd replays an entry that the database already has.
func TestOldDiskLosesWritesWithoutTheGate(t *testing.T) {
	c := prepareOldDisk(t)
	var servers []*etcdserver.EtcdServer
	for _, node := range c.nodes[1:] {
		node.disk.directory = node.directory
		log, err := node.disk.readBestLog()
		require.NoError(t, err)
		config, err := node.buildEtcdConfig(log.directory)
		require.NoError(t, err)
		config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(node.disk.zapLogger)
		listener, err := node.listenOnRaftPort(config)
		require.NoError(t, err)
		started, err := embed.StartEtcd(config)
		require.NoError(t, err)
		defer started.Close()
		defer serveRaftPort(started, listener)()
		defer started.Server.HardStop()
		servers = append(servers, started.Server)
	}
	ctx := c.getContext()
	c.waitUntil("a linearizable read succeeds", func() bool { return servers[0].Lead() != 0 && servers[0].LinearizableReadNotify(ctx) == nil })
	page, err := readPage(ctx, servers[0].KV(), &metastore.PageRequest{Prefix: "test/"})
	require.NoError(t, err)
	require.Len(t, page.Entries, 1)
}

func TestOldDiskWaitsForTheMissingCoordinator(t *testing.T) {
	c := prepareOldDisk(t)
	c.startNodes(1, 2)
	c.waitUntilAwaiting(1, "coordinator-0 at coordinator-0:1 does not answer")
	c.startNodes(0)
	c.requireAllKeys(0, 1, 2)
}

func TestDeclarationStartsFromAMajority(t *testing.T) {
	c := prepareOldDisk(t)
	declaration := &pb.DeclareGone{Names: []string{"coordinator-0"}}
	c.startNodes(1)
	c.waitUntilAwaiting(1, "coordinator-2")
	require.ErrorContains(t, c.declareGone(1, declaration), "it needs 2 coordinators")
	c.startNodes(2)
	proposal := c.waitForProposal(1)
	require.Equal(t, declaration.Names, proposal.Declaration.Names)
	require.Equal(t, "Nothing is lost, unless the disk of coordinator-1 or coordinator-2 was replaced by an older copy.", proposal.Consequence)
	require.ErrorContains(t, c.declareGone(1, &pb.DeclareGone{Names: []string{"coordinator-2"}}), `awaits ["coordinator-0"]`)
	require.NoError(t, c.declareGone(1, declaration))
	require.Equal(t, 1, c.countKeys(2))

	// The longer log of the coordinator that was left out never wins afterwards.
	c.writeCount = 1
	c.writeKeys(1, 3)
	c.stopNodes(1, 2)
	c.startNodes(0, 1, 2)
	c.requireAllKeys(0, 1, 2)
}

func TestRunningMemberStopsForTheComparisonOfLogs(t *testing.T) {
	c := startCluster(t, 3)
	c.writeKeys(0, 5)
	c.stopNodes(1, 2)
	c.nodes[0].departedMemberIDs[2].Store(0) // as after a crash
	c.waitUntilAwaiting(0, "coordinator-1")
	c.emptyDisk(1)
	c.startNodes(1)
	c.waitUntilAwaiting(1, "coordinator-2")
	c.startNodes(2)
	c.requireAllKeys(0, 1, 2)
}

func TestVotersThatCanElectALeaderStayOutOfTheGate(t *testing.T) {
	c := startCluster(t, 3)
	voter := c.nodes[0].serving.Load()
	electing, stopped := &pb.GateReport{RaftClusterId: uint64(voter.server.Cluster().ID())}, &pb.GateReport{StopId: 1}
	newPollResult := func(reports ...*pb.GateReport) (answers pollResult) {
		for slot, report := range reports {
			answers = append(answers, answer{coordinator: c.coordinators[slot], report: report})
		}
		return answers
	}
	require.False(t, newPollResult(electing, electing, stopped).requiresStop(voter, false))
	require.True(t, newPollResult(electing, electing, stopped).requiresStop(voter, true))
	require.True(t, newPollResult(electing, stopped, stopped).requiresStop(voter, false))
	require.True(t, newPollResult(electing, electing, &pb.GateReport{RaftClusterId: 2, IsServing: true}).requiresStop(voter, false))
}

func TestTwoEmptyDisksNeedTheOperator(t *testing.T) {
	c := startCluster(t, 3)
	c.writeKeys(0, 5)
	c.stopNodes(1, 2, 0)
	c.emptyDisk(1)
	c.emptyDisk(2)
	for slot := range c.nodes {
		c.startNode(slot, allowBootstrap)
	}
	c.waitUntilAwaiting(0, "coordinator-1:1 has no metastore log")
	declaration := c.waitForProposal(0).Declaration
	require.ErrorContains(t, c.declareGone(0, &pb.DeclareGone{Names: declaration.Names}), "Acknowledged writes can be lost")
	require.NoError(t, c.declareGone(0, declaration))
	c.requireAllKeys(0, 1, 2)
}

func TestTwoOfFiveRejoinAtOnce(t *testing.T) {
	c := startCluster(t, 5)
	c.stopNodes(0, 3)
	c.writeKeys(1, 5)
	c.emptyDisk(0)
	c.startNodes(0, 3)
	c.requireAllKeys(c.listSlots()...)
}

func TestDamagedFileCountsAsAnEmptyDisk(t *testing.T) {
	for _, pattern := range []string{datadir.ToBackendFileName("*"), filepath.Join(datadir.ToWALDir("*"), "*.wal")} {
		t.Run(filepath.Base(pattern), func(t *testing.T) {
			c := startCluster(t, 3)
			c.writeKeys(0, 5)
			c.stopNodes(1, 2, 0) // slot 0 has the best log
			paths, err := filepath.Glob(filepath.Join(c.nodes[0].directory, pattern))
			require.NoError(t, err)
			require.NotEmpty(t, paths)
			for _, path := range paths {
				require.NoError(t, os.WriteFile(path, slices.Repeat([]byte{0x55}, 1<<16), 0o600))
			}
			c.startNodes(0, 1, 2)
			c.requireAllKeys(0, 1, 2)
		})
	}
}

func TestReplacementTakesTheSlotAtAnotherAddress(t *testing.T) {
	for _, hasQuorum := range []bool{true, false} {
		t.Run(fmt.Sprint("hasQuorum=", hasQuorum), func(t *testing.T) {
			c := startCluster(t, 3)
			c.writeKeys(0, 5)
			c.stopNodes(2)
			c.emptyDisk(2)
			replaced := slices.Clone(c.coordinators)
			replaced[2] = &pb.Coordinator{Name: "coordinator-2", PeerAddress: "new-machine:1", RaftAddress: reserveAddress(t)}
			if !hasQuorum {
				c.stopNodes(0, 1)
				c.startNodes(0, 1)
			}
			c.startNode(2, func(config *Config) { config.Coordinators, config.Replace = replaced, true })
			c.requireAllKeys(0, 1, 2)
			coordinators, err := metastore.NewStore(c.nodes[1]).GetCoordinators(c.getContext())
			require.NoError(t, err)
			require.Equal(t, "new-machine:1", coordinators[2].PeerAddress)

			c.stopNodes(2)
			c.startNodes(2)
			require.ErrorContains(t, <-c.nodes[2].result, "coordinator-2 is at new-machine:1")
		})
	}
}

func TestRaftPortAcceptsOnlyNodeCertificates(t *testing.T) {
	c, directory := newCluster(t, 3), t.TempDir()
	_, err := security.CreateCertificates(directory, nil, nil)
	require.NoError(t, err)
	loadCredentials := func(name string) *security.Credentials {
		credentials, err := security.Load(filepath.Join(directory, name))
		require.NoError(t, err)
		return credentials
	}
	files := loadCredentials("node").GetFiles()
	for slot := range c.nodes {
		c.startNode(slot, func(config *Config) {
			config.Bootstrap, config.TLS = true, &TLSFiles{files.Certificate, files.Key, files.Authority, security.NodeServerName}
		})
	}
	c.writeKeys(0, 1)
	c.requireAllKeys(0, 1, 2)
	for name, isAccepted := range map[string]bool{"node": true, "admin": false} {
		client := http.Client{Transport: &http.Transport{TLSClientConfig: loadCredentials(name).NewDialConfig(), DisableKeepAlives: true}}
		response, err := client.Get("https://" + c.coordinators[0].RaftAddress + "/version")
		require.Equal(t, isAccepted, err == nil, "%s: %v", name, err)
		if err == nil {
			response.Body.Close()
		}
	}
}

func TestNewMemberRejectsInvalidCoordinators(t *testing.T) {
	newCoordinator := func(name, peerAddress, raftAddress string) *pb.Coordinator {
		return &pb.Coordinator{Name: name, PeerAddress: peerAddress, RaftAddress: raftAddress}
	}
	a, b := newCoordinator("a", "a:1", "a:2"), newCoordinator("b", "b:1", "b:2")
	for expectedError, coordinators := range map[string][]*pb.Coordinator{
		"expected 1, 3 or 5":       {a, b},
		`"a" is empty or repeated`: {a, b, a},
		"address b:1 is repeated":  {a, b, newCoordinator("c", "b:1", "c:2")},
		"missing port":             {newCoordinator("a", "a:1", "a")},
		`"a" is not among`:         {b},
	} {
		_, err := NewMember(Config{Name: "a", Coordinators: coordinators})
		require.ErrorContains(t, err, expectedError)
	}
}
