package replicate

import (
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/consumer"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

const tableName = "meters"

type site struct {
	*memcluster.Cluster
	client *client.Client
	table  *client.Table
}

type fixture struct {
	*testing.T
	source, destination site
}

func startSite(t *testing.T, options memcluster.Options) site {
	options.ServerCount, options.CoordinatorCount = 4, 1
	cluster := memcluster.Start(t, options)
	connection := cluster.OpenClient()
	return site{cluster, connection, connection.Table(tableName)}
}

func runSites(t *testing.T, check func(*fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t, startSite(t, memcluster.Options{}), startSite(t, memcluster.Options{})}
		require.NoError(t, f.source.client.CreateTable(t.Context(), client.TableSpec{
			Name: tableName, Families: []client.Family{{Name: "a", MaxVersions: 2}, {Name: "b"}}, SplitKeys: [][]byte{[]byte("3"), []byte("6")}, ChangeRetention: time.Minute,
		}))
		f.putRow(f.source.table, "0", "first")
		check(f)
	})
}

func newPut(key, value string) *client.Mutation {
	return client.NewMutation([]byte(key)).Set("a", "q", []byte(value))
}

func (f *fixture) putRow(table *client.Table, key, value string) {
	_, err := table.Mutate(f.Context(), newPut(key, value))
	require.NoError(f, err)
}

func (f *fixture) scanRows(table *client.Table) (rows []client.Row) {
	for row, err := range table.Scan(f.Context(), client.Range{}, client.ScanOptions{}) {
		require.NoError(f, err)
		rows = append(rows, row.Clone())
	}
	return rows
}

func (f *fixture) requireEqualTables() {
	f.Helper()
	require.Equal(f, f.scanRows(f.source.table), f.scanRows(f.destination.table))
}

func newOptions(isOnce bool) Options {
	return Options{Monitor: &consumer.Monitor{Logger: slog.New(slog.DiscardHandler)}, IsOnce: isOnce}
}

func (f *fixture) runOnce() error {
	return Run(f.Context(), f.source.client, f.destination.client, tableName, newOptions(true))
}

func (f *fixture) startProcess() <-chan error {
	result := make(chan error, 1)
	go func() {
		result <- Run(f.Context(), f.source.client, f.destination.client, tableName, newOptions(false))
	}()
	time.Sleep(3 * time.Second)
	return result
}

func (f *fixture) acquireWriter() *copyWriter {
	r := &replicator{Options: newOptions(false), source: f.source.client, destination: f.destination.client, tableName: tableName, ownTokens: map[uint64]bool{}}
	r.history = consumer.NewHistoryGuard(r.source)
	writer, err := r.acquireCopy(f.Context())
	require.NoError(f, err)
	return writer
}

// writeAtRandom applies every kind of change to ten rows, with few distinct timestamps.
func (f *fixture) writeAtRandom(random *rand.Rand) {
	key := []byte(fmt.Sprint(random.IntN(10)))
	if random.IntN(12) == 0 {
		require.NoError(f, f.source.table.DeleteRange(f.Context(), client.Range{Start: key, End: []byte(fmt.Sprint(random.IntN(10)))}))
		return
	}
	mutation := client.NewMutation(key)
	for range 1 + random.IntN(3) {
		family, qualifier, value := []string{"a", "b"}[random.IntN(2)], []string{"", "q"}[random.IntN(2)], []byte(fmt.Sprint(random.Uint32()))
		switch random.IntN(14) {
		case 0:
			mutation.DeleteRow()
		case 1:
			mutation.DeleteFamily(family)
		case 2:
			mutation.DeleteColumn(family, qualifier)
		case 3:
			mutation.DeleteVersions(family, qualifier, 1, 3)
		case 4:
			mutation.Append(family, qualifier, value)
		default:
			mutation.SetAt(family, qualifier, random.Int64N(5), value)
		}
	}
	_, err := f.source.table.Mutate(f.Context(), mutation)
	require.NoError(f, err)
}

