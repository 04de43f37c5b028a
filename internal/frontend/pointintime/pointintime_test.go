package pointintime_test

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/frontend/pointintime"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
)

const tableName, family = "meters", "d"

type fixture struct {
	*memcluster.Cluster
	t      *testing.T
	client *client.Client
	table  *client.Table
	// beforeClone, if set, runs once before a restore clones its base.
	beforeClone atomic.Pointer[func()]
	// rejectsNewBases fails each transaction that creates a restore base.
	rejectsNewBases atomic.Bool
	// omitsFreezeTime stores each snapshot part without its FreezeTime, as a server of release 0.4.0 does.
	omitsFreezeTime atomic.Bool
}

func (f *fixture) interceptTxn(_ context.Context, txn *metastore.Txn, next func() (*metastore.TxnResult, error)) (*metastore.TxnResult, error) {
	for _, put := range txn.Puts {
		if f.rejectsNewBases.Load() && bytes.Contains([]byte(put.Key), []byte("@base-")) {
			return nil, metastore.ErrConflict
		}
		if f.omitsFreezeTime.Load() && bytes.HasPrefix([]byte(put.Key), []byte("snapshot-part/")) {
			part := &pb.SnapshotPart{}
			if err := metastore.DecodeValue(&metastore.Entry{Key: put.Key, Value: put.Value, Revision: 1}, part); err != nil {
				return nil, err
			}
			part.Manifest.FreezeTime = 0
			put.Value = metastore.EncodeValue(part)
		}
	}
	if len(txn.Puts) > 0 && bytes.Contains(txn.Puts[0].Value, []byte("restoring-")) { // The first is the audit record.
		if action := f.beforeClone.Swap(nil); action != nil {
			(*action)()
		}
	}
	return next()
}

// recordFinalization rewrites the cluster's id as an increase to cluster version 3 does, so the existing snapshots precede that version.
func (f *fixture) recordFinalization() {
	id, err := metastore.GetEntry(f.t.Context(), f.Metastore, "cluster/id")
	require.NoError(f.t, err)
	_, err = f.Metastore.Txn(f.t.Context(), &metastore.Txn{Puts: []*metastore.Entry{{Key: id.Key, Value: id.Value}}})
	require.NoError(f.t, err)
}

func runCluster(t *testing.T, retention time.Duration, test func(*testing.T, *fixture)) {
	runClusterAtVersion(t, clusterversion.Latest, retention, test)
}

func runClusterAtVersion(t *testing.T, version clusterversion.Version, retention time.Duration, test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t}
		f.Cluster = memcluster.Start(t, memcluster.Options{ServerCount: 4, ClusterVersion: version, Interceptor: f.interceptTxn})
		f.client = f.OpenClient()
		f.table = f.client.Table(tableName)
		require.NoError(t, f.client.CreateTable(t.Context(), client.TableSpec{
			Name: tableName, Families: []client.Family{{Name: family, MaxVersions: 2}}, SplitKeys: [][]byte{[]byte("row3")}, ChangeRetention: retention,
		}))
		test(t, f)
	})
}

func (f *fixture) putRow(key, value string) {
	_, err := f.table.Mutate(f.t.Context(), client.NewMutation([]byte(key)).Set(family, "q", []byte(value)))
	require.NoError(f.t, err)
}

func (f *fixture) scanRows(name string, keys client.Range) (rows []string) {
	for row, err := range f.client.Table(name).Scan(f.t.Context(), keys, client.ScanOptions{}) {
		require.NoError(f.t, err)
		rows = append(rows, fmt.Sprintf("%s %v", row.Key, row.Cells))
	}
	return rows
}

// getInstant returns a time after every earlier write and before every later one.
func getInstant() time.Time {
	time.Sleep(20 * time.Millisecond)
	defer time.Sleep(20 * time.Millisecond)
	return time.Now()
}

func (f *fixture) requireRows(instant time.Time, expected []string) {
	f.t.Helper()
	staging, err := pointintime.Stage(f.t.Context(), f.client, tableName, client.Range{}, instant)
	require.NoError(f.t, err)
	require.Equal(f.t, expected, f.scanRows(staging.Name, client.Range{}))
	require.NoError(f.t, staging.Discard(f.t.Context()))
}

func (f *fixture) requireRefusal(instant time.Time, message string) {
	f.t.Helper()
	_, err := pointintime.Stage(f.t.Context(), f.client, tableName, client.Range{}, instant)
	require.ErrorIs(f.t, err, pointintime.ErrNotCovered)
	require.ErrorContains(f.t, err, message)
	tables, err := f.client.ListTables(f.t.Context())
	require.NoError(f.t, err)
	require.Len(f.t, tables, 1)
}

