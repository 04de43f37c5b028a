package pointintime_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/frontend/pointintime"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// stepClusterTime returns when the servers have followed the step.
func (f *fixture) stepClusterTime(offset time.Duration) {
	for index := range 3 {
		f.GetClock(fmt.Sprint("coordinator-", index+1)).SetOffset(offset)
	}
	time.Sleep(3 * time.Second)
}

func (f *fixture) listStepSizes(name string) (sizes []time.Duration) {
	response, err := extension.CallAdmin(f.client, f.t.Context(), &pb.AdminRequest{Table: name, Operation: &pb.AdminRequest_GetClusterTime{GetClusterTime: &pb.Empty{}}})
	require.NoError(f.t, err)
	for _, step := range response.ClusterTime.Steps {
		sizes = append(sizes, time.UnixMicro(step.ToMicroseconds).Sub(time.UnixMicro(step.FromMicroseconds)).Round(time.Second))
	}
	return sizes
}

func TestEachStepIsRecordedOnceAndConcernsOnlyEarlierTables(t *testing.T) {
	runCluster(t, time.Hour, func(t *testing.T, f *fixture) {
		f.GetClock("coordinator-1").SetOffset(time.Minute)
		time.Sleep(3 * time.Second)
		require.Empty(t, f.listStepSizes(""))
		for _, offset := range []time.Duration{5 * time.Minute, 0, 5 * time.Minute, 0} {
			f.stepClusterTime(offset)
		}
		for index := range 3 {
			f.KillCoordinator(fmt.Sprint("coordinator-", index+1))
		}
		for index := range 3 {
			f.StartCoordinator(fmt.Sprint("coordinator-", index+1))
		}
		time.Sleep(10 * time.Second)
		require.Equal(t, []time.Duration{5 * time.Minute, -5 * time.Minute, 5 * time.Minute, -5 * time.Minute}, f.listStepSizes(tableName))
		require.NoError(t, f.client.CreateTable(t.Context(), client.TableSpec{Name: "later", Families: []client.Family{{Name: family}}}))
		require.Empty(t, f.listStepSizes("later"))
	})
}

func TestInstantThatIdleRegionsPassedTwiceIsRefused(t *testing.T) {
	runCluster(t, time.Hour, func(_ *testing.T, f *fixture) {
		time.Sleep(time.Minute)
		firstPass := getInstant()
		time.Sleep(30 * time.Second)
		f.stepClusterTime(-time.Minute)
		f.putRow("row1", "after the instant, at an earlier cluster time")
		time.Sleep(2 * time.Minute)
		f.requireRefusal(firstPass, "twice")
	})
}

func TestInstantAfterAnExcursionOfClusterTimeIsRefused(t *testing.T) {
	runCluster(t, time.Hour, func(_ *testing.T, f *fixture) {
		f.stepClusterTime(5 * time.Minute)
		f.putRow("row1", "before the instant, at a later cluster time")
		f.stepClusterTime(0)
		f.requireRefusal(getInstant(), "twice")
	})
}

func TestInstantsAfterAForwardStepAreByClusterTime(t *testing.T) {
	runCluster(t, time.Hour, func(_ *testing.T, f *fixture) {
		f.stepClusterTime(5 * time.Minute)
		time.Sleep(5 * time.Second)
		f.putRow("row1", "v")
		instant := getInstant()
		f.requireRefusal(instant, "skipped")
		f.requireRows(instant.Add(5*time.Minute), f.scanRows(tableName, client.Range{}))
		f.requireRefusal(instant.Add(6*time.Minute), "in the future")
	})
}

// raiseTTLAfterInstant returns an instant of which one row outlives its TTL at that time, and that row.
func (f *fixture) raiseTTLAfterInstant() (instant time.Time, expected []string) {
	setTTL := func(ttl time.Duration) {
		require.NoError(f.t, f.table.Alter(f.t.Context(), client.TableChange{SetFamilies: []client.Family{{Name: family, TTL: ttl}}}))
	}
	setTTL(time.Minute)
	f.putRow("row1", "expired at the instant")
	time.Sleep(70 * time.Second)
	f.putRow("row4", "retained")
	instant, expected = getInstant(), f.scanRows(tableName, client.Range{})
	require.Len(f.t, expected, 1)
	setTTL(time.Hour)
	time.Sleep(5 * time.Minute)
	return instant, expected
}

func TestRestoreToAnInstantAppliesTheTargetsTTLSinceThen(t *testing.T) {
	runCluster(t, time.Hour, func(t *testing.T, f *fixture) {
		instant, expected := f.raiseTTLAfterInstant()
		staging, err := pointintime.Stage(t.Context(), f.client, tableName, client.Range{}, instant)
		require.NoError(t, err)
		f.KillServer(f.FindOwner(staging.Name, []byte("row4")))
		time.Sleep(10 * time.Second)
		require.Equal(t, expected, f.scanRows(staging.Name, client.Range{}))
		_, err = staging.RestoreTable(t.Context(), f.table, client.RestoreOptions{Keys: &client.Range{}})
		require.NoError(t, err)
		require.Equal(t, expected, f.scanRows(tableName, client.Range{}))
		result, err := staging.RestoreTable(t.Context(), f.client.Table("new"), client.RestoreOptions{})
		require.NoError(t, err)
		require.EqualValues(t, 1, result.ExpiredCellCount)
		require.Empty(t, f.scanRows("new", client.Range{}))
		require.NoError(t, staging.Discard(t.Context()))
	})
}
