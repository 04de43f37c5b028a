package coordinator_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/server"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

// directories are the values of --data-dir and --journal-dir.
type directories struct{ data, journal string }

var (
	originalDirectories = directories{"/data", "/journal"}
	// oldDirectories are mount points in which a start without the mounts has left its identities.
	oldDirectories = directories{"/old-data", "/old-journal"}
)

// isRefused reports whether the directories are swapped, or a used journal is beside an empty data directory.
func (d directories) isRefused() bool {
	return d.data == originalDirectories.journal || d.journal == originalDirectories.data || d.data == "/empty-data" && d.journal != "/empty-journal"
}

// directoryFixture runs four servers with separate journals.
type directoryFixture struct {
	*fixture
	names []string
	// next applies to the following starts.
	next directories
}

func runDirectoryCluster(t *testing.T, test func(*testing.T, *directoryFixture)) {
	d := &directoryFixture{next: originalDirectories}
	configure := func(config *server.Config) {
		config.DataDirectory, config.JournalDirectory = d.next.data, d.next.journal
	}
	runCluster(t, memcluster.Options{ServerCount: 4, ConfigureServer: configure}, 4, func(t *testing.T, f *fixture) {
		d.fixture, d.names = f, slices.Sorted(maps.Keys(f.Servers))
		for _, disk := range f.Disks {
			require.NoError(t, disk.CreateDirectory("/new-data/files")) // as on a replaced data disk
		}
		test(t, d)
	})
}

func (d *directoryFixture) stopServers(isClean bool) {
	for _, name := range slices.Sorted(maps.Keys(d.Servers)) {
		if isClean {
			require.NoError(d.t, d.StopServer(name))
		} else {
			d.KillServer(name)
		}
	}
}

// startServers starts the last changedCount servers on changed, so that the leader sees the others first.
// It pauses after each, and returns how many have refused their directories.
func (d *directoryFixture) startServers(changedCount int, changed directories) (refusalCount int) {
	for index, name := range d.names {
		if d.next = originalDirectories; index >= len(d.names)-changedCount {
			d.next = changed
		}
		if d.SpawnServer(name); d.AwaitServer(name) != nil {
			d.KillServer(name)
			refusalCount++
		}
		time.Sleep(200 * time.Millisecond)
	}
	return refusalCount
}

// writeProbeRows writes to the fixture's table and to a new one, and returns the tables that have acknowledged.
func (f *fixture) writeProbeRows() (acknowledged []*client.Table) {
	ctx, cancel := context.WithTimeout(f.t.Context(), 3*time.Second)
	defer cancel()
	creation := newCreateRequest(1)
	creation.Table = "created"
	_, _ = f.getCoordinator().CallAdmin(ctx, creation) // Its failure fails the write.
	for _, table := range []*client.Table{f.table, f.client.Table(creation.Table)} {
		ctx, cancel := context.WithTimeout(f.t.Context(), 2*time.Second)
		if _, err := table.MutateBatch(ctx, []*client.Mutation{client.NewMutation(formatKey(0)).Set(family, "probe", []byte("acknowledged"))}); err == nil {
			acknowledged = append(acknowledged, table)
		}
		cancel()
	}
	return acknowledged
}

func TestNoStartOnOtherDirectoriesLosesAWrite(t *testing.T) {
	dataPaths := map[string]string{"present": "/data", "missing": "/empty-data", "replaced": "/new-data", "old": oldDirectories.data, "swapped": "/journal"}
	journalPaths := map[string]string{"present": "/journal", "missing": "/empty-journal", "old": oldDirectories.journal, "swapped": "/data"}
	for dataState, dataPath := range dataPaths {
		for journalState, journalPath := range journalPaths {
			for changedCount := 1; changedCount <= 4; changedCount++ {
				for _, isClean := range []bool{false, true} {
					if isClean && (directories{dataPath, journalPath}).isRefused() || dataState == "replaced" && journalState != "present" {
						continue // A refusal does not depend on the contents, and only a used journal tells missing from replaced.
					}
					t.Run(fmt.Sprintf("data=%s,journal=%s,changedCount=%d,isClean=%t", dataState, journalState, changedCount, isClean), func(t *testing.T) {
						runDirectoryCluster(t, func(_ *testing.T, d *directoryFixture) {
							d.checkStartOnDirectories(changedCount, directories{dataPath, journalPath}, isClean)
						})
					})
				}
			}
		}
	}
}

