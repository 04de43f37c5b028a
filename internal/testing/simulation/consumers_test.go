package simulation

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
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
	"github.com/kobalt-grid/regiondb/internal/frontend/backup"
	"github.com/kobalt-grid/regiondb/internal/frontend/consumer"
	"github.com/kobalt-grid/regiondb/internal/frontend/replicate"
	"github.com/kobalt-grid/regiondb/internal/protocol/objectstore"
	"github.com/kobalt-grid/regiondb/internal/testing/fault"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

// consumerRetention outlasts every clock step of the simulation.
const consumerRetention = 5 * 365 * 24 * time.Hour

// consumerProcess runs a consumer with clients of its own, which freeze or die at a chosen send.
type consumerProcess struct {
	monitor *consumer.Monitor
	// The process freezes when remainingSendCount reaches zero, until resumed is closed.
	remainingSendCount atomic.Int64
	resumed, ended     chan struct{}
	isKilled           atomic.Bool
	cancel             context.CancelFunc
	err                error
}

type processNetwork struct {
	client.Network
	process *consumerProcess
}

type processConnection struct {
	net.Conn
	process *consumerProcess
}

func (n processNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := n.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return processConnection{connection, n.process}, nil
}

func (c processConnection) Write(data []byte) (int, error) {
	if c.process.remainingSendCount.Add(-1) < 0 {
		<-c.process.resumed
	}
	if c.process.isKilled.Load() {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(data)
}

func startConsumer(t *testing.T, sendCount int64, configs []client.Config, run func(context.Context, []*client.Client, *consumer.Monitor) error) *consumerProcess {
	ctx, cancel := context.WithCancel(t.Context())
	p := &consumerProcess{monitor: &consumer.Monitor{Logger: slog.New(slog.DiscardHandler)}, resumed: make(chan struct{}), ended: make(chan struct{}), cancel: cancel}
	p.remainingSendCount.Store(sendCount)
	var clients []*client.Client
	for _, config := range configs {
		config.Network = processNetwork{config.Network, p}
		opened, err := client.Open(config)
		require.NoError(t, err)
		clients = append(clients, opened)
	}
	go func() {
		defer close(p.ended)
		p.err = run(ctx, clients, p.monitor)
		for _, opened := range clients {
			opened.Close()
		}
	}()
	return p
}

func (p *consumerProcess) killProcess() {
	p.isKilled.Store(true)
	p.cancel()
	select {
	case <-p.resumed:
	default:
		close(p.resumed)
	}
	<-p.ended
}

// disturbConsumers writes to table during the rounds of faults, and starts one consumer after
// another. Each freezes at a random send, and is killed or resumes while its successors run.
func (s *simulation) disturbConsumers(table *client.Table, start func(sendCount int64) *consumerProcess) {
	ctx, stopWriter := context.WithCancel(s.t.Context())
	var writer sync.WaitGroup
	writerRandom := s.random.ForkRandom()
	writer.Go(func() {
		for generation := int64(1); clock.Sleep(ctx, s.timeScale*40*time.Millisecond); generation++ {
			assert.NoError(s.t, s.changeScriptRows(s.t.Context(), table, generation, writerRandom))
		}
	})
	var processes []*consumerProcess
	var endings sync.WaitGroup
	s.repeatDuringRounds(2*time.Second, func(_ context.Context, random fault.Random) error {
		process, isKilled, delay := start(int64(random.IntN(150))), random.IntN(2) == 0, random.DrawDuration(4*time.Second)
		processes = append(processes, process)
		endings.Go(func() {
			time.Sleep(s.timeScale * (time.Second + delay))
			if !isKilled {
				close(process.resumed)
				time.Sleep(s.timeScale * delay)
			}
			select {
			case <-process.ended:
				// A process that cannot reach a cluster at its start ends by design.
				if process.monitor.GetWatermark() != 0 && !errors.Is(process.err, replicate.ErrSuperseded) {
					s.t.Errorf("a consumer has ended: %v", process.err)
				}
			default:
			}
			process.killProcess()
		})
		return nil
	})
	stopWriter()
	writer.Wait()
	endings.Wait()
	require.NotEmpty(s.t, processes)
}

// changeScriptRows writes generation to some rows, deletes others, and sometimes a range.
func (s *simulation) changeScriptRows(ctx context.Context, table *client.Table, generation int64, random fault.Random) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	if start := random.IntN(8 * scriptRowCount); start < scriptRowCount {
		return table.DeleteRange(ctx, client.Range{Start: formatScriptKey(start), End: formatScriptKey(start + 5)})
	}
	var mutations []*client.Mutation
	for index := range scriptRowCount {
		switch mutation := client.NewMutation(formatScriptKey(index)).DeleteRow(); random.IntN(4) {
		case 0:
			mutations = append(mutations, mutation)
		case 1:
			mutations = append(mutations, mutation.Set("f", "q", []byte(formatGeneration(generation))))
		}
	}
	return s.writeMutations(ctx, table, mutations...)
}

func createFollowedTable(t *testing.T, cluster *client.Client) *client.Table {
	spec := newScriptTable(client.Family{Name: "f", MaxVersions: 1})
	spec.ChangeRetention = consumerRetention
	require.NoError(t, cluster.CreateTable(t.Context(), spec))
	return cluster.Table(scriptTableName)
}

