package server_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

type commitFunc = func() (*metastore.TxnResult, error)

// findFinalLogKey returns the key of the log that txn stores together with an activation, or "".
func findFinalLogKey(txn *metastore.Txn) string {
	index := slices.IndexFunc(txn.Puts, func(put *metastore.Entry) bool { return strings.HasPrefix(put.Key, "log/") })
	if index < 0 || !strings.HasPrefix(txn.Puts[0].Key, "activation/") {
		return ""
	}
	return txn.Puts[index].Key
}

// failWithRecords fails the owner of a row that its standby has, and of one that only the log has.
// It requires both rows and a promotion.
func (f *fixture) failWithRecords(failServer func(*fixture, string)) {
	f.mutateRow(newPut("a", "fed"))
	time.Sleep(2 * time.Second) // The coordinators' first grants expire.
	owner, successor := f.findOwner("a"), f.waitForSuccessor()
	f.mutateRow(newPut("b", "logged"))
	failServer(f, owner)
	require.Equal(f.t, []string{"a=fed", "b=logged"}, f.scanTable())
	require.Equal(f.t, 1, f.getMetric(successor, "standby_promotions_total"))
}

func TestTakeoverIsOneTransactionAndNeedsNoRead(t *testing.T) {
	for name, failServer := range map[string]func(*fixture, string){
		"crash":   (*fixture).KillServer,
		"silence": func(f *fixture, name string) { f.Fabric.Isolate(name) },
	} {
		t.Run(name, func(t *testing.T) {
			var logKey atomic.Value
			interceptor := func(_ context.Context, txn *metastore.Txn, commit commitFunc) (*metastore.TxnResult, error) {
				if key := findFinalLogKey(txn); key != "" {
					logKey.Store(key)
					time.Sleep(time.Millisecond)
				}
				if logKey.Load() != nil && slices.ContainsFunc(txn.Reads, func(key string) bool { return key == logKey.Load() || strings.HasPrefix(key, "manifest/") }) {
					return nil, errors.New("the test refuses reads of manifests and of the failed log")
				}
				return commit()
			}
			runCluster(t, memcluster.Options{Interceptor: interceptor}, func(t *testing.T, f *fixture) {
				f.failWithRecords(failServer)
				require.NotNil(t, logKey.Load())
				// The commit needs the revision of the stored manifest.
				require.NoError(t, f.table.Flush(t.Context()))
			})
		})
	}
}

func TestWritesSurviveASuccessorThatDiesAfterItsFirst(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		f.StartServer("server-5")
		f.failWithRecords((*fixture).KillServer)
		f.mutateRow(newPut("c", "successor"))
		f.KillServer(f.findOwner("a"))
		require.Equal(t, []string{"a=fed", "b=logged", "c=successor"}, f.scanTable())
	})
}

func (f *fixture) countActivations() int {
	entries, _, err := metastore.ListEntries(f.t.Context(), f.Metastore, "activation/")
	require.NoError(f.t, err)
	return len(entries)
}

func TestActivationIsDeletedAfterTheFirstCommitWithoutACatalogChange(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		f.failWithRecords((*fixture).KillServer)
		require.Equal(t, 1, f.countActivations())
		successor := f.Servers[f.findOwner("a")]
		route := successor.GetCatalog().FindTargetRoute(f.newTarget("a"))
		f.waitUntil("the activation is deleted", func() bool { return f.countActivations() == 0 })
		require.Equal(t, route.Version, successor.GetCatalog().FindTargetRoute(f.newTarget("a")).Version)
		stored, err := metastore.NewStore(f.Metastore).GetRegions(t.Context(), []uint64{route.RegionId})
		require.NoError(t, err)
		require.True(t, proto.Equal(route, stored[0].Route), "stored=%v, expected %v", stored[0].Route, route)
	})
}

func TestActivationOutlastsALeaderWhileNoManifestCommits(t *testing.T) {
	refuseFlushes := func(_ context.Context, txn *metastore.Txn, commit commitFunc) (*metastore.TxnResult, error) {
		if txn.Background && isRouteCommit(txn) {
			return nil, errors.New("the test refuses the first commit of a successor")
		}
		return commit()
	}
	runCluster(t, memcluster.Options{Interceptor: refuseFlushes}, func(t *testing.T, f *fixture) {
		f.StartServer("server-5")
		f.failWithRecords((*fixture).KillServer)
		f.mutateRow(newPut("c", "successor"))
		f.KillCoordinator(coordinatorNames[0])
		f.StartCoordinator(coordinatorNames[0])
		time.Sleep(time.Minute)
		require.Equal(t, 1, f.countActivations())
		f.KillServer(f.findOwner("a"))
		require.Equal(t, []string{"a=fed", "b=logged", "c=successor"}, f.scanTable())
	})
}

