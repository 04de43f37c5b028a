package server_test

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

var (
	firstTakeoverSeed = flag.Uint64("first-takeover-seed", 1, "first seed of TestCountersSurviveFaultsDuringTakeovers")
	takeoverSeedCount = flag.Uint64("takeover-seeds", 2, "number of seeds of TestCountersSurviveFaultsDuringTakeovers")
)

// takeoverFaults injects faults at the transactions that activate, store or replace a route.
type takeoverFaults struct {
	mutex  sync.Mutex
	random *rand.Rand
	// activations receives a signal just before or just after the commit of an activation.
	activations     chan struct{}
	activationCount atomic.Int64
	delayedCommits  sync.WaitGroup
	cluster         atomic.Pointer[memcluster.Cluster]
}

func (i *takeoverFaults) drawInteger(limit int) int {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.random.IntN(limit)
}

// drawDuration returns zero or a power of two from 1 ms to 2 s.
func (i *takeoverFaults) drawDuration() time.Duration {
	return time.Duration(1<<i.drawInteger(13)/2) * time.Millisecond
}

func (i *takeoverFaults) interceptTxn(ctx context.Context, txn *metastore.Txn, commit commitFunc) (*metastore.TxnResult, error) {
	cluster, isActivation := i.cluster.Load(), findFinalLogKey(txn) != ""
	deletesActivation := len(txn.Deletes) > 0 && strings.HasPrefix(txn.Deletes[0], "activation/")
	if cluster == nil || !isActivation && !deletesActivation && !isRouteCommit(txn) {
		return commit()
	}
	signalActivation := func() {
		if isActivation {
			select {
			case i.activations <- struct{}{}:
			default:
			}
		}
	}
	if i.drawInteger(2) == 0 {
		signalActivation()
		clock.Sleep(ctx, i.drawDuration()/16)
	}
	defer signalActivation()
	errUnknown, fault := errors.New("the test hides the outcome"), i.drawInteger(8)
	if fault < 2 { // A delayed attempt, or a duplicate.
		i.delayedCommits.Go(func() {
			time.Sleep(2 * i.drawDuration())
			_, _ = cluster.Metastore.Txn(context.WithoutCancel(ctx), txn)
		})
	}
	if fault == 0 {
		return nil, errUnknown
	}
	result, err := commit()
	if isActivation && result.GetCommitted() {
		i.activationCount.Add(1)
	}
	if fault == 2 {
		return nil, errUnknown
	}
	return result, err
}

// runCounterLoad increments each counter from one goroutine, and scans all from another client.
func (f *fixture) runCounterLoad(ctx context.Context, load *sync.WaitGroup, acknowledged []atomic.Int64) {
	for index := range acknowledged {
		load.Go(func() {
			for clock.Sleep(ctx, 50*time.Millisecond) {
				callContext, cancel := context.WithTimeout(f.t.Context(), 30*time.Second)
				value, err := f.table.Increment(callContext, formatCounterKey(index), family, qualifier, 1)
				cancel()
				if !assert.NoError(f.t, err) || !assert.Equal(f.t, acknowledged[index].Add(1), value, "counter %d", index) {
					return
				}
			}
		})
	}
	reader := f.OpenClient().Table(tableName)
	load.Go(func() {
		for clock.Sleep(ctx, 50*time.Millisecond) && !f.t.Failed() {
			var minValues, values []int64
			for index := range acknowledged {
				minValues = append(minValues, acknowledged[index].Load())
			}
			for stored, err := range reader.Scan(f.t.Context(), client.Range{}, client.ScanOptions{}) {
				if !assert.NoError(f.t, err) || !assert.Equal(f.t, formatCounterKey(len(values)), stored.Key) {
					return
				}
				values = append(values, int64(binary.BigEndian.Uint64(stored.GetValue(family, qualifier))))
			}
			for index := 0; assert.Len(f.t, values, len(minValues)) && index < len(values); index++ {
				assert.GreaterOrEqual(f.t, values[index], minValues[index], "counter %d", index)
			}
		}
	})
}

func formatCounterKey(index int) []byte { return fmt.Appendf(nil, "row%03d", index) }