func TestCopyEqualsTheSourceAfterRandomChanges(t *testing.T) {
	runSites(t, func(f *fixture) {
		random := rand.New(rand.NewPCG(1, 2))
		for step := range 60 {
			for range random.IntN(80) {
				f.writeAtRandom(random)
			}
			switch step % 10 {
			case 3:
				require.NoError(t, f.source.table.Alter(f.Context(), client.TableChange{SetFamilies: []client.Family{{Name: "a", MaxVersions: 1 + step/10%3}}}))
			case 5:
				require.NoError(t, f.source.table.Alter(f.Context(), client.TableChange{DropFamilies: []string{"b"}}))
				require.NoError(t, f.source.table.Alter(f.Context(), client.TableChange{SetFamilies: []client.Family{{Name: "b"}}}))
			case 7:
				require.NoError(t, f.source.table.CreateSnapshot(f.Context(), fmt.Sprint("snapshot", step)))
			case 9:
				require.NoError(t, f.source.table.RestoreRange(f.Context(), fmt.Sprint("snapshot", step-2), client.Range{Start: []byte("2"), End: []byte("7")}))
			}
			for range random.IntN(20) {
				f.writeAtRandom(random)
			}
			require.NoError(t, f.runOnce())
			f.requireEqualTables()
		}
	})
}

func TestLargeRoundsAndRowsAreCopied(t *testing.T) {
	runSites(t, func(f *fixture) {
		require.NoError(t, f.runOnce())
		var mutations []*client.Mutation
		for index := range 12_000 {
			mutations = append(mutations, newPut(fmt.Sprint(index%5000), fmt.Sprint(index)))
		}
		wide := client.NewMutation([]byte("5")).DeleteRow()
		for index := range 3 {
			wide.Set("b", fmt.Sprint(index), make([]byte, 5<<20))
		}
		_, err := f.source.table.MutateBatch(f.Context(), append(mutations, wide))
		require.NoError(t, err)
		require.NoError(t, f.runOnce())
		f.requireEqualTables()
	})
}

func TestCopyRefusesEveryOtherWriterUntilItIsPromoted(t *testing.T) {
	runSites(t, func(f *fixture) {
		ctx, copied, process := f.Context(), f.destination.table, f.startProcess()
		require.NoError(t, copied.CreateSnapshot(ctx, "snapshot"))
		rows := func([]byte) iter.Seq2[*client.Mutation, error] {
			return func(yield func(*client.Mutation, error) bool) { yield(newPut("1", "ingested"), nil) }
		}
		writes := map[string]func() error{
			"mutate":       func() error { _, err := copied.Mutate(ctx, newPut("1", "v")); return err },
			"batch":        func() error { _, err := copied.MutateBatch(ctx, []*client.Mutation{newPut("1", "v")}); return err },
			"delete range": func() error { return copied.DeleteRange(ctx, client.Range{}) },
			"ingest":       func() error { return copied.Ingest(ctx, client.SortedRun{Rows: rows}) },
			"restore":      func() error { return copied.RestoreRange(ctx, "snapshot", client.Range{}) },
			"repair clock": func() error { return copied.RepairClocks(ctx) },
			"alter":        func() error { return copied.Alter(ctx, client.TableChange{SetFamilies: []client.Family{{Name: "c"}}}) },
		}
		for name, write := range writes {
			err := write()
			require.ErrorIs(t, err, client.ErrInvalid, name)
			require.ErrorContains(t, err, "table promote", name)
		}
		f.putRow(f.source.table, "7", "second")
		writeTime := time.Now()
		time.Sleep(2 * time.Second)
		f.requireEqualTables()

		promotion, err := Promote(ctx, f.destination.client, tableName)
		require.NoError(t, err)
		require.WithinRange(t, promotion.CompleteUntil, writeTime, time.Now())
		require.Empty(t, promotion.PartialKeys)
		require.ErrorIs(t, <-process, ErrSuperseded)
		for name, write := range writes {
			require.NoError(t, write(), name)
		}
		require.ErrorIs(t, f.runOnce(), client.ErrAlreadyExists)

		// The way back.
		require.NoError(t, copied.Alter(ctx, client.TableChange{ChangeRetention: new(time.Hour)}))
		require.NoError(t, f.source.table.Drop(ctx))
		f.source, f.destination = f.destination, f.source
		require.NoError(t, f.runOnce())
		f.requireEqualTables()
	})
}