func (f *fixture) createManyRegions() {
	spec := client.TableSpec{Name: "many", Families: []client.Family{{Name: family}}}
	for index := range 1599 {
		spec.SplitKeys = append(spec.SplitKeys, fmt.Appendf(nil, "%04d", index))
	}
	require.NoError(f.t, f.client.CreateTable(f.t.Context(), spec))
	time.Sleep(2 * time.Second)
}

// See journal/bug-H962-activation-awaits-fenced-successor.md.
func TestActivationDoesNotWaitForAFencedSuccessor(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 6, HasSupervisors: true}, func(t *testing.T, f *fixture) {
		f.createManyRegions()
		getRouteCount := func(incarnation uint64) int {
			return len(f.Servers["server-3"].GetCatalog().ListRoutesOf(incarnation, 0))
		}
		incarnation := f.findServerRecord("server-1").Incarnation
		regionCount := getRouteCount(incarnation)
		for _, name := range coordinatorNames {
			f.Fabric.SetLinkDelay(name, "server-2", time.Second, time.Second)
		}
		f.KillServer("server-1")
		time.Sleep(25 * time.Millisecond)
		require.Equal(t, regionCount, getRouteCount(incarnation), "the activation did not wait for server-2")
		f.KillServer("server-2")
		time.Sleep(5 * time.Millisecond)
		require.Less(t, getRouteCount(incarnation), regionCount)
	})
}

// The other path takes over 2 s for 8,000 regions.
func TestActivationOfManyRegionsWaitsForALateSuccessor(t *testing.T) {
	runCluster(t, memcluster.Options{HasSupervisors: true}, func(t *testing.T, f *fixture) {
		f.createManyRegions()
		incarnation := f.findServerRecord("server-1").Incarnation
		regionCount := len(f.Servers["server-1"].GetCatalog().ListRoutesOf(incarnation, 0))
		for _, name := range coordinatorNames {
			f.Fabric.SetLinkDelay(name, "server-2", 55*time.Millisecond, 55*time.Millisecond)
		}
		f.KillServer("server-1")
		time.Sleep(time.Second)
		entry, err := metastore.GetEntry(t.Context(), f.Metastore, metastore.FormatKey("activation/", incarnation))
		require.NoError(t, err)
		activation := &pb.Activation{}
		require.NoError(t, metastore.DecodeValue(entry, activation))
		require.Equal(t, regionCount, len(activation.Entries)) //nolint:testifylint // Len would print every entry.
	})
}

func TestTakeoverAtVersion3StoresNoActivation(t *testing.T) {
	runCluster(t, memcluster.Options{ClusterVersion: clusterversion.V3}, func(t *testing.T, f *fixture) {
		f.failWithRecords((*fixture).KillServer)
		require.Zero(t, f.countActivations())
	})
}

// The new revision stands for a segment that the writer has registered, and that no seal has reached.
func TestTakeoverYieldsToALaterStateOfTheLogAndKeepsTheStandby(t *testing.T) {
	var cluster atomic.Pointer[memcluster.Cluster]
	var hasChangedLog atomic.Bool
	interceptor := func(ctx context.Context, txn *metastore.Txn, commit commitFunc) (*metastore.TxnResult, error) {
		key := findFinalLogKey(txn)
		if key == "" || hasChangedLog.Swap(true) {
			return commit()
		}
		time.Sleep(time.Millisecond)
		entry, err := metastore.GetEntry(ctx, cluster.Load().Metastore, key)
		assert.NoError(t, err)
		_, err = metastore.CommitTxn(ctx, cluster.Load().Metastore, &metastore.Txn{Puts: []*metastore.Entry{{Key: key, Value: entry.Value}}})
		assert.NoError(t, err)
		result, err := commit()
		assert.False(t, result.GetCommitted())
		return result, err
	}
	runCluster(t, memcluster.Options{Interceptor: interceptor}, func(t *testing.T, f *fixture) {
		cluster.Store(f.Cluster)
		f.failWithRecords((*fixture).KillServer)
		require.True(t, hasChangedLog.Load())
	})
}

