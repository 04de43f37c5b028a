package etcd

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// shortExclusionLease is for the tests that wait for its expiry.
const shortExclusionLease = 2 * time.Second

// waitForExclusion waits until each of slots has applied an exclusion.
func (c *processCluster) waitForExclusion(slots ...int) {
	for _, slot := range slots {
		remote := c.connectToSlot(slot)
		c.waitUntil("a slot is excluded", func() bool {
			exclusion := &pb.Exclusion{}
			entry, err := metastore.GetEntry(c.Context(), remote, exclusionKey)
			return err == nil && metastore.DecodeValue(entry, exclusion) == nil && exclusion.Slot != nil
		})
	}
}

func (c *processCluster) signalProcess(slot int, signal syscall.Signal) {
	require.NoError(c, c.processes[slot].Process.Signal(signal))
}

func (c *processCluster) stopProcess(slot int) {
	c.signalProcess(slot, syscall.SIGTERM)
	require.NoError(c, c.processes[slot].Wait())
}

// getQuorumStatus returns nil if slot does not answer.
func (c *processCluster) getQuorumStatus(slot int) *pb.ClusterStatus {
	pool := rpc.NewPool(transport.TCP{})
	defer pool.Close()
	response, _ := noderpc.GetQuorumStatus.Call(c.Context(), pool.GetClient(c.coordinators[slot].PeerAddress), &pb.AdminRequest{})
	return response.GetStatus()
}

func (c *processCluster) findLeaderProcess() (slot int) {
	c.waitUntil("a slot leads", func() bool {
		slot = slices.Index(listNames(c.coordinators), c.getQuorumStatus(0).GetLeader())
		return slot >= 0
	})
	return slot
}

func TestAbsentMemberIsNoVoterUntilItRejoins(t *testing.T) {
	c := startCluster(t, 3)
	isVoter := func() bool { return c.nodes[0].IsVoter(c.coordinators[2].Name) }
	c.waitUntil("the slot votes", isVoter)
	c.stopNodes(2)
	c.waitUntil("the slot has lost its vote", func() bool { return c.nodes[0].IsReady() && !isVoter() })
	c.startNodes(2)
	c.waitUntil("the slot votes again", isVoter)
}

func TestKilledMemberRejoinsWhileAMinorityIsAbsent(t *testing.T) {
	for _, slotCount := range []int{3, 5} {
		for _, absence := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
			t.Run(fmt.Sprint(slotCount, " slots, ", absence), func(t *testing.T) {
				c := startProcessCluster(t, slotCount, defaultExclusionLease)
				absent, present := c.listSlots()[:slotCount/2], c.listSlots()[slotCount/2:]
				oldDirectory := c.copyRunningDisk(present[0])
				c.requireNoLostWrite(func() {
					for _, slot := range absent {
						c.signalProcess(slot, absence)
					}
					for round, disk := range []string{"intact", "empty", "old"} {
						slot := present[round%2]
						c.waitForExclusion(present...)
						c.killProcesses(slot)
						switch disk {
						case "empty":
							c.emptyDisk(slot)
						case "old":
							c.nodes[slot].directory = oldDirectory
						}
						c.startProcess(slot)
						c.waitUntilServing(present...)
					}
					c.killProcesses(absent...)
					for _, slot := range absent {
						c.startProcess(slot)
					}
					c.waitUntilAllServe()
				})
			})
		}
	}
}

func TestCleanRestartRightAfterAnotherSlotFails(t *testing.T) {
	for leaderOffset, role := range []string{"absent", "surviving", "restarted"} {
		t.Run("the leader is "+role, func(t *testing.T) {
			c := startProcessCluster(t, 3, shortExclusionLease)
			absent := (c.findLeaderProcess() + leaderOffset) % 3
			restarted := (absent + 1) % 3
			c.requireNoLostWrite(func() {
				c.signalProcess(absent, syscall.SIGSTOP)
				c.stopProcess(restarted)
				time.Sleep(shortExclusionLease) // A clean stop needs no lease.
				c.startProcess(restarted)
				c.waitUntilServing(restarted)
			})
		})
	}
}

