package etcd

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
)

// memberVariable makes the test binary run a member with this JSON Config.
const memberVariable = "REGIONDB_TEST_MEMBER"

var (
	crashRoundCount = flag.Int("crash-rounds", 4, "rounds of faults in TestCrashesLoseNoWrite")
	crashSeed       = flag.Uint64("crash-seed", 1, "seed of the faults in TestCrashesLoseNoWrite")
)

// runMemberProcess runs until it gets a signal or its parent closes standard input.
func runMemberProcess(encodedConfig string) error {
	var config Config
	if err := json.Unmarshal([]byte(encodedConfig), &config); err != nil {
		return err
	}
	config.Network, config.Logger = transport.TCP{}, slog.Default().With("name", config.Name)
	member, err := NewMember(config)
	if err != nil {
		return err
	}
	listener, err := config.Network.Listen(config.Coordinators[member.slot].PeerAddress)
	if err != nil {
		return err
	}
	server := rpc.NewServer(config.Logger)
	member.Register(server)
	holdSignals := make(chan os.Signal, 1)
	signal.Notify(holdSignals, syscall.SIGUSR1)
	go func() {
		<-holdSignals
		member.blockNextPromotion()
	}()
	metastore.RegisterHandlers(server, member)
	server.Serve(listener)
	ctx, cancel := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		cancel()
	}()
	return member.Run(ctx)
}

// blockNextPromotion takes membershipLock for good once the group has a learner.
func (m *Member) blockNextPromotion() {
	for ; ; time.Sleep(100 * time.Microsecond) {
		m.membershipLock <- struct{}{}
		if voter := m.voter.Load(); voter != nil && voter.countVoters() < len(voter.server.Cluster().Members()) {
			return
		}
		<-m.membershipLock
	}
}

// processCluster runs each member in a process of its own.
type processCluster struct {
	*testCluster
	processes      []*exec.Cmd
	exclusionLease time.Duration
}

func startProcessCluster(t *testing.T, slotCount int, exclusionLease time.Duration) *processCluster {
	c := &processCluster{newCluster(t, slotCount), make([]*exec.Cmd, slotCount), exclusionLease}
	for _, coordinator := range c.coordinators {
		coordinator.PeerAddress = reserveAddress(t)
	}
	for slot := range slotCount {
		c.startProcess(slot)
	}
	t.Cleanup(func() { c.killProcesses(c.listSlots()...) })
	c.waitUntilAllServe()
	return c
}

func (c *processCluster) startProcess(slot int) {
	config, err := json.Marshal(Config{
		Name: c.coordinators[slot].Name, Coordinators: c.coordinators, Directory: c.nodes[slot].directory,
		Bootstrap: true, ExclusionLease: c.exclusionLease,
	})
	require.NoError(c, err)
	process := exec.Command(os.Args[0])
	process.Env, process.Stderr = append(os.Environ(), memberVariable+"="+string(config)), c.Output()
	_, err = process.StdinPipe()
	require.NoError(c, err)
	require.NoError(c, process.Start())
	c.processes[slot] = process
}

func (c *processCluster) killProcesses(slots ...int) {
	for _, slot := range slots {
		_ = c.processes[slot].Process.Kill()
	}
	for _, slot := range slots {
		require.EqualError(c, c.processes[slot].Wait(), "signal: killed", "slot %d ended by itself", slot)
	}
}

func (c *processCluster) waitUntilAllServe() {
	c.waitUntilServing(c.listSlots()...)
}

// waitUntilServing waits for a linearizable read through each of slots.
func (c *processCluster) waitUntilServing(slots ...int) {
	for _, slot := range slots {
		_, err := metastore.GetEntry(c.getContext(), c.connectToSlot(slot), "test/")
		require.NoError(c, err, "slot %d", slot)
	}
}

func (c *processCluster) connectToSlot(slot int) *metastore.Remote {
	remote := metastore.NewRemote(transport.TCP{}, metastore.NewCoordinatorDirectory([]string{c.coordinators[slot].PeerAddress}))
	c.Cleanup(remote.Close)
	return remote
}

func TestCrashesLoseNoWrite(t *testing.T) {
	for _, slotCount := range []int{3, 5} {
		t.Run(fmt.Sprint(slotCount), func(t *testing.T) {
			c := startProcessCluster(t, slotCount, defaultExclusionLease)
			c.requireNoLostWrite(func() { c.injectFaults(rand.New(rand.NewPCG(*crashSeed, 0))) })
		})
	}
}

// requireNoLostWrite writes while injectFaults runs, and then reads every acknowledged write.
func (c *processCluster) requireNoLostWrite(injectFaults func()) {
	t := c.T
	coordinatorDirectory := metastore.NewCoordinatorDirectory(nil)
	coordinatorDirectory.SetCoordinators(c.coordinators)
	remote := metastore.NewRemote(transport.TCP{}, coordinatorDirectory)
	defer remote.Close()
	ctx, stopWriters := context.WithCancel(t.Context())
	defer stopWriters()
	var writers sync.WaitGroup
	var nextID atomic.Uint64
	var revisions sync.Map // of the acknowledged writes, by key
	for range 4 {
		writers.Go(func() {
			for clock.Sleep(ctx, time.Millisecond) {
				key := metastore.FormatKey("test/", nextID.Add(1))
				result, err := metastore.CommitTxn(ctx, remote, &metastore.Txn{
					Conditions: []*metastore.Condition{metastore.RequireRevision(key, 0)},
					Puts:       []*metastore.Entry{{Key: key}}, Reads: []string{key},
				})
				if err == nil {
					revisions.Store(key, result.Entries[0].Revision)
				}
			}
		})
	}
	injectFaults()
	stopWriters()
	writers.Wait()

	entries, _, err := metastore.ListEntries(c.getContext(), remote, "test/")
	require.NoError(t, err)
	require.NotEmpty(t, entries)
	for _, entry := range entries {
		revisions.CompareAndDelete(entry.Key, entry.Revision)
	}
	for key, revision := range revisions.Range {
		t.Fatalf("key %s, acknowledged at revision %d, is lost", key, revision)
	}
	t.Logf("%d writes survived", len(entries))
}

// injectFaults damages one disk in each round, and kills or pauses random
// members several times, also while they are in the gate.
func (c *processCluster) injectFaults(random *rand.Rand) {
	for range *crashRoundCount {
		crashedSlot := random.IntN(len(c.nodes))
		c.killProcesses(crashedSlot)
		oldDirectory := c.copyDisk(crashedSlot)
		c.startProcess(crashedSlot)
		c.waitUntilAllServe()
		for step := range 3 {
			time.Sleep(time.Duration(random.IntN(200)) * time.Millisecond)
			slots := random.Perm(len(c.nodes))[:1+random.IntN(len(c.nodes))]
			if random.IntN(6) == 0 {
				require.NoError(c, c.processes[slots[0]].Process.Signal(syscall.SIGSTOP))
				time.Sleep(3 * electionTimeout)
				require.NoError(c, c.processes[slots[0]].Process.Signal(syscall.SIGCONT))
				continue
			}
			c.killProcesses(slots...)
			for _, slot := range slots {
				if slot == crashedSlot && step == 0 {
					c.emptyDisk(crashedSlot)
				} else if slot == crashedSlot {
					c.nodes[crashedSlot].directory = oldDirectory
				}
				c.startProcess(slot)
			}
		}
		c.waitUntilAllServe()
	}
}
