// Package load runs concurrent clients on one table and records their calls and
// replies. It reaches the cluster only through a client.Config and uses only the
// time package, so it also runs inside testing/synctest.
package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/testing/verify/history"
)

const (
	// operationTimeout exceeds the 30 s for which a region may be unavailable.
	operationTimeout   = 35 * time.Second
	workersPerClient   = 2
	initialRegionCount = 8
	// sampledRowCount evenly spaced rows stand for all regions in WaitUntilAvailable.
	sampledRowCount = 32
	batchSize       = 200
)

// UnusedKey is a row outside the load's keys, which the caller may delete.
const UnusedKey = "row-unused"

// Options configure a load. Only Client is required.
type Options struct {
	// Client.Seeds should list every server: each is probed as a former owner.
	Client client.Config
	// Table must not exist. The default is "verify".
	Table string
	Seed  uint64
	// KeyCount defaults to 2,000, and WorkerCount to 16.
	KeyCount, WorkerCount int
	// ThinkTime is a worker's mean pause between operations, by default 20 ms.
	// The pauses of probes and region actions are multiples of it.
	ThinkTime time.Duration
	// HasClockSkew allows the cluster's time to step by up to a day. The load then
	// omits the writes that depend on it.
	HasClockSkew bool
	// ClockError is how far a change time may be from the time of its write, by default 500 ms.
	ClockError time.Duration
	// OpenStore replaces the native client of the workers. The whole-table session has clientIndex 0.
	OpenStore func(config client.Config, tableName, gatewayAddress string, clientIndex int) (Store, error)
	// GatewayAddress goes to OpenStore.
	GatewayAddress string
	// HasReadings adds a table with a schema, and checks SQL, scans by key time and aggregates on it.
	HasReadings bool
}

// Load is a running workload.
type Load struct {
	options  Options
	recorder *recorder
	// popularKeys holds the keys by descending frequency of use.
	popularKeys []string
	// The last timedKeyCount of popularKeys belong to the timed writers.
	timedKeyCount  int
	hasTTL         bool
	clusterClock   clusterClock
	clientClocks   map[string]*clock.Offset
	requestIDCount atomic.Uint64

	administrator *client.Client
	// tableSession does the preload and the reads of the whole table.
	tableSession session
	// changes is nil if the table gets no change retention.
	changes *changeChecker
	// readings is nil without Options.HasReadings.
	readings *readings
	// regionCount estimates the number of regions from the completed actions.
	regionCount atomic.Int32
	stores      []Store
	stop        context.CancelFunc
	tasks       sync.WaitGroup
	// regionActionCtx outlasts stop, so that the end of a run hides no region action that hangs.
	regionActionCtx     context.Context
	cancelRegionActions context.CancelFunc
	regionActions       sync.WaitGroup
	// These count the declarations of AcceptDataLoss.
	begunLossCount, endedLossCount atomic.Int64
}

// Start creates and fills the table, and starts the workers, the probes and the
// region actions. They run until Finish or the end of ctx.
func Start(ctx context.Context, options Options) (*Load, error) {
	options.Table = cmp.Or(options.Table, "verify")
	options.KeyCount = cmp.Or(options.KeyCount, 2000)
	options.WorkerCount = cmp.Or(options.WorkerCount, 16)
	options.ThinkTime = cmp.Or(options.ThinkTime, 20*time.Millisecond)
	options.ClockError = cmp.Or(options.ClockError, maxClockDrift)
	options.Client.Network = cmp.Or[transport.Network](options.Client.Network, transport.TCP{})
	if options.OpenStore == nil {
		options.OpenStore = func(config client.Config, tableName, _ string, _ int) (Store, error) {
			return openNativeStore(config, tableName, "")
		}
	}
	keys := make([]string, options.KeyCount)
	for index := range keys {
		keys[index] = formatRowKey(index)
	}
	random := rand.New(rand.NewPCG(options.Seed, 0))
	l := &Load{
		options: options, popularKeys: slices.Clone(keys), hasTTL: random.IntN(4) > 0, clientClocks: map[string]*clock.Offset{},
		recorder: &recorder{history: history.History{StartTime: time.Now(), Keys: keys}, registers: map[string]string{}},
	}
	random.Shuffle(len(keys), func(i, j int) { l.popularKeys[i], l.popularKeys[j] = l.popularKeys[j], l.popularKeys[i] })
	if !options.HasClockSkew {
		l.timedKeyCount = min(len(keys)/timedKeyPeriod, maxTimedKeyCount)
	}
	var err error
	l.administrator, err = client.Open(l.addClientClock("administrator", options.Client))
	if err != nil {
		return nil, err
	}
	runCtx, stop := context.WithCancel(ctx)
	l.stop = stop
	l.regionActionCtx, l.cancelRegionActions = context.WithCancel(ctx)
	if err := l.startTasks(runCtx, random); err != nil {
		l.stopTasks()
		l.awaitRegionActions(runCtx)
		l.closeClients()
		return nil, err
	}
	return l, nil
}