func TestCleanStopNoticesAFailureThatBeginsWithIt(t *testing.T) {
	c := startProcessCluster(t, 3, defaultExclusionLease)
	c.signalProcess(1, syscall.SIGTERM)
	time.Sleep(stopObservationPeriod / 10)
	c.signalProcess(2, syscall.SIGKILL)
	require.NoError(t, c.processes[1].Wait())
	c.startProcess(1)
	c.waitUntilServing(0, 1)
}

func TestExcludedSlotReplacesOneThatStoppedCleanly(t *testing.T) {
	c := startProcessCluster(t, 3, defaultExclusionLease)
	c.requireNoLostWrite(func() {
		c.killProcesses(2)
		c.waitForExclusion(0, 1)
		c.stopProcess(1)
		c.startProcess(2)
		c.waitUntilServing(0, 2)
		c.startProcess(1)
		c.waitUntilAllServe()
	})
}

func TestFourOfFiveRestartAfterAPowerLoss(t *testing.T) {
	c := startCluster(t, 5)
	oldDirectory := c.copyRunningDisk(1)
	c.stopNodes(3, 4)
	c.writeKeys(0, 20)
	c.stopNodes(0, 1, 2)
	c.nodes[1].directory = oldDirectory
	c.startNodes(1, 3, 4)
	c.waitUntilAwaiting(1, "coordinator-2 at coordinator-2:1 does not answer")
	c.startNodes(2)
	c.requireAllKeys(1, 2, 3, 4)
}

func TestThreeOfFiveCommitOnThreeDisks(t *testing.T) {
	c := startCluster(t, 5)
	c.stopNodes(3, 4, 2)
	c.startNodes(2)
	c.waitUntilReady(2)
	require.Equal(t, 4, c.nodes[2].serving.Load().countVoters())
}

func TestNewGroupKeepsTheExclusionThatItInherited(t *testing.T) {
	c := startCluster(t, 5)
	c.stopNodes(3, 4, 2)
	c.startNodes(2)
	c.waitUntilReady(0, 1, 2)
	c.waitUntil("the leader has examined the silent slots", func() bool {
		return slices.ContainsFunc([]int{0, 1, 2}, func(slot int) bool {
			_, err := c.nodes[slot].handleExclude(t.Context(), c.nodes[slot].newRequest())
			return err == nil
		})
	})
	entry, err := metastore.GetEntry(c.getContext(), c.nodes[2], exclusionKey)
	require.NoError(t, err)
	require.Equal(t, metastore.EncodeValue(&pb.Exclusion{Slot: new(uint32(3)), IsPermanent: true}), entry.Value)
}

// Slots 0 and 1 both hold a proof that slot 2 is excluded. Slots 1 and 2 go on
// without slot 0, whose proof must have lapsed by then.
func TestIntactMajorityRestartsAfterTheLeaseOfASilentWitness(t *testing.T) {
	c := startProcessCluster(t, 3, shortExclusionLease)
	oldDirectory := c.copyRunningDisk(1)
	c.requireNoLostWrite(func() {
		c.signalProcess(2, syscall.SIGSTOP)
		c.waitForExclusion(0, 1)
		c.signalProcess(0, syscall.SIGSTOP)
		c.signalProcess(2, syscall.SIGCONT)
		c.waitUntilServing(1, 2)
		_, err := metastore.CommitTxn(c.getContext(), c.connectToSlot(1), &metastore.Txn{Puts: []*metastore.Entry{{Key: "key"}}})
		require.NoError(t, err)

		c.killProcesses(1, 2)
		c.nodes[1].directory = oldDirectory
		c.startProcess(1)
		c.signalProcess(0, syscall.SIGCONT)
		c.waitUntil("slot 0 awaits slot 2", func() bool {
			return slices.Equal(c.getQuorumStatus(0).GetProposal().GetDeclaration().GetNames(), []string{"coordinator-2"})
		})
		c.startProcess(2)
		entry, err := metastore.GetEntry(c.getContext(), c.connectToSlot(0), "key")
		require.NoError(t, err)
		require.NotZero(t, entry.Revision)
	})
}