func TestEveryInstantOfTheRetentionIsCovered(t *testing.T) {
	const retention, interval = 2 * time.Minute, 7 * time.Second
	runCluster(t, retention, func(t *testing.T, f *fixture) {
		var instants []time.Time
		var states [][]string
		for index := range 45 {
			instants, states = append(instants, getInstant()), append(states, f.scanRows(tableName, client.Range{}))
			oldest := max(len(instants)-int(retention/interval), 0)
			f.requireRows(instants[oldest], states[oldest])
			f.putRow(fmt.Sprint("row", index%7), fmt.Sprint(index))
			if index%5 == 4 {
				require.NoError(t, f.table.DeleteRange(t.Context(), client.Range{Start: []byte("row2"), End: []byte("row5")}))
				require.NoError(t, f.table.Compact(t.Context()))
			}
			time.Sleep(time.Until(instants[index].Add(interval)))
		}
		f.requireRefusal(time.Now().Add(-retention-time.Second), "not retained")
		snapshots, err := f.client.ListSnapshots(t.Context())
		require.NoError(t, err)
		require.LessOrEqual(t, len(snapshots), 7)
		require.NoError(t, f.table.Purge(t.Context()))
		time.Sleep(5 * time.Second)
		snapshots, err = f.client.ListSnapshots(t.Context())
		require.NoError(t, err)
		require.Empty(t, snapshots)
	})
}

func TestRangeRestoreCountsNewerRowsAndKeepsTheOthers(t *testing.T) {
	runCluster(t, time.Hour, func(t *testing.T, f *fixture) {
		for index := range 7 {
			f.putRow(fmt.Sprint("row", index), "old")
		}
		keys := client.Range{Start: []byte("row1"), End: []byte("row6")}
		instant, expected := getInstant(), f.scanRows(tableName, keys)
		require.NoError(t, f.table.DeleteRange(t.Context(), client.Range{Start: []byte("row3")}))
		for _, key := range []string{"row0", "row2", "row2a", "row4", "row7"} {
			f.putRow(key, "new")
		}
		expected = append(append(f.scanRows(tableName, client.Range{End: keys.Start}), expected...), f.scanRows(tableName, client.Range{Start: keys.End})...)
		staging, err := pointintime.Stage(t.Context(), f.client, tableName, keys, instant)
		require.NoError(t, err)
		difference, err := staging.CompareRows(t.Context(), f.table)
		require.NoError(t, err)
		require.Equal(t, pointintime.Difference{ReplacedRowCount: 2, DeletedRowCount: 1, ReturningRowCount: 2}, difference)
		beforeRestore, rowsBeforeRestore := getInstant(), f.scanRows(tableName, client.Range{})
		require.NoError(t, f.table.RestoreRange(t.Context(), staging.Name, keys))
		require.NoError(t, staging.Discard(t.Context()))
		require.Equal(t, expected, f.scanRows(tableName, client.Range{}))
		f.requireRows(getInstant(), expected)
		f.requireRows(beforeRestore, rowsBeforeRestore)
	})
}

func TestRestoreHasTheFamiliesOfItsInstant(t *testing.T) {
	runCluster(t, time.Hour, func(t *testing.T, f *fixture) {
		setTTL := func(ttl time.Duration) {
			require.NoError(t, f.table.Alter(t.Context(), client.TableChange{SetFamilies: []client.Family{{Name: family, TTL: ttl}}}))
		}
		setTTL(time.Minute)
		f.putRow("row1", "v")
		setTTL(0)
		instant, expected := getInstant(), f.scanRows(tableName, client.Range{})
		time.Sleep(2 * time.Minute)
		require.NoError(t, f.table.Alter(t.Context(), client.TableChange{DropFamilies: []string{family}, SetFamilies: []client.Family{{Name: "other"}}}))
		f.requireRows(instant, expected)

		snapshots, err := f.client.ListSnapshots(t.Context())
		require.NoError(t, err)
		require.NoError(t, f.client.DropSnapshot(t.Context(), snapshots[2].Name))
		f.requireRows(instant, expected)
	})
}

func TestInstantBeforeTheRetentionWasSetIsRefused(t *testing.T) {
	runCluster(t, 0, func(t *testing.T, f *fixture) {
		f.putRow("row1", "v")
		instant := getInstant()
		f.requireRefusal(instant, "no change retention")
		require.NoError(t, f.table.Alter(t.Context(), client.TableChange{ChangeRetention: new(time.Hour)}))
		f.requireRefusal(instant, "not retained")
		f.requireRows(getInstant(), f.scanRows(tableName, client.Range{}))
	})
}

func TestInstantInsideAClockStepIsRefused(t *testing.T) {
	runCluster(t, time.Hour, func(t *testing.T, f *fixture) {
		f.putRow("row1", "before")
		before, expected := getInstant(), f.scanRows(tableName, client.Range{})
		time.Sleep(5 * time.Minute)
		f.putRow("row1", "first pass")
		for index := range 3 {
			f.GetClock(fmt.Sprint("coordinator-", index+1)).SetOffset(-2 * time.Minute)
		}
		time.Sleep(10 * time.Second)
		f.putRow("row1", "second pass")
		inside := getInstant().Add(-2 * time.Minute)
		time.Sleep(3 * time.Minute)
		require.NoError(t, f.table.Flush(t.Context()))
		f.KillServer(f.FindOwner(tableName, []byte("row1")))
		f.requireRefusal(inside, "twice")
		f.requireRows(before, expected)
		f.requireRows(getInstant().Add(-2*time.Minute), f.scanRows(tableName, client.Range{}))
	})
}