func (d *directoryFixture) checkStartOnDirectories(changedCount int, changed directories, isClean bool) {
	t := d.t
	if changed.data == oldDirectories.data || changed.journal == oldDirectories.journal {
		d.stopServers(true)
		require.Zero(t, d.startServers(len(d.names), oldDirectories))
		d.stopServers(true)
		require.Zero(t, d.startServers(0, changed))
	}
	d.writeFilesAndLog()
	d.stopServers(isClean)

	refusalCount := d.startServers(changedCount, changed)
	acknowledged := d.writeProbeRows()
	switch {
	case changed.isRefused():
		require.Equal(t, changedCount, refusalCount)
	case changed == originalDirectories || changedCount == 1:
		require.Len(t, acknowledged, 2)
		d.waitUntilHealthy()
	case changedCount > 2:
		require.Contains(t, strings.Join(d.getStatus().Blockers, "\n"), "check --data-dir, --journal-dir and the mounts")
		catalog := d.getCoordinator().GetCatalog()
		for _, region := range d.listRegions() {
			owner := catalog.GetServer(region.Route.ServerId)
			require.False(t, owner.IsProvisional() && owner.Incarnation == region.Route.Incarnation, "%s owns a region", owner.Name)
		}
		fallthrough
	case d.getStatus().Proposal != nil:
		require.Empty(t, acknowledged)
	}
	d.stopServers(false)

	require.Zero(t, d.startServers(0, changed))
	// Two disks that the cluster has accepted can leave a log with one original disk, which has every record.
	if time.Sleep(time.Second); changedCount == 2 && len(acknowledged) > 0 && d.getStatus().Proposal != nil {
		require.NoError(t, d.declareGone(true, d.names[2:]...))
	}
	d.waitUntilHealthy()
	d.requireRows()
	for _, table := range acknowledged {
		row, err := table.Get(t.Context(), formatKey(0), nil)
		require.NoError(t, err)
		require.Equal(t, "acknowledged", string(row.GetValue(family, "probe")))
	}
}

func TestReplacedJournalsOfAllServersNeedOnlyAPlainDeclaration(t *testing.T) {
	runDirectoryCluster(t, func(t *testing.T, d *directoryFixture) {
		d.writeRows("flushed")
		require.NoError(t, d.table.Flush(t.Context()))
		d.stopServers(true)
		d.startServers(len(d.names), directories{"/data", "/new-journal"})
		d.requireProposal(false, d.names...)
		require.NoError(t, d.declareGone(false, d.names...))
		d.waitUntilHealthy()
		d.requireRows()
		d.writeRows("on the new journals")
	})
}

func TestReplacingEachDiskInTurnNeedsNoOperator(t *testing.T) {
	runDirectoryCluster(t, func(_ *testing.T, d *directoryFixture) {
		for _, d.next = range []directories{{"/new-data", "/journal"}, {"/new-data", "/new-journal"}} {
			for _, name := range d.names {
				d.writeFilesAndLog()
				d.KillServer(name)
				d.StartServer(name)
				d.waitUntilHealthy()
				d.requireRows()
			}
		}
	})
}

func TestNewDisksOfAWholeRackNeedADeclaration(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 6, Racks: []string{"a", "b"}}, 6, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		names := f.ListRackServers("a")
		for _, name := range names {
			require.NoError(t, f.StopServer(name))
		}
		f.restartOnDisks(names, nil)
		time.Sleep(10 * time.Second)
		f.writeRows("on the other rack")
		f.requireProposal(false, names...)
		require.NoError(t, f.declareGone(false, names...))
		f.waitUntilHealthy()
		f.requireRows()
	})
}

func TestRemovalCountsNoProvisionalServer(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 6}, 12, func(t *testing.T, f *fixture) {
		names := []string{"server-1", "server-2", "server-3"}
		for _, name := range names {
			require.NoError(t, f.StopServer(name))
		}
		f.restartOnDisks(names, nil)
		time.Sleep(5 * time.Second)
		f.requireProposal(false, names...)
		require.ErrorContains(t, f.client.RemoveServer(t.Context(), "server-4"), "would leave 2 live machines")
	})
}

func TestRegionsAwaitTheDisksOfAnEarlierRelease(t *testing.T) {
	checkRegionsAwaitDisks(t, func(record *pb.Server) { record.DataDiskId, record.FormerDisks = 0, nil }) // as release 0.6.0 registers
}