func TestCleanStopWaitsForTheRestartOfAnIntactMajority(t *testing.T) {
	c := startProcessCluster(t, 3, 2*shortExclusionLease)
	c.requireNoLostWrite(func() {
		c.signalProcess(2, syscall.SIGSTOP)
		c.waitForExclusion(0, 1)
		c.killProcesses(1)
		c.signalProcess(2, syscall.SIGCONT)
		c.waitUntil("slot 0 is in the gate", func() bool { return c.getQuorumStatus(0).GetProposal() != nil })
		c.stopProcess(0)
		c.startProcess(0)
		c.waitUntilServing(0, 2)
		c.startProcess(1)
		c.waitUntilAllServe()
	})
}

func TestPromiseSurvivesARestartOnlyAsALowerBound(t *testing.T) {
	c := newCluster(t, 3)
	promise := func(term uint64) error {
		c.waitUntil("slot 0 is stopped", func() bool { return isStopped(c.nodes[0].getReport()) })
		request := c.nodes[0].newRequest()
		request.SeedTerm, request.StopIds = term, []uint64{c.nodes[0].getReport().StopId}
		_, err := c.nodes[0].handlePromise(t.Context(), request)
		return err
	}
	seed := &pb.GateReport{IsLeader: true, PromisedTerm: 7}
	c.startNodes(0)
	require.NoError(t, promise(7))
	require.True(t, admitsSlot(seed, c.nodes[0].getReport().PromisedTerm))
	c.stopNodes(0)
	c.startNodes(0)
	require.Error(t, promise(7))
	require.False(t, admitsSlot(seed, c.nodes[0].getReport().PromisedTerm))
	require.NoError(t, promise(8))
}

func TestPromiseToAnotherSeedDropsTheProof(t *testing.T) {
	c := newCluster(t, 3)
	c.startNodes(0)
	member := c.nodes[0]
	c.waitUntil("slot 0 is stopped", func() bool { return isStopped(member.getReport()) })
	member.gate.setLastVoter(&stoppedVoter{exclusions: []*pb.Exclusion{{Slot: new(uint32(2)), IsPermanent: true}}})
	request := member.newRequest()
	request.Slot, request.SeedTerm, request.StopIds = 1, 7, []uint64{member.getReport().StopId}
	report, err := member.handlePromise(t.Context(), request)
	require.NoError(t, err)
	require.NotNil(t, report.Proof)
	require.Nil(t, member.getReport().Proof)
}

func TestUnappliedExclusionsProveNothingButBlock(t *testing.T) {
	none, permanent := &pb.Exclusion{}, &pb.Exclusion{Slot: new(uint32(0)), IsPermanent: true}
	for _, exclusions := range [][]*pb.Exclusion{{none, permanent}, {permanent, none}} {
		voter := &stoppedVoter{exclusions: exclusions}
		require.Nil(t, voter.getProof(true))
		require.Equal(t, []uint32{0}, voter.listBlockedSlots(3))
	}
}

func TestRaftListenAddressMayBeAHostName(t *testing.T) {
	c := newCluster(t, 1)
	// etcd itself accepts only the name "localhost", in lowercase.
	c.startNode(0, allowBootstrap, func(config *Config) { config.RaftListenAddress = "LOCALHOST:0" })
	c.writeKeys(0, 1)
}

func TestRestartedMajorityWaitsUntilTheAbsentCoordinatorReturns(t *testing.T) {
	c := startProcessCluster(t, 3, shortExclusionLease)
	c.requireNoLostWrite(func() {
		_, err := metastore.CommitTxn(c.getContext(), c.connectToSlot(0), &metastore.Txn{Puts: []*metastore.Entry{{Key: "test/before"}}})
		require.NoError(t, err)
		c.killProcesses(0, 1, 2)
		c.startProcess(0)
		c.startProcess(1)
		var status *pb.ClusterStatus
		c.waitUntil("slot 0 serves or proposes a declaration", func() bool {
			status = c.getQuorumStatus(0)
			return len(status.GetProposal().GetDeclaration().GetNames()) > 0 || status.GetLeader() != ""
		})
		require.Empty(t, status.GetLeader())
		require.Equal(t, []string{"coordinator-2"}, status.GetProposal().GetDeclaration().GetNames())
		c.startProcess(2)
		c.waitUntilAllServe()
	})
}
