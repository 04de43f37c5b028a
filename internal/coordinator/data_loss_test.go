package coordinator_test

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
)

// restartOnDisks kills all of names, and starts them on disks, or on empty ones. It returns their former disks.
func (f *fixture) restartOnDisks(names []string, disks map[string]*memfs.FS) map[string]*memfs.FS {
	former := map[string]*memfs.FS{}
	for _, name := range names {
		if f.Servers[name] != nil {
			f.KillServer(name)
		}
		former[name], f.Disks[name] = f.Disks[name], disks[name]
	}
	for _, name := range names {
		f.StartServer(name)
	}
	return former
}

func (f *fixture) declareGone(acceptsDataLoss bool, names ...string) error {
	declaration := &pb.DeclareGone{Names: names, AcceptDataLoss: acceptsDataLoss}
	_, err := f.callAdmin(&pb.AdminRequest{Operation: &pb.AdminRequest_DeclareGone{DeclareGone: declaration}})
	return err
}

// markGone stores what a declaration without the flag stores if its assessment errs.
func (f *fixture) markGone(names ...string) {
	for _, name := range names {
		f.waitUntilFenced(name)
		servers := f.getCoordinator().GetCatalog().ListServers()
		serverID := servers[slices.IndexFunc(servers, func(server *pb.Server) bool { return server.Name == name })].Id
		require.NoError(f.t, metastore.NewStore(f.Metastore).UpdateServer(f.t.Context(), serverID, func(server *pb.Server) error {
			server.IsDeclaredGone = true
			return nil
		}))
	}
}

func (f *fixture) requireProposal(acceptsDataLoss bool, names ...string) {
	f.t.Helper()
	declaration := f.getStatus().GetProposal().GetDeclaration()
	require.ElementsMatch(f.t, names, declaration.GetNames())
	require.Equal(f.t, acceptsDataLoss, declaration.GetAcceptDataLoss())
}

func TestLogsAwaitTheirDisksAfterAStartOnEmptyDirectories(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, 3, func(t *testing.T, f *fixture) {
		f.writeRows("logged")
		names := slices.Sorted(maps.Keys(f.Servers))
		originalDisks := f.restartOnDisks(names, nil)
		for range 2 { // The second start finds an identity in each directory.
			time.Sleep(time.Minute)
			require.Contains(t, strings.Join(f.getStatus().Blockers, "\n"), "check --data-dir and the mounts")
			f.requireProposal(true, names...)
			require.ErrorContains(t, f.declareGone(false, names...), "Acknowledged writes can be lost")
			for _, name := range names {
				f.KillServer(name)
			}
			f.restartOnDisks(names, maps.Clone(f.Disks))
		}
		f.restartOnDisks(names, originalDisks)
		f.waitUntilHealthy()
		f.requireRows()
	})
}

func TestFilesAwaitTheirDisksAfterACleanStop(t *testing.T) {
	for name, acceptsDataLoss := range map[string]bool{"original disks": false, "accepted loss": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, memcluster.Options{ServerCount: 3}, 3, func(t *testing.T, f *fixture) {
				f.writeRows("flushed")
				time.Sleep(4 * time.Minute) // The request ids expire, so that an opening region reads no file.
				require.NoError(t, f.table.Flush(t.Context()))
				names := slices.Sorted(maps.Keys(f.Servers))
				for _, name := range names {
					require.NoError(t, f.StopServer(name))
				}
				originalDisks := f.restartOnDisks(names, nil)
				time.Sleep(time.Minute)
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				require.Error(t, f.table.DeleteRange(ctx, client.Range{End: []byte{1}}))
				status := f.getStatus()
				require.Equal(t, status.RegionCount, status.UnavailableRegionCount)
				require.Contains(t, strings.Join(status.Blockers, "\n"), "check --data-dir and the mounts")
				f.requireProposal(true, names...)

				if acceptsDataLoss {
					require.NoError(t, f.declareGone(true, names...))
					f.writeRows("after the loss")
				} else {
					f.restartOnDisks(names, originalDisks)
				}
				f.waitUntilHealthy()
				f.requireRows()
			})
		})
	}
}