func TestSnapshotThatBeganBeforeTheInstantMayHoldLaterWrites(t *testing.T) {
	runCluster(t, time.Hour, func(t *testing.T, f *fixture) {
		f.putRow("row5", "old")
		owner := f.FindOwner(tableName, []byte("row1"))
		// The cut waits for a flush of the first region.
		f.putRow("row1", "old")
		expected := f.scanRows(tableName, client.Range{})
		released, created := make(chan struct{}), make(chan error)
		f.Disks[owner].SetFault(func(operation memfs.Operation, path string) error {
			if operation == memfs.OperationSync && !strings.Contains(path, "/log") {
				<-released
			}
			return nil
		})
		go func() { created <- f.table.FlushRegion(t.Context(), []byte("row1")) }()
		time.Sleep(50 * time.Millisecond)
		go func() { created <- f.table.CreateSnapshot(t.Context(), "slow") }()
		time.Sleep(200 * time.Millisecond)
		instant := getInstant()
		f.putRow("row5", "new")
		close(released)
		require.NoError(t, <-created)
		require.NoError(t, <-created)
		f.requireRows(instant, expected)
	})
}

func TestBaseThatIsDroppedOrReplacedMeanwhileIsNotUsed(t *testing.T) {
	for _, isReplaced := range []bool{false, true} {
		t.Run(fmt.Sprint("replaced=", isReplaced), func(t *testing.T) {
			runCluster(t, time.Hour, func(t *testing.T, f *fixture) {
				f.putRow("row1", "old")
				require.NoError(t, f.table.CreateSnapshot(t.Context(), "daily"))
				instant, expected := getInstant(), f.scanRows(tableName, client.Range{})
				f.putRow("row1", "new")
				f.beforeClone.Store(new(func() {
					assert.NoError(t, f.client.DropSnapshot(t.Context(), "daily"))
					if isReplaced {
						assert.NoError(t, f.table.CreateSnapshot(t.Context(), "daily"))
					}
				}))
				f.requireRows(instant, expected)
				require.Nil(t, f.beforeClone.Load())
			})
		})
	}
}

func TestSnapshotOfIdleRegionsWaitsUntilItsCursorIsCurrent(t *testing.T) {
	runCluster(t, time.Hour, func(t *testing.T, f *fixture) {
		stoppedNames := []string{"server-3", "server-4"}
		for _, name := range stoppedNames {
			require.NoError(t, f.StopServer(name))
		}
		time.Sleep(5 * time.Second)
		startTime, result := time.Now(), make(chan error)
		go func() { result <- f.table.CreateSnapshot(t.Context(), "idle") }()
		time.Sleep(time.Second)
		for _, name := range stoppedNames {
			f.StartServer(name)
		}
		require.NoError(t, <-result)
		cursor, err := f.table.GetSnapshotCursor(t.Context(), "idle")
		require.NoError(t, err)
		require.GreaterOrEqual(t, cursor.GetWatermark(), startTime.Add(-100*time.Millisecond).UnixMicro())
	})
}

func TestStagingExpiresOnlyAfterItsProcess(t *testing.T) {
	runCluster(t, time.Hour, func(t *testing.T, f *fixture) {
		f.putRow("row1", "1")
		expectedRows := f.scanRows(tableName, client.Range{})
		ctx, endProcess := context.WithCancel(t.Context())
		defer endProcess()
		staging, err := pointintime.Stage(ctx, f.client, tableName, client.Range{}, getInstant())
		require.NoError(t, err)
		time.Sleep(2 * time.Minute)
		f.SetLeader("coordinator-2")
		time.Sleep(2 * time.Minute)
		require.NoError(t, f.client.Table("restored").RestoreSnapshot(t.Context(), staging.Name))
		require.NoError(t, f.client.Table(staging.Name).CreateSnapshot(t.Context(), "of-a-user"))

		endProcess()
		time.Sleep(3 * time.Minute)
		_, err = f.client.Table(staging.Name).Describe(t.Context())
		require.ErrorIs(t, err, client.ErrTableNotFound)
		snapshots, err := f.client.ListSnapshots(t.Context())
		require.NoError(t, err)
		var names []string
		for _, snapshot := range snapshots {
			if !snapshot.IsRestoreBase {
				names = append(names, snapshot.Name)
			}
		}
		require.Equal(t, []string{"of-a-user"}, names)
		require.Equal(t, expectedRows, f.scanRows("restored", client.Range{}))
	})
}
