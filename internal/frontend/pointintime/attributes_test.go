package pointintime_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/frontend/pointintime"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func TestInstantAfterAnAttributeChangeHasTheNewAttributes(t *testing.T) {
	runCluster(t, time.Hour, func(t *testing.T, f *fixture) {
		f.setOwnerAttribute("billing")
		instant := getInstant()
		for index := range 9 { // Each iteration adds a base, so the last ones follow the deletion of bases.
			f.requireOwnerAttribute(instant, "billing")
			require.NoError(t, f.table.Alter(t.Context(), client.TableChange{ChangeRetention: new(time.Duration(index+2) * time.Hour)}))
			time.Sleep(10 * time.Second)
		}
	})
}

func TestInstantAfterARevertedAttributeChangeHasTheOriginalAttributes(t *testing.T) {
	runCluster(t, time.Hour, func(_ *testing.T, f *fixture) {
		for _, owner := range []string{"billing", "sales", "billing"} {
			f.setOwnerAttribute(owner)
			time.Sleep(10 * time.Second)
		}
		f.requireOwnerAttribute(getInstant(), "billing")
	})
}

func TestAttributeChangesKeepEveryInstantOfTheRetention(t *testing.T) {
	const retention, sampleCount = 80 * time.Second, 8
	runCluster(t, retention, func(_ *testing.T, f *fixture) {
		for index := range 5 {
			f.setOwnerAttribute(fmt.Sprint(index))
		}
		var instants []time.Time
		var states [][]string
		for index := range 2*sampleCount + 2 {
			f.putRow("row1", fmt.Sprint(index))
			instants, states = append(instants, getInstant()), append(states, f.scanRows(tableName, client.Range{}))
			if oldest := index + 1 - sampleCount; oldest >= 0 {
				f.requireRows(instants[oldest], states[oldest])
			}
			time.Sleep(retention / sampleCount)
		}
	})
}

func TestInstantAmongManyAttributeChangesHasItsAttributes(t *testing.T) {
	runCluster(t, time.Hour, func(_ *testing.T, f *fixture) {
		owners := strings.Split("a,b,,c,a,d,e,,f,g,h,i,j,k", ",")
		for index, instant := range f.setOwnerAttributes(owners) {
			f.requireOwnerAttribute(instant, owners[index])
		}
	})
}

// listLargeOwners returns attribute values of which any two exceed the history.
func listLargeOwners() (owners []string) {
	for index := range 12 {
		owners = append(owners, fmt.Sprint(index, strings.Repeat("x", 20<<10)))
	}
	return owners
}

func (f *fixture) listAttributeRecords() []*metastore.Entry {
	entries, _, err := metastore.ListEntries(f.t.Context(), f.Metastore, "attribute-change/")
	require.NoError(f.t, err)
	return entries
}

func TestInstantBeyondTheAttributeHistoryIsRestored(t *testing.T) {
	const trimInterval = 5 * time.Minute
	runCluster(t, time.Hour, func(t *testing.T, f *fixture) {
		owners := listLargeOwners()
		instants := f.setOwnerAttributes(owners)
		require.NoError(t, f.client.CreateTable(t.Context(), client.TableSpec{Name: "brief", Families: []client.Family{{Name: family}}, ChangeRetention: time.Minute}))
		require.NoError(t, f.client.Table("brief").Alter(t.Context(), client.TableChange{SetAttributes: map[string][]byte{"owner": []byte("sales")}}))
		require.Len(t, f.listAttributeRecords(), len(owners)+1)
		time.Sleep(trimInterval)
		require.Len(t, f.listAttributeRecords(), len(owners), "no base of the second table precedes its change")
		for index, instant := range instants {
			f.requireOwnerAttribute(instant, owners[index])
		}
	})
}

func TestInstantBeyondTheAttributeHistoryIsExactOrRefused(t *testing.T) {
	runCluster(t, time.Hour, func(t *testing.T, f *fixture) {
		owners, refusalCount := listLargeOwners(), 0
		instants := f.setOwnerAttributes(owners)
		for _, entry := range f.listAttributeRecords() { // A leader of release 0.6.0 stores none.
			_, err := metastore.CommitTxn(t.Context(), f.Metastore, &metastore.Txn{Deletes: []string{entry.Key}})
			require.NoError(t, err)
		}
		for index, instant := range instants {
			if staging, err := pointintime.Stage(t.Context(), f.client, tableName, client.Range{}, instant); err != nil {
				require.ErrorContains(t, err, "their history is limited")
				refusalCount++
			} else {
				require.NoError(t, staging.Discard(t.Context()))
				f.requireOwnerAttribute(instant, owners[index])
			}
		}
		require.Equal(t, 6, refusalCount, "7 of 13 bases remain")
	})
}