func TestLaterProcessEndsAnEarlierOne(t *testing.T) {
	runSites(t, func(f *fixture) {
		first := f.startProcess()
		f.startProcess()
		require.Len(t, first, 1)
		require.ErrorIs(t, <-first, ErrSuperseded)
		f.putRow(f.source.table, "7", "second")
		time.Sleep(time.Second)
		f.requireEqualTables()
	})
}

func TestEarlierWriterChangesNothing(t *testing.T) {
	runSites(t, func(f *fixture) {
		for _, isPromoted := range []bool{false, true} {
			earlier := f.acquireWriter()
			if isPromoted {
				_, err := Promote(f.Context(), f.destination.client, tableName)
				require.NoError(t, err)
			} else {
				require.NoError(t, f.runOnce())
			}
			for _, change := range []client.Change{
				{Kind: client.ChangeDelete, Key: []byte("0"), DeletesRow: true}, {Kind: client.ChangeDeleteRange}, {Kind: client.ChangeFamilies, SchemaVersion: 9},
			} {
				require.ErrorIs(t, earlier.table.ApplyChanges(f.Context(), []client.Change{change}), client.ErrInvalid)
			}
			require.ErrorIs(t, earlier.storeFinalProgress(f.Context()), client.ErrConflict)
			f.requireEqualTables()
		}
	})
}

func TestNewTokenWaitsForServersWithAnOldCatalog(t *testing.T) {
	runSites(t, func(f *fixture) {
		require.NoError(t, f.runOnce())
		for _, key := range []string{"0", "3", "6"} {
			owner := f.destination.FindOwner(tableName, []byte(key))
			f.destination.Fabric.SetLinkDelay("coordinator-1", owner, 0, 100*time.Millisecond)
			for range 20 {
				earlier := f.acquireWriter()
				f.acquireWriter()
				require.ErrorIs(t, earlier.table.DeleteRange(f.Context(), client.Range{Start: []byte(key), End: []byte(key + "0")}), client.ErrInvalid)
			}
			f.destination.Fabric.SetLinkDelay("coordinator-1", owner, 0, 0)
		}
	})
}

// The copy's own feed shows every state of its rows, however short.
func TestRepeatedRoundShowsNoEarlierState(t *testing.T) {
	runSites(t, func(f *fixture) {
		ctx, writer := f.Context(), f.acquireWriter()
		large := string(make([]byte, 200<<10)) // Each page then ends after two puts.
		f.putRow(f.source.table, "1", large)
		f.putRow(f.source.table, "1", large)
		_, err := f.source.table.Mutate(ctx, client.NewMutation([]byte("1")).DeleteRow())
		require.NoError(t, err)
		require.NoError(t, f.source.table.DeleteRange(ctx, client.Range{Start: []byte("4"), End: []byte("5")}))
		f.putRow(f.source.table, "4", "after the range")
		round := &client.ChangeBatch{}
		for batch, err := range f.source.table.ReadChanges(ctx, writer.progress.Applied, client.ChangeOptions{}) {
			require.NoError(t, err)
			round.Changes, round.Cursor = append(round.Changes, batch.Changes...), batch.Cursor
		}
		require.NoError(t, writer.applyRound(ctx, round))

		require.NoError(t, f.destination.table.Alter(ctx, client.TableChange{ChangeRetention: new(time.Hour)}))
		require.NoError(t, f.runOnce())
		f.requireEqualTables()
		var repeated []string
		for batch, err := range f.destination.table.ReadChanges(ctx, client.NewChangeCursor(client.Range{}, 0), client.ChangeOptions{}) {
			require.NoError(t, err)
			for _, change := range batch.Changes {
				repeated = append(repeated, fmt.Sprintf("%s %s", change.Kind, change.Key))
			}
		}
		require.ElementsMatch(t, []string{"delete 1", "put 4"}, repeated)
	})
}