func TestRegionWithoutFilesAwaitsTheOriginalDisks(t *testing.T) {
	for name, acceptsDataLoss := range map[string]bool{"original disks": false, "accepted loss": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, memcluster.Options{ServerCount: 3}, 3, func(t *testing.T, f *fixture) {
				emptyKeys := client.Range{Start: []byte{0xff, 0xff, 0xff}}
				require.NoError(t, f.table.SplitRegion(t.Context(), emptyKeys.Start))
				f.writeRows("flushed")
				require.NoError(t, f.table.Flush(t.Context()))
				names := slices.Sorted(maps.Keys(f.Servers))
				for _, name := range names {
					require.NoError(t, f.StopServer(name))
				}
				originalDisks := f.restartOnDisks(names, nil)
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				require.Error(t, f.table.DeleteRange(ctx, emptyKeys))

				if acceptsDataLoss {
					require.NoError(t, f.declareGone(true, names...))
				} else {
					f.restartOnDisks(names, originalDisks)
					f.requireRows()
				}
				require.NoError(t, f.table.DeleteRange(t.Context(), emptyKeys))
			})
		})
	}
}

func TestStatusNamesTheLiveHoldersOfMissingFiles(t *testing.T) {
	for name, requestAge := range map[string]time.Duration{"closed regions": 0, "open regions": 4 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, memcluster.Options{ServerCount: 3}, 3, func(t *testing.T, f *fixture) {
				names, oldDisks := slices.Sorted(maps.Keys(f.Servers)), map[string]*memfs.FS{}
				f.writeRows("flushed")
				for _, name := range names {
					oldDisks[name] = f.Disks[name].Clone()
				}
				time.Sleep(requestAge)
				require.NoError(t, f.table.Flush(t.Context()))
				for _, name := range names {
					require.NoError(t, f.StopServer(name))
				}
				f.restartOnDisks(names, oldDisks)
				time.Sleep(time.Minute)
				status := f.getStatus()
				require.Equal(t, status.RegionCount, status.UnavailableRegionCount)
				f.requireProposal(true, names...)
				require.NoError(t, f.declareGone(true, names...))
				f.waitUntilHealthy()
			})
		})
	}
}

func TestAcceptedLossEndsTheWaitForReplacedDisks(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, 3, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		names := slices.Sorted(maps.Keys(f.Servers))
		f.restartOnDisks(names, nil)
		time.Sleep(10 * time.Second)
		require.NoError(t, f.declareGone(true, names...))
		f.waitUntilHealthy()
		f.writeRows("after the loss")
		f.requireRows()
	})
}

func TestTwoReplacedDisksBesideARunningServerNeedNoOperator(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, 3, func(_ *testing.T, f *fixture) {
		f.writeFilesAndLog()
		f.restartOnDisks([]string{"server-2", "server-3"}, nil)
		f.waitUntilHealthy()
		f.requireRows()
	})
}

func TestSoleOriginalDiskAfterAFullStopNeedsAnAcceptedLoss(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, 3, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		replacedNames := []string{"server-2", "server-3"}
		f.KillServer("server-1")
		f.restartOnDisks(replacedNames, nil)
		f.StartServer("server-1")
		time.Sleep(time.Minute)
		f.requireProposal(true, replacedNames...)
		require.ErrorContains(t, f.declareGone(false, replacedNames...), "Acknowledged writes can be lost")
		require.NoError(t, f.declareGone(true, replacedNames...))
		f.waitUntilHealthy()
		f.requireRows()
	})
}

func TestDirectoryOfAnEarlierReleaseGetsADiskID(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, 0, func(t *testing.T, f *fixture) {
		getRecord := func() *pb.Server {
			servers, err := metastore.NewStore(f.Metastore).ListServers(t.Context())
			require.NoError(t, err)
			return servers[slices.IndexFunc(servers, func(server *pb.Server) bool { return server.Name == "server-1" })]
		}
		f.KillServer("server-1")
		path, content := filepath.Join(memcluster.DataDirectory, "identity.json"), make([]byte, 1024)
		file, err := f.Disks["server-1"].OpenFile(path)
		require.NoError(t, err)
		sizeBytes, _ := file.ReadAt(content, 0)
		var identity map[string]any
		require.NoError(t, json.Unmarshal(content[:sizeBytes], &identity))
		delete(identity, "disk_id")
		delete(identity, "creation_revision")
		file, err = f.Disks["server-1"].CreateFile(path)
		require.NoError(t, err)
		require.NoError(t, json.NewEncoder(file).Encode(identity))

		f.StartServer("server-1")
		adopted := getRecord()
		require.NotZero(t, adopted.DiskId)
		f.KillServer("server-1")
		f.StartServer("server-1")
		require.Equal(t, adopted.DiskId, getRecord().DiskId)
		require.Equal(t, adopted.Incarnation, getRecord().DiskIncarnation)
	})
}