func (l *Load) startTasks(ctx context.Context, random *rand.Rand) (err error) {
	forkRandom := func() *rand.Rand { return rand.New(rand.NewPCG(random.Uint64(), 0)) }
	l.tableSession, err = l.openSession(history.Auditor, l.options.Client, 0)
	if err != nil {
		return err
	}
	tableID, err := l.createTable(ctx)
	if err != nil {
		return err
	}
	if l.changes = l.newChangeChecker(); l.changes != nil {
		// In the other runs the retention is set under load and faults.
		if l.changes.random.IntN(3) > 0 {
			if err := l.changes.startModel(ctx); err != nil {
				return err
			}
		}
		l.tasks.Go(func() { l.changes.runChecks(ctx) })
	}
	var shared session
	for index := range l.options.WorkerCount {
		if index%workersPerClient == 0 {
			config := l.addClientClock(fmt.Sprint("client-", index/workersPerClient), l.options.Client)
			if hasLossyNetwork(index / workersPerClient) {
				config.Network = &lossyNetwork{Network: config.Network, random: forkRandom()}
			}
			shared, err = l.openSession("", config, index/workersPerClient)
			if err != nil {
				return err
			}
		}
		shared.name = fmt.Sprint("w", index)
		started := newWorker(l, shared, forkRandom())
		l.tasks.Go(func() { started.runOperations(ctx) })
	}
	for index, key := range l.popularKeys[len(l.popularKeys)-l.timedKeyCount:] {
		writer, writerRandom := session{l.recorder, l.stores[index%len(l.stores)], fmt.Sprint("t", index)}, forkRandom()
		l.tasks.Go(func() { l.runTimedWriter(ctx, writer, key, writerRandom) })
	}
	for index, store := range l.stores[1:] {
		if caller, isBigtable := store.(*bigtableStore); isBigtable && caller.usesGoogleRetries {
			writer, writerRandom := session{l.recorder, store, fmt.Sprint("r", index)}, forkRandom()
			l.tasks.Go(func() { l.runResendChecks(ctx, writer, writerRandom) })
		}
	}
	for _, address := range l.options.Client.Seeds {
		probeRandom := forkRandom()
		l.tasks.Go(func() { l.probeServer(ctx, address, tableID, probeRandom) })
	}
	l.regionCount.Store(initialRegionCount)
	for range regionActorCount {
		actionRandom := forkRandom()
		l.regionActions.Go(func() {
			l.runRegionActions(ctx, actionRandom, l.administrator.Table(l.options.Table), l.popularKeys, &l.regionCount)
		})
	}
	// The second client's connections fail.
	for index, store := range l.stores[1:min(len(l.stores), 3)] {
		ingester := newWorker(l, session{l.recorder, store, fmt.Sprint("ingester", index)}, forkRandom())
		l.tasks.Go(func() { ingester.runIngestions(ctx) })
	}
	snapshotRandom := forkRandom()
	l.tasks.Go(func() { l.runSnapshotChecks(ctx, snapshotRandom) })
	if l.options.HasReadings {
		return l.startReadings(ctx, forkRandom)
	}
	return nil
}

func formatRowKey(index int) string { return fmt.Sprintf("row%05d", index) }

func hasLossyNetwork(clientIndex int) bool { return clientIndex%2 == 1 }

func (l *Load) openSession(name string, config client.Config, clientIndex int) (session, error) {
	store, err := l.options.OpenStore(config, l.options.Table, l.options.GatewayAddress, clientIndex)
	if err == nil {
		l.stores = append(l.stores, store)
	}
	return session{l.recorder, store, name}, err
}

func (l *Load) listFamilies() (families []client.Family) {
	for _, name := range []string{leftFamily, rightFamily, stateFamily} {
		family := client.Family{Name: name, MaxVersions: 1}
		if l.hasTTL {
			family.TTL = tableTTL
		}
		families = append(families, family)
	}
	return families
}

// createTable creates the table, writes every row and returns the table's id.
func (l *Load) createTable(ctx context.Context) (uint64, error) {
	keys := l.recorder.history.Keys
	spec := client.TableSpec{Name: l.options.Table, Families: l.listFamilies()}
	for _, key := range selectEvenly(keys, initialRegionCount)[1:] {
		spec.SplitKeys = append(spec.SplitKeys, []byte(key))
	}
	if err := l.administrator.CreateTable(ctx, spec); err != nil {
		return 0, err
	}
	var err error
	l.clusterClock, err = measureClusterClock(ctx, l.administrator.Table(spec.Name), keys[0])
	if err != nil {
		return 0, fmt.Errorf("measure the cluster's time: %w", err)
	}
	for batch := range slices.Chunk(keys, batchSize) {
		var writes []Write
		for _, key := range batch {
			writes = append(writes, Write{Key: key, Mutation: history.Mutation{Action: history.ActionReplace, Value: "initial-" + key}})
		}
		if err := l.tableSession.writeRows(ctx, writes...); err != nil {
			return 0, fmt.Errorf("preload table %s: %w", spec.Name, err)
		}
	}
	info, err := l.administrator.Table(spec.Name).Describe(ctx)
	return info.ID, err
}