func TestReplicationFailsOutsideTheRetention(t *testing.T) {
	runSites(t, func(f *fixture) {
		require.NoError(t, f.runOnce())
		time.Sleep(2 * time.Minute)
		require.ErrorIs(t, f.runOnce(), client.ErrChangesExpired)
		require.NoError(t, f.destination.table.Drop(f.Context()))
		require.NoError(t, f.runOnce())

		require.NoError(t, f.source.table.Drop(f.Context()))
		require.NoError(t, f.source.table.Undrop(f.Context()))
		require.ErrorIs(t, f.runOnce(), client.ErrDiscontinuity)
		require.NoError(t, f.destination.client.Table(ProgressTableName).Purge(f.Context()))
		require.ErrorContains(t, f.runOnce(), "missing or damaged")
	})
}

func TestUnsuitableClustersAreRefused(t *testing.T) {
	runSites(t, func(f *fixture) {
		require.ErrorIs(t, Run(f.Context(), f.source.client, f.source.client, tableName, newOptions(true)), client.ErrAlreadyExists)
		require.NoError(t, f.source.table.Alter(f.Context(), client.TableChange{ChangeRetention: new(time.Duration)}))
		require.ErrorContains(t, f.runOnce(), "--change-retention")
	})
}

func TestReplicationOutlastsAnOutageOfEitherCluster(t *testing.T) {
	runSites(t, func(f *fixture) {
		require.NoError(t, f.source.table.Alter(f.Context(), client.TableChange{ChangeRetention: new(time.Hour)}))
		f.startProcess()
		for _, failed := range []site{f.destination, f.source} {
			failed.Fabric.Isolate(memcluster.ClientHost)
			time.Sleep(90 * time.Second)
			failed.Fabric.Heal()
			f.putRow(f.source.table, "7", time.Now().String())
			time.Sleep(20 * time.Second)
			f.requireEqualTables()
		}
	})
}

// readCopyChanges calls apply, and returns the writes that the copy has taken meanwhile.
func (f *fixture) readCopyChanges(apply func()) (changes []client.Change) {
	require.NoError(f, f.destination.table.Alter(f.Context(), client.TableChange{ChangeRetention: new(time.Hour)}))
	apply()
	for batch, err := range f.destination.table.ReadChanges(f.Context(), client.NewChangeCursor(client.Range{}, 0), client.ChangeOptions{}) {
		require.NoError(f, err)
		changes = append(changes, batch.Changes...)
	}
	return changes
}

func newLargeMutation(key, qualifierPrefix string, cellCount, valueBytes int) *client.Mutation {
	mutation := client.NewMutation([]byte(key))
	for index := range cellCount {
		mutation.Set("b", fmt.Sprint(qualifierPrefix, index), make([]byte, valueBytes))
	}
	return mutation
}

func TestLargestMutationIsOneWriteInTheCopy(t *testing.T) {
	runSites(t, func(f *fixture) {
		require.NoError(t, f.runOnce())
		changes := f.readCopyChanges(func() {
			_, err := f.source.table.Mutate(f.Context(), newLargeMutation("5", "q", 31, 1<<20))
			require.NoError(t, err)
			require.NoError(t, f.runOnce())
		})
		require.Equal(t, 1, len(changes))
		require.Equal(t, 31, len(changes[0].Cells))
	})
}

func TestPromotionNamesTheKeysOfAnUnfinishedWrite(t *testing.T) {
	restoredKeys := client.Range{Start: []byte("4"), End: []byte("5")}
	restoreRows := func(rowCount int) func(*fixture) {
		return func(f *fixture) {
			for index := range rowCount {
				f.putRow(f.source.table, fmt.Sprint("4", index), string(make([]byte, 200<<10)))
			}
			require.NoError(f, f.source.table.CreateSnapshot(f.Context(), "snapshot"))
			require.NoError(f, f.runOnce())
			require.NoError(f, f.source.table.RestoreRange(f.Context(), "snapshot", restoredKeys))
		}
	}
	for name, write := range map[string]func(*fixture){
		"restore in one round": restoreRows(1), "restore in several rounds": restoreRows(8),
	} {
		t.Run(name, func(t *testing.T) {
			runSites(t, func(f *fixture) {
				require.NoError(f, f.runOnce())
				write(f)
				writer, roundCount := f.acquireWriter(), 0
				for batch, err := range writer.source.ReadChanges(f.Context(), writer.progress.Applied, client.ChangeOptions{}) {
					require.NoError(f, err)
					require.NoError(f, writer.applyRound(f.Context(), batch))
					if roundCount++; roundCount == 2 {
						break
					}
				}
				promotion, err := Promote(f.Context(), f.destination.client, tableName)
				require.NoError(f, err)
				require.NotEmpty(f, promotion.PartialKeys)
				for _, keys := range promotion.PartialKeys {
					require.True(f, keys.Contains([]byte("40")), "%q", keys)
				}
			})
		})
	}
}