func TestDeclarationDoesNotCountEmptyDisksAsCopies(t *testing.T) {
	for name, isFlushed := range map[string]bool{"log": false, "file": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, memcluster.Options{ServerCount: 3}, 3, func(t *testing.T, f *fixture) {
				f.writeRows("acknowledged")
				if isFlushed {
					require.NoError(t, f.table.Flush(t.Context()))
				}
				f.KillServer("server-1")
				f.restartOnDisks([]string{"server-2", "server-3", "server-4"}, nil)
				time.Sleep(10 * time.Second)
				f.requireProposal(true, "server-1")
				require.ErrorContains(t, f.declareGone(false, "server-1"), "Acknowledged writes can be lost")
				f.markGone("server-1")
				time.Sleep(time.Minute)
				f.StartServer("server-1")
				time.Sleep(10 * time.Second)
				f.requireProposal(true, "server-2", "server-3") // Its disk is the only original one.
				require.NoError(t, f.declareGone(true, "server-2", "server-3"))
				f.waitUntilHealthy()
				f.requireRows()
			})
		})
	}
}

func TestConcurrentDeclarationsKeepTheLastCopy(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 6}, 12, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		names := killFirstRegionsHolders(f)
		f.Fabric.SetDelay(5*time.Millisecond, 5*time.Millisecond) // The assessments overlap unless they are serialized.
		_, errs := syncutil.CallEach(names, len(names), func(name string) (string, error) {
			return name, f.declareGone(false, name)
		})
		errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil })
		require.Len(t, errs, 1)
		require.ErrorContains(t, errs[0], "Acknowledged writes can be lost")
	})
}

func TestDeclarationsWithoutTheFlagDropNothing(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 6}, 12, func(_ *testing.T, f *fixture) {
		f.writeFilesAndLog()
		names := killFirstRegionsHolders(f)
		f.markGone(names...)
		time.Sleep(time.Minute)
		f.requireProposal(true, names...)
		for _, name := range names {
			f.StartServer(name)
		}
		f.waitUntilHealthy()
		f.requireRows()
	})
}

func TestAcceptedLossDoesNotCoverDisksThatAreReplacedLater(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, 3, func(t *testing.T, f *fixture) {
		f.writeRows("logged")
		f.KillServer("server-1")
		f.waitUntilFenced("server-1")
		require.NoError(t, f.declareGone(true, "server-1"))
		names := []string{"server-2", "server-3"}
		originalDisks := f.restartOnDisks(names, nil)
		time.Sleep(time.Minute)
		f.restartOnDisks(names, originalDisks)
		f.requireRows()
	})
}

func TestLateAcceptanceOfALossDropsNothing(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, 3, func(t *testing.T, f *fixture) {
		f.KillServer("server-1")
		f.waitUntilFenced("server-1")
		request := &pb.AdminRequest{Operation: &pb.AdminRequest_AcceptDataLoss{AcceptDataLoss: &pb.AcceptDataLoss{Server: "server-1"}}}
		_, err := f.callAdmin(request)
		require.NoError(t, err)
		f.StartServer("server-1")
		f.waitUntilHealthy()
		f.writeFilesAndLog()
		names := slices.Sorted(maps.Keys(f.Servers))
		originalDisks := f.restartOnDisks(names, nil)
		time.Sleep(10 * time.Second)
		_, _ = f.callAdmin(request) // Nobody receives the reply to a late attempt.
		f.restartOnDisks(names, originalDisks)
		f.waitUntilHealthy()
		f.requireRows()
	})
}