// changeRegions ignores errors, because faults and other changes may refuse any of its operations.
func (f *fixture) changeRegions(ctx context.Context, faults *takeoverFaults, counterCount int, serverNames []string) {
	for clock.Sleep(ctx, faults.drawDuration()) {
		key, other := formatCounterKey(faults.drawInteger(counterCount)), f.client.Table("other")
		switch faults.drawInteger(7) {
		case 0, 1:
			_ = f.table.SplitRegion(ctx, key)
		case 2:
			_ = f.table.MergeRegion(ctx, key)
		case 3, 4:
			_ = f.table.MoveRegion(ctx, key, serverNames[faults.drawInteger(len(serverNames))])
		case 5:
			_ = f.table.CreateSnapshot(ctx, fmt.Sprint("snapshot-", faults.drawInteger(1e9)))
		case 6:
			_ = other.Purge(ctx)
			_ = f.client.CreateTable(ctx, client.TableSpec{Name: "other", Families: []client.Family{{Name: family}}, SplitKeys: [][]byte{{1}, {2}, {3}}})
		}
	}
}

// failOwnersInTurn fails the owner of key, and then successors or the leader at the commits of activations.
func (f *fixture) failOwnersInTurn(faults *takeoverFaults, key string) {
	var killedNames []string
	failOwner := func() {
		switch owner := f.findOwner(key); {
		case f.Servers[owner] == nil:
		case faults.drawInteger(3) == 0:
			f.Fabric.Isolate(owner)
		default:
			killedNames = append(killedNames, owner)
			f.KillServer(owner)
		}
	}
	failOwner()
	for range 2 {
		select {
		case <-faults.activations:
		case <-time.After(2 * time.Second):
		}
		switch name := coordinatorNames[faults.drawInteger(len(coordinatorNames))]; faults.drawInteger(5) {
		case 0:
			f.SetLeader(name)
		case 1:
			f.SetLeader(coordinatorNames...)
		case 2:
			f.KillCoordinator(name)
			f.Metastore.CompactHistory()
			f.StartCoordinator(name)
		default:
			time.Sleep(faults.drawDuration() / 16)
			failOwner()
		}
	}
	time.Sleep(2 * faults.drawDuration())
	f.Fabric.Heal()
	f.SetLeader(coordinatorNames[faults.drawInteger(len(coordinatorNames))])
	for _, name := range killedNames {
		f.StartServer(name)
	}
}

func TestCountersSurviveFaultsDuringTakeovers(t *testing.T) {
	for seed := *firstTakeoverSeed; seed < *firstTakeoverSeed+*takeoverSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			faults := &takeoverFaults{random: rand.New(rand.NewPCG(seed, 0))}
			runCluster(t, memcluster.Options{Seed: seed, HasSupervisors: seed%2 == 0, Interceptor: faults.interceptTxn}, func(t *testing.T, f *fixture) {
				for _, name := range []string{"server-5", "server-6", "server-7"} {
					f.StartServer(name)
				}
				serverNames, acknowledged := slices.Sorted(maps.Keys(f.Servers)), make([]atomic.Int64, 8)
				for index := range acknowledged {
					f.mutateRow(client.NewMutation(formatCounterKey(index)).Increment(family, qualifier, 0))
				}
				f.Fabric.SetDelay(0, time.Millisecond)
				faults.activations = make(chan struct{}) // The simulated time needs a channel of its own bubble.
				faults.cluster.Store(f.Cluster)
				ctx, cancel := context.WithCancel(t.Context())
				var load sync.WaitGroup
				f.runCounterLoad(ctx, &load, acknowledged)
				load.Go(func() { f.changeRegions(ctx, faults, len(acknowledged), serverNames) })
				for round := 0; round < 8 && !t.Failed(); round++ {
					time.Sleep(time.Second + 2*faults.drawDuration())
					f.failOwnersInTurn(faults, string(formatCounterKey(faults.drawInteger(len(acknowledged)))))
				}
				time.Sleep(time.Second)
				cancel()
				load.Wait()
				faults.cluster.Store(nil)
				time.Sleep(time.Second) // An interceptor in progress may still start a delayed commit.
				faults.delayedCommits.Wait()
				t.Logf("activations=%d, increments of counter 0=%d", faults.activationCount.Load(), acknowledged[0].Load())
				require.NotZero(t, acknowledged[0].Load())
				f.waitUntil("all activations are deleted", func() bool { return f.countActivations() == 0 })
			})
		})
	}
}