func TestRegionsAwaitTheDisksOfAnEarlierReleaseAfterItsUpgrade(t *testing.T) {
	checkRegionsAwaitDisks(t, func(record *pb.Server) { record.FormerDisks = nil })
}

// checkRegionsAwaitDisks restarts all servers on empty disks, and applies editRecord to their records.
func checkRegionsAwaitDisks(t *testing.T, editRecord func(*pb.Server)) {
	runCluster(t, memcluster.Options{ServerCount: 3}, 3, func(t *testing.T, f *fixture) {
		require.NoError(t, f.table.SplitRegion(t.Context(), []byte{0xff, 0xff, 0xff})) // That region has no file.
		f.writeRows("flushed")
		require.NoError(t, f.table.Flush(t.Context()))
		names := slices.Sorted(maps.Keys(f.Servers))
		for _, name := range names {
			require.NoError(t, f.StopServer(name))
		}
		f.restartOnDisks(names, nil)
		store := metastore.NewStore(f.Metastore)
		for _, server := range f.getCoordinator().GetCatalog().ListServers() {
			require.NoError(t, store.UpdateServer(t.Context(), server.Id, func(record *pb.Server) error {
				editRecord(record)
				return nil
			}))
		}
		time.Sleep(30 * time.Second)
		for _, region := range f.listRegions() {
			require.NotEqual(t, f.getCoordinator().GetCatalog().GetServer(region.Route.ServerId).Incarnation, region.Route.Incarnation)
		}
	})
}

func TestLastHolderOfAFileStaysProvisional(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, 1, func(t *testing.T, f *fixture) {
		names, oldDisks := slices.Sorted(maps.Keys(f.Servers)), maps.Clone(f.Disks)
		for name, disk := range oldDisks {
			oldDisks[name] = disk.Clone()
		}
		f.writeRows("flushed")
		require.NoError(t, f.table.Flush(t.Context()))
		for _, name := range names {
			require.NoError(t, f.StopServer(name))
		}
		delete(oldDisks, names[2])
		originalDisks := f.restartOnDisks(names, oldDisks)
		require.Empty(t, f.writeProbeRows())
		f.restartOnDisks(names[2:], originalDisks)
		f.requireRows()
	})
}

func TestRepeatedAcceptanceOfALossCoversNoLaterDisk(t *testing.T) {
	for name, unmounted := range map[string]directories{"both disks": oldDirectories, "data disk": {"/new-data", "/journal"}} {
		t.Run(name, func(t *testing.T) {
			runDirectoryCluster(t, func(t *testing.T, d *directoryFixture) {
				d.writeRows("flushed")
				require.NoError(t, d.table.Flush(t.Context()))
				holders := d.listFileHolders(d.listRegions()[0])
				survivor := holders[0]
				lostNames := slices.DeleteFunc(slices.Clone(d.names), func(name string) bool { return name == survivor })
				for _, name := range lostNames {
					d.KillServer(name)
				}
				for _, name := range lostNames {
					d.waitUntilFenced(name)
				}
				// The first attempt stores the declaration, and its leader crashes before it has the survivor's answers.
				d.Fabric.SetDelay(200*time.Millisecond, 200*time.Millisecond)
				request := &pb.AdminRequest{Operation: &pb.AdminRequest_DeclareGone{DeclareGone: &pb.DeclareGone{Names: lostNames, AcceptDataLoss: true}}}
				ctx, cancel := context.WithCancel(t.Context())
				go func() {
					defer cancel()
					for !slices.ContainsFunc(d.getCoordinator().GetCatalog().ListServers(), (*pb.Server).GetDataLossAccepted) {
						time.Sleep(time.Millisecond)
					}
				}()
				_, err := d.getCoordinator().CallAdmin(ctx, request)
				require.Error(t, err)
				d.KillCoordinator("coordinator-1")
				d.StartCoordinator("coordinator-1")
				d.Fabric.SetDelay(0, 0)

				d.KillServer(survivor)
				d.next = unmounted
				d.StartServer(survivor)
				time.Sleep(5 * time.Second)
				_, err = d.callAdmin(request)
				require.NoError(t, err)

				d.KillServer(survivor)
				d.next = originalDirectories
				for _, name := range []string{survivor, "server-5", "server-6"} {
					d.StartServer(name)
				}
				row, err := d.table.Get(t.Context(), formatKey(0), nil)
				require.NoError(t, err)
				require.Equal(t, "flushed", string(row.GetValue(family, "q")))
			})
		})
	}
}