func TestCopyHasTheCellsOfARaisedTTL(t *testing.T) {
	runSites(t, func(f *fixture) {
		setTTL := func(ttl time.Duration) {
			families := []client.Family{{Name: "a", MaxVersions: 2, TTL: ttl}, {Name: "b", TTL: 2 * ttl}}
			require.NoError(t, f.source.table.Alter(f.Context(), client.TableChange{SetFamilies: families, ChangeRetention: new(time.Hour)}))
		}
		setTTL(time.Minute)
		timestamp := time.Now().UnixMicro()
		overwriteCell := func(value string) {
			_, err := f.source.table.Mutate(f.Context(), client.NewMutation([]byte("8#")).SetAt("b", "q", timestamp, []byte(value)))
			require.NoError(t, err)
		}
		overwriteCell("1")
		for index := range 20 {
			_, err := f.source.table.Mutate(f.Context(), newLargeMutation(fmt.Sprint(index), "q", 2, 300<<10).Set("a", "q", nil))
			require.NoError(t, err)
		}
		require.NoError(t, f.runOnce())
		f.putRow(f.source.table, "7", "not copied before it expires")
		setTTL(time.Hour)
		for range 8 { // The writes that follow then take later rounds than the raise.
			f.putRow(f.source.table, "9", string(make([]byte, 300<<10)))
		}
		overwriteCell("2")
		f.putRow(f.source.table, "9", string(make([]byte, 300<<10)))
		overwriteCell("3")
		time.Sleep(130 * time.Second)

		var values []string
		for _, change := range f.readCopyChanges(func() { require.NoError(t, f.runOnce()) }) {
			if string(change.Key) == "8#" {
				values = append(values, string(change.Cells[0].Value))
			}
		}
		require.Equal(t, []string{"2", "3"}, values)
		require.Equal(t, len(f.scanRows(f.source.table)), len(f.scanRows(f.destination.table)))
		f.requireEqualTables()
	})
}

func TestDataLossInTheDestinationEndsTheReplication(t *testing.T) {
	runSites(t, func(f *fixture) {
		ctx := f.Context()
		require.NoError(t, f.source.table.Alter(ctx, client.TableChange{ChangeRetention: new(time.Hour)}))
		require.NoError(t, f.runOnce())
		names := slices.Sorted(maps.Keys(f.destination.Servers))
		f.destination.KillServer(names[0])
		time.Sleep(10 * time.Second)
		_, err := f.destination.client.DeclareGone(ctx, client.Declaration{Names: names[:1]})
		require.NoError(t, err)
		require.NoError(t, f.runOnce(), "the declaration has lost nothing")

		progressRow := f.scanRows(f.destination.client.Table(ProgressTableName))[0]
		for _, name := range names[1:] {
			f.destination.KillServer(name)
		}
		for index := range 3 {
			f.destination.StartServer(fmt.Sprint("server-", 5+index))
		}
		time.Sleep(30 * time.Second)
		f.destination.client = f.destination.OpenClient()
		_, err = f.destination.client.DeclareGone(ctx, client.Declaration{Names: names[1:], AcceptDataLoss: true})
		require.NoError(t, err)
		// In a larger cluster, other servers would have kept the progress.
		require.NoError(t, f.destination.client.Table(ProgressTableName).ApplyChanges(ctx, []client.Change{{Kind: client.ChangePut, Key: progressRow.Key, Cells: progressRow.Cells}}))
		require.ErrorContains(t, f.runOnce(), "has accepted a data loss")
		promotion, err := Promote(ctx, f.destination.client, tableName)
		require.NoError(t, err)
		require.Equal(t, Promotion{WasFollower: true, MayHaveLostData: true}, promotion)
	})
}