func TestLateAcceptanceOfALossDropsNoFileThatTheSameDisksLackLater(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, 3, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		names := slices.Sorted(maps.Keys(f.Servers))
		f.restartOnDisks(names, nil)
		time.Sleep(10 * time.Second)
		request := &pb.AdminRequest{Operation: &pb.AdminRequest_DeclareGone{DeclareGone: &pb.DeclareGone{Names: names, AcceptDataLoss: true}}}
		_, err := f.callAdmin(request)
		require.NoError(t, err)
		f.waitUntilHealthy()
		f.writeRows("after the loss")
		require.NoError(t, f.table.Flush(t.Context()))
		completeDisks := map[string]*memfs.FS{}
		for _, name := range names {
			completeDisks[name] = f.Disks[name].Clone()
			fileNames, err := f.Disks[name].ListDirectory(memcluster.DataDirectory + "/files")
			require.NoError(t, err)
			for _, fileName := range fileNames {
				require.NoError(t, f.Disks[name].RemoveFile(memcluster.DataDirectory+"/files/"+fileName))
			}
		}
		for _, name := range names {
			f.KillServer(name)
		}
		f.restartOnDisks(names, maps.Clone(f.Disks))
		time.Sleep(10 * time.Second)
		_, _ = f.callAdmin(request) // Nobody receives the reply to a late attempt.
		f.restartOnDisks(names, completeDisks)
		f.waitUntilHealthy()
		f.requireRows()
	})
}

func TestAcceptedLossRemovesFilesOfARegionWhoseLogIsAwaited(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, 1, func(t *testing.T, f *fixture) {
		f.pauseBalancer()
		f.writeFilesAndLog()
		holders, region := slices.Sorted(maps.Keys(f.Servers)), f.listRegions()[0]
		others := []string{"server-4", "server-5", "server-6"}
		f.restartOnDisks(others, nil)
		// The owner's log leaves the stopped holders, and its file stays on them.
		for _, name := range holders {
			if name != region.Server {
				f.KillServer(name)
			}
		}
		time.Sleep(2 * time.Second)
		for _, name := range append(others, region.Server) {
			f.KillServer(name)
		}
		for _, name := range append(others, holders...) {
			f.waitUntilFenced(name)
		}
		require.ElementsMatch(t, holders, f.listFileHolders(region))

		require.NoError(t, f.declareGone(true, holders...))
		stored, err := metastore.NewStore(f.Metastore).GetRegions(t.Context(), []uint64{region.Route.RegionId})
		require.NoError(t, err)
		require.Equal(t, region.Route.Incarnation, stored[0].Route.Incarnation)
		require.Empty(t, stored[0].Manifest.Files)
	})
}

func TestEmptiedJournalIsNoCopy(t *testing.T) {
	for _, emptiedCount := range []int{1, 2} { // A declaration without an accepted loss needs two original disks.
		t.Run(fmt.Sprint("emptiedCount=", emptiedCount), func(t *testing.T) {
			runCluster(t, memcluster.Options{ServerCount: 3}, 3, func(t *testing.T, f *fixture) {
				f.writeRows("logged")
				names, directory := slices.Sorted(maps.Keys(f.Servers)), filepath.Join(memcluster.DataDirectory, "log")
				for _, name := range names {
					f.KillServer(name)
				}
				for _, name := range names[1 : 1+emptiedCount] {
					fileNames, err := f.Disks[name].ListDirectory(directory)
					require.NoError(t, err)
					for _, fileName := range fileNames {
						require.NoError(t, f.Disks[name].RemoveFile(filepath.Join(directory, fileName)))
					}
				}
				for _, name := range names[1:] {
					f.StartServer(name)
				}
				f.waitUntilFenced(names[0])
				require.ErrorContains(t, f.declareGone(false, names[0]), "Acknowledged writes can be lost")
			})
		})
	}
}

func TestServersThatNeverStoredARecordKeepTheirDiskIDs(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, 3, func(_ *testing.T, f *fixture) {
		names := slices.Sorted(maps.Keys(f.Servers))
		for _, delay := range []time.Duration{0, time.Second, time.Minute} {
			time.Sleep(delay)
			for _, name := range names {
				f.KillServer(name)
			}
			f.restartOnDisks(names, maps.Clone(f.Disks))
		}
		f.waitUntilHealthy()
	})
}

func TestRetryOfAnAppliedDeclarationIsNotRefused(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 6}, 12, func(t *testing.T, f *fixture) {
		f.writeFilesAndLog()
		names := killFirstRegionsHolders(f)
		request := &pb.AdminRequest{Operation: &pb.AdminRequest_DeclareGone{DeclareGone: &pb.DeclareGone{Names: names[:1]}}}
		_, err := f.callAdmin(request)
		require.NoError(t, err)
		f.markGone(names[1:]...)
		_, err = f.callAdmin(request)
		require.NoError(t, err)
		f.requireProposal(true, names...)
	})
}