func TestLateSuccessorOpensItsRegionsWithoutARead(t *testing.T) {
	var refusesReads atomic.Bool
	interceptor := func(_ context.Context, txn *metastore.Txn, commit commitFunc) (*metastore.TxnResult, error) {
		if findFinalLogKey(txn) != "" {
			refusesReads.Store(true)
		}
		if refusesReads.Load() && len(txn.Puts) > 0 {
			time.Sleep(2 * time.Millisecond) // The announcement precedes the routes.
		}
		if refusesReads.Load() && len(txn.Puts) == 0 && slices.ContainsFunc(txn.Reads, func(key string) bool { return strings.HasPrefix(key, "manifest/") }) {
			return nil, errors.New("the test refuses reads of manifests")
		}
		return commit()
	}
	runCluster(t, memcluster.Options{HasSupervisors: true, Interceptor: interceptor}, func(t *testing.T, f *fixture) {
		f.StartServer("server-5") // The copy of the log's end then needs no late server.
		expectedRows := f.putRows(20, "fed")
		require.NoError(t, f.table.MoveRegion(t.Context(), formatCounterKey(0), "server-1"))
		for index := 1; index < len(expectedRows); index++ {
			require.NoError(t, f.table.SplitRegion(t.Context(), formatCounterKey(index)))
		}
		time.Sleep(10 * time.Second) // The standbys of the move and the splits expire.
		expectedRows = f.putRows(len(expectedRows), "logged")
		incarnation, names := f.findServerRecord("server-1").Incarnation, slices.Sorted(maps.Keys(f.Servers))
		late := names[slices.IndexFunc(names, func(name string) bool { return f.getMetric(name, "standbys") > 0 })]
		f.DelayLinks(late, coordinatorNames, 50*time.Millisecond)
		f.KillServer("server-1")
		time.Sleep(160 * time.Millisecond)
		f.DelayLinks(late, coordinatorNames, 0) // It would be evicted.
		startTime := time.Now()
		require.Equal(t, expectedRows, f.scanTable())
		require.Less(t, time.Since(startTime), time.Second)
		require.NotEmpty(t, f.Servers[late].GetCatalog().ListRoutesOf(f.findServerRecord(late).Incarnation, 0))

		entry, err := metastore.GetEntry(t.Context(), f.Metastore, metastore.FormatKey("activation/", incarnation))
		require.NoError(t, err)
		activation := &pb.Activation{}
		require.NoError(t, metastore.DecodeValue(entry, activation))
		require.NotEmpty(t, activation.Entries)
		for _, activated := range activation.Entries {
			require.NotEqual(t, f.findServerRecord(late).Id, activated.ServerId)
		}
		// The commit needs the revision of the stored manifest.
		require.NoError(t, f.table.Flush(t.Context()))
	})
}

// At version 3, the recovery announces its plan without a state of the log.
func TestSuccessorDiscardsATakeoverWhoseLogEndsElsewhere(t *testing.T) {
	for _, version := range []clusterversion.Version{clusterversion.V3, 0} {
		t.Run(fmt.Sprint("ClusterVersion=", version), func(t *testing.T) { announceWrongLogEnd(t, version) })
	}
}

func announceWrongLogEnd(t *testing.T, version clusterversion.Version) {
	runCluster(t, memcluster.Options{ClusterVersion: version}, func(t *testing.T, f *fixture) {
		f.mutateRow(newPut("r", "logged"))
		owner, successor := f.findOwner("r"), f.findServerRecord(f.waitForSuccessor())
		route := f.Servers[owner].GetCatalog().FindTargetRoute(f.newTarget("r"))
		stored, err := metastore.NewStore(f.Metastore).GetRegions(t.Context(), []uint64{route.RegionId})
		require.NoError(t, err)
		takeover := &pb.Takeover{
			FailedIncarnation: route.Incarnation, FinalLog: &pb.LogState{IsFinal: true}, Routes: []*pb.Route{route}, Manifests: []*pb.Manifest{stored[0].Manifest},
			ManifestRevisions: []int64{stored[0].ManifestRevision},
		}
		route.Epoch, route.ServerId, route.Incarnation, route.MoveId = route.Epoch+1, successor.Id, successor.Incarnation, 1
		peer := rpc.NewClient(f.Fabric.GetHost(memcluster.ClientHost), successor.PeerAddress)
		defer peer.Close()
		_, err = noderpc.PrepareRegions.Call(t.Context(), peer, &pb.PrepareRegionsRequest{Takeover: takeover})
		require.NoError(t, err)

		time.Sleep(time.Millisecond)
		err = f.callMethod(f.connectToServer(successor.Name), rpc.MethodGet, encodeGet(f.newTarget("r")))
		require.Equal(t, rpc.CodeWrongServer, rpc.GetCode(err), "an announcement alone gives no ownership")
		f.KillServer(owner)
		require.Equal(t, "logged", f.getValue("r"))
		require.Equal(t, successor.Name, f.findOwner("r"))
	})
}