// RecordEvent notes a fault, or its end, in the history.
func (l *Load) RecordEvent(kind, detail string) { l.recorder.recordEvent(kind, detail) }

// EventAcceptLoss is the event of AcceptDataLoss.
const EventAcceptLoss = "accept_data_loss"

// AcceptDataLoss declares the disks of names gone. A change feed may then end with a discontinuity.
func (l *Load) AcceptDataLoss(ctx context.Context, names []string) {
	l.RecordEvent(EventAcceptLoss, strings.Join(names, ","))
	l.begunLossCount.Add(1)
	defer l.endedLossCount.Add(1)
	if _, err := l.administrator.DeclareGone(ctx, client.Declaration{Names: names, AcceptDataLoss: true}); err != nil {
		l.RecordEvent(eventFailedAction, EventAcceptLoss+": "+err.Error())
	}
}

// RecordFailure has the checker judge the error of a call outside the load's rows.
func (l *Load) RecordFailure(caller string, err error) {
	l.recorder.recordOperation(history.Operation{Kind: history.KindOther, Client: caller, Call: l.recorder.getTime()}, err)
}

// WaitUntilAvailable returns nil once it has read the whole table and written to
// every part of it.
func (l *Load) WaitUntilAvailable(ctx context.Context) error {
	return l.retryTableOperation(ctx, func(ctx context.Context) error {
		var writes []Write
		for _, key := range selectEvenly(l.recorder.history.Keys, sampledRowCount) {
			writes = append(writes, Write{Key: key, Mutation: history.Mutation{Action: history.ActionIncrement, Delta: 1}, RequestID: l.issueRequestID()})
		}
		if err := l.tableSession.scanRange(ctx, history.Range{}, 0); err != nil {
			return err
		}
		return l.tableSession.writeRows(ctx, writes...)
	})
}

// Finish stops the load, reads every row by both scan directions and by gets,
// waits for the region actions in progress, and closes the clients. A final read
// that fails until ctx ends is recorded as an error.
func (l *Load) Finish(ctx context.Context) *history.History {
	defer l.closeClients()
	defer l.awaitRegionActions(ctx)
	l.stopTasks()
	call := l.recorder.getTime()
	err := l.retryTableOperation(ctx, func(ctx context.Context) error {
		err := errors.Join(l.tableSession.scanRange(ctx, history.Range{}, 0), l.tableSession.scanRange(ctx, history.Range{Reverse: true}, 0))
		for batch := range slices.Chunk(l.recorder.history.Keys, batchSize) {
			if err == nil {
				err = l.tableSession.readRows(ctx, batch...)
			}
		}
		if err == nil && l.changes != nil && l.changes.model != nil {
			err = l.changes.catchUp(ctx)
		}
		if err == nil && l.readings != nil {
			err = l.readings.checkAllRows(ctx, l.administrator)
		}
		return err
	})
	if err != nil {
		l.recorder.recordOperation(history.Operation{Kind: history.KindScan, Client: l.tableSession.name, Call: call},
			errors.New("final read of the table: "+err.Error()))
	}
	return &l.recorder.history
}

// retryTableOperation calls operation until it succeeds or ctx ends.
func (l *Load) retryTableOperation(ctx context.Context, operation func(context.Context) error) error {
	for {
		attemptCtx, cancel := context.WithTimeout(ctx, operationTimeout)
		err := operation(attemptCtx)
		cancel()
		if err == nil || !clock.Sleep(ctx, time.Second) {
			return err
		}
	}
}

func (l *Load) stopTasks() {
	l.stop()
	l.tasks.Wait()
}

// awaitRegionActions cancels the region actions that are in progress when ctx ends.
func (l *Load) awaitRegionActions(ctx context.Context) {
	defer l.cancelRegionActions()
	defer context.AfterFunc(ctx, l.cancelRegionActions)()
	l.regionActions.Wait()
}

func (l *Load) closeClients() {
	l.administrator.Close()
	for _, store := range l.stores {
		store.Close()
	}
}

// drawPause returns a random duration with the given mean.
func drawPause(random *rand.Rand, mean time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(2 * mean)))
}

// selectEvenly returns the first key and up to count-1 more at equal distances.
func selectEvenly(keys []string, count int) []string {
	selected := make([]string, count)
	for index := range selected {
		selected[index] = keys[index*len(keys)/count]
	}
	return slices.Compact(selected)
}