func TestRowsOfAnInstantBeyondTheAttributeHistoryAreRestored(t *testing.T) {
	runCluster(t, time.Hour, func(t *testing.T, f *fixture) {
		var instants []time.Time
		var states [][]string
		for index := range 12 {
			f.setOwnerAttribute(fmt.Sprint(index, strings.Repeat("x", 20<<10)))
			f.putRow("row1", fmt.Sprint(index))
			instants, states = append(instants, getInstant()), append(states, f.scanRows(tableName, client.Range{}))
		}
		time.Sleep(30 * time.Second)
		for index, instant := range instants {
			staging, err := pointintime.StageRows(t.Context(), f.client, tableName, client.Range{}, instant)
			require.NoError(t, err)
			_, err = staging.RestoreTable(t.Context(), f.table, client.RestoreOptions{Keys: &client.Range{}})
			require.NoError(t, errors.Join(err, staging.Discard(t.Context())))
			require.Equal(t, states[index], f.scanRows(tableName, client.Range{}))
		}
	})
}

func TestNewTableIsRefusedFromABaseBeforeClusterVersion3(t *testing.T) {
	runCluster(t, time.Hour, func(t *testing.T, f *fixture) {
		f.setOwnerAttribute("billing")
		// A leader of release 0.4.0 adds no entry to AttributeChanges and no base. The second update reverts the first.
		f.rejectsNewBases.Store(true)
		info, err := f.table.Describe(t.Context())
		require.NoError(t, err)
		var instants []time.Time
		for _, owner := range []string{"sales", "billing"} {
			_, err = metastore.NewStore(f.Metastore).UpdateTable(t.Context(), info.ID, func(table *pb.Table) error {
				table.Attributes = map[string][]byte{"owner": []byte(owner)}
				return nil
			})
			require.NoError(t, err)
			instants = append(instants, getInstant())
		}
		f.recordFinalization()
		_, err = pointintime.Stage(t.Context(), f.client, tableName, client.Range{}, instants[0])
		require.ErrorIs(t, err, client.ErrInvalid)
		require.ErrorContains(t, err, "precedes cluster version 3")

		staging, err := pointintime.StageRows(t.Context(), f.client, tableName, client.Range{}, instants[0])
		require.NoError(t, err)
		require.NoError(t, staging.Discard(t.Context()))
		f.rejectsNewBases.Store(false)
		f.SetLeader("coordinator-2") // It takes a new base at once.
		time.Sleep(10 * time.Second)
		f.requireOwnerAttribute(getInstant(), "billing")
	})
}

func TestBaseOfClusterVersion3OutlastsTheNextFinalization(t *testing.T) {
	runClusterAtVersion(t, clusterversion.V3, time.Hour, func(_ *testing.T, f *fixture) {
		f.setOwnerAttribute("billing")
		time.Sleep(5 * time.Second)
		instant := getInstant()
		f.FinalizeUpgrade()
		f.requireOwnerAttribute(instant, "billing")
	})
}

// setOwnerAttributes returns an instant after each alteration, once the leader has deleted the excess bases.
func (f *fixture) setOwnerAttributes(owners []string) (instants []time.Time) {
	for _, owner := range owners {
		f.setOwnerAttribute(owner)
		instants = append(instants, getInstant())
	}
	time.Sleep(30 * time.Second)
	return instants
}

func (f *fixture) setOwnerAttribute(owner string) {
	require.NoError(f.t, f.table.Alter(f.t.Context(), client.TableChange{SetAttributes: map[string][]byte{"owner": []byte(owner)}}))
}

func (f *fixture) requireOwnerAttribute(instant time.Time, expected string) {
	staging, err := pointintime.Stage(f.t.Context(), f.client, tableName, client.Range{}, instant)
	require.NoError(f.t, err)
	info, err := f.client.Table(staging.Name).Describe(f.t.Context())
	require.NoError(f.t, err)
	require.Equal(f.t, expected, string(info.Attributes["owner"]))
	require.NoError(f.t, staging.Discard(f.t.Context()))
}