// replayScriptRows returns the rows after the table's changes up to instant. It fails if a
// row returns to a generation that was overwritten or deleted.
func replayScriptRows(t *testing.T, table *client.Table, instant int64) map[string][]string {
	rows, lastGenerations := map[string][]string{}, map[string]string{}
	for batch, err := range table.ReadChanges(t.Context(), client.NewChangeCursor(client.Range{}, 0), client.ChangeOptions{}) {
		require.NoError(t, err)
		for _, change := range slices.DeleteFunc(batch.Changes, func(change client.Change) bool { return change.Time > instant }) {
			switch key := string(change.Key); change.Kind {
			case client.ChangePut:
				generation := string(change.Cells[0].Value)
				require.True(t, generation > lastGenerations[key] || slices.Contains(rows[key], generation), "%s returns to %s after %s", key, generation, lastGenerations[key])
				rows[key], lastGenerations[key] = []string{generation}, generation
			case client.ChangeDelete:
				delete(rows, key)
			case client.ChangeDeleteRange:
				for index := range scriptRowCount {
					if change.Keys.Contains(formatScriptKey(index)) {
						delete(rows, string(formatScriptKey(index)))
					}
				}
			default:
			}
		}
	}
	return rows
}

func requireValues(t *testing.T, expected map[string][]string, table *client.Table) {
	rows, err := scanValues(t.Context(), table)
	require.NoError(t, err)
	require.Equal(t, expected, rows)
}

func TestCopyUnderFaultsNeverShowsAnEarlierRow(t *testing.T) {
	for _, faultySite := range []string{"source", "destination"} {
		t.Run(faultySite, func(t *testing.T) {
			runSeeds(t, Options{}, func(s *simulation) {
				t, ctx := s.t, s.t.Context()
				configs := []client.Config{s.GetClientConfig(), memcluster.Start(t, memcluster.Options{ServerCount: 3}).GetClientConfig()}
				if faultySite == "destination" {
					slices.Reverse(configs)
				}
				source, destination := s.openClient(configs[0]), s.openClient(configs[1])
				catchUp := func() error {
					return replicate.Run(ctx, source, destination, scriptTableName, replicate.Options{Monitor: &consumer.Monitor{Logger: slog.New(slog.DiscardHandler)}, IsOnce: true})
				}
				table, copied := createFollowedTable(t, source), destination.Table(scriptTableName)
				require.NoError(t, catchUp())
				// The copy's own feed shows every state of its rows.
				require.NoError(t, copied.Alter(ctx, client.TableChange{ChangeRetention: new(consumerRetention)}))
				s.disturbConsumers(table, func(sendCount int64) *consumerProcess {
					return startConsumer(t, sendCount, configs, func(ctx context.Context, clients []*client.Client, monitor *consumer.Monitor) error {
						return replicate.Run(ctx, clients[0], clients[1], scriptTableName, replicate.Options{Monitor: monitor})
					})
				})
				require.NoError(t, catchUp())
				expected := replayScriptRows(t, copied, math.MaxInt64)
				requireValues(t, expected, copied)
				requireValues(t, expected, table)
			})
		})
	}
}

func TestContinuousBackupUnderFaultsRestoresEachInstant(t *testing.T) {
	runSeeds(t, Options{}, func(s *simulation) {
		t, ctx := s.t, s.t.Context()
		table, store, configs := createFollowedTable(t, s.client), objectstore.Directory(t.TempDir()), []client.Config{s.GetClientConfig()}
		startFollower := func(sendCount int64) *consumerProcess {
			return startConsumer(t, sendCount, configs, func(ctx context.Context, clients []*client.Client, monitor *consumer.Monitor) error {
				return backup.Follow(ctx, clients[0], scriptTableName, store, backup.FollowOptions{Monitor: monitor, BackupInterval: s.timeScale * 10 * time.Second})
			})
		}
		s.disturbConsumers(table, startFollower)
		last := startFollower(1 << 40)
		time.Sleep(10 * time.Second)
		last.killProcess()
		_, err := backup.Prune(ctx, store, 1+s.random.IntN(4), false)
		require.NoError(t, err)

		secondCluster := memcluster.Start(t, memcluster.Options{ServerCount: 3}).OpenClient()
		restored, err := backup.Restore(ctx, secondCluster, "latest", store, backup.RestoreOptions{})
		require.NoError(t, err)
		expected := replayScriptRows(t, table, restored.Time.UnixMicro())
		requireValues(t, expected, secondCluster.Table("latest"))
		if !s.hasClockSkew() { // Otherwise the last changes of some regions may be ahead of the others' watermark.
			requireValues(t, expected, table)
		}
		backups, err := backup.List(ctx, store)
		require.NoError(t, err)
		for index, info := range slices.DeleteFunc(backups, func(info backup.Info) bool { return info.CoveredFrom.IsZero() }) {
			name, instant := fmt.Sprint("restored", index), info.CoveredFrom.Add(s.random.DrawDuration(info.CoveredUntil.Sub(info.CoveredFrom)+1))
			_, err := backup.Restore(ctx, secondCluster, name, store, backup.RestoreOptions{At: instant})
			if err != nil && s.hasClockSkew() && strings.Contains(err.Error(), "twice") {
				continue
			}
			// The killed follower stored its last segment, of up to 3 s, without reading the table's attributes.
			if err != nil && strings.Contains(err.Error(), "the table's attributes") && info.CoveredUntil.Sub(instant) < 4*time.Second {
				_, err = backup.Restore(ctx, secondCluster, name, store, backup.RestoreOptions{ID: info.ID})
				require.NoError(t, err)
				_, err = backup.Restore(ctx, secondCluster, name, store, backup.RestoreOptions{ID: info.ID, At: instant, MayReplaceRows: true})
			}
			require.NoError(t, err)
			requireValues(t, replayScriptRows(t, table, instant.UnixMicro()), secondCluster.Table(name))
		}
		require.NotEmpty(t, backups)
	})
}
