package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
	"github.com/kobalt-grid/regiondb/internal/replication/wal"
)

// A server cannot always tell a replaced disk from a missing mount. What it stored on the latter would vanish when
// the mount returns, so it is provisional until the leader or an operator accepts its disks.
// See journal/provisional-disks.md.

// listProvisionalServers returns the live ones.
func listProvisionalServers(servers []*pb.Server) []*pb.Server {
	return slices.DeleteFunc(slices.Clone(servers), func(server *pb.Server) bool { return !server.Live || !server.IsProvisional() })
}

// acceptDisks repeats attemptAcceptance while the servers change, because no reconcile pass restarts a running task.
func (a *admin) acceptDisks(ctx context.Context, _ uint64) error {
	getServerRevision := func(c clusterView) int64 { return c.serverRevision }
	for {
		revision := queryCluster(a.tracker, getServerRevision)
		err := a.attemptAcceptance(ctx)
		if err != nil || queryCluster(a.tracker, getServerRevision) == revision || len(listProvisionalServers(a.tracker.directory.ListServers())) == 0 {
			return err
		}
	}
}

// attemptAcceptance accepts the disks of the live provisional servers, if nothing awaits their former ones, and
// a return to those could not take every copy of a later write. It leaves one without its mount to the operator,
// because a rolling restart would move all data into the mount points.
func (a *admin) attemptAcceptance(ctx context.Context) error {
	// A crashed server is live until its fence, so only an answer shows which disks it has.
	samples := a.sampler.collectSamples(ctx, 0)
	servers := a.tracker.directory.ListServers()
	provisional := slices.DeleteFunc(listProvisionalServers(servers), func(server *pb.Server) bool { return server.FindUnmountedDirectory() != "" })
	if len(provisional) == 0 || queryCluster(a.tracker, func(c clusterView) int { return c.countUncertainMachines(servers, samples) }) >= placement.ReplicaCount {
		return nil
	}
	if isAwaited, err := a.status.awaitsFormerDisks(ctx, provisional); isAwaited || err != nil {
		return err
	}
	for _, server := range provisional {
		if err := a.store.AcceptDisks(ctx, server); err != nil {
			return err
		}
		a.events.recordEvent("accept-disks", server.Name, "%s runs on new disks, and nothing awaits its former ones", server.Name)
	}
	return a.tracker.mirror.Sync(ctx)
}

// countUncertainMachines counts those with a server that is provisional, or absent and may return so: servers
// that restart together register one by one. An absent one that the cluster does without is not counted.
func (c clusterView) countUncertainMachines(servers []*pb.Server, samples map[uint64]*serverSample) int {
	isCertain := func(server *pb.Server) bool { return samples[server.Incarnation] != nil && !server.IsProvisional() }
	canWrite := placement.CountMachines(servers, isCertain) >= placement.ReplicaCount
	isReplica := map[uint64]bool{}
	for _, region := range c.Regions {
		for _, serverID := range region.Manifest.GetReplicaServerIds() {
			isReplica[serverID] = true
		}
	}
	machineIDs := map[string]bool{}
	for _, server := range servers {
		isUnused := !server.Live && canWrite && !isReplica[server.Id] && len(c.regionsByHolder[server.Id]) == 0
		if !isCertain(server) && !server.IsGone() && !isUnused {
			machineIDs[server.MachineId] = true
		}
	}
	return len(machineIDs)
}

// awaitsFormerDisks reports whether a file or a needed log may be only on the former disks of servers.
func (r *statusReporter) awaitsFormerDisks(ctx context.Context, servers []*pb.Server) (bool, error) {
	isListed := func(serverID uint64) bool {
		return slices.ContainsFunc(servers, func(server *pb.Server) bool { return server.Id == serverID })
	}
	isAwaiting, errs := syncutil.CallEach(queryCluster(r.tracker, clusterView.listNeededDeadLogs), maxConcurrentCallCount, func(incarnation uint64) (bool, error) {
		return wal.MayAwaitServers(ctx, r.logs, incarnation, isListed)
	})
	if err := cmp.Or(errs...); err != nil || slices.Contains(isAwaiting, true) {
		return true, err
	}
	listFiles := func(c clusterView) (files []*pb.StoredFile) {
		for _, server := range servers {
			files = append(files, c.listFiles(server.Id)...)
		}
		return files
	}
	files := queryCluster(r.tracker, listFiles)
	survey, _ := r.caller.surveyCopies(ctx, files, copyCheckTimeout, (*pb.Server).GetLive)
	isUnconfirmed := map[fileID]bool{}
	for _, file := range files {
		isUnconfirmed[getFileID(file)] = !slices.ContainsFunc(file.ReplicaServerIds, func(serverID uint64) bool {
			return survey.defects[serverID] != nil && survey.defects[serverID][getFileID(file)] != copyAbsent
		})
	}
	// The holders may have deleted a file that a compaction has replaced meanwhile.
	err := r.tracker.mirror.Sync(ctx)
	return slices.ContainsFunc(queryCluster(r.tracker, listFiles), func(file *pb.StoredFile) bool { return isUnconfirmed[getFileID(file)] }), cmp.Or(err, ctx.Err())
}

// newProvisionalBlocker returns the zero value if no live server is provisional.
func (t *tracker) newProvisionalBlocker() (current blocker) {
	for _, server := range listProvisionalServers(t.directory.ListServers()) {
		current.serverIDs = append(current.serverIDs, server.Id)
	}
	if current.lackingIDs = current.serverIDs; len(current.serverIDs) > 0 {
		current.description = "no region and no write goes to " + t.describeServers(current.serverIDs) +
			", whose disks differ from the former ones: check --data-dir, --journal-dir and the mounts"
	}
	return current
}

// listDiskRemedies returns the first blockers of a status. That shows only the start of each, so names and paths come last.
func (t *tracker) listDiskRemedies() []string {
	remedies := t.describeHiddenDisks(nil)
	for _, server := range listProvisionalServers(t.directory.ListServers()) {
		if path := server.FindUnmountedDirectory(); path != "" {
			return append(remedies, fmt.Sprintf("a directory is no longer on a mount like its last one, so mount its disk, and declare it gone only if that was replaced: %s has %s", server.Name, path))
		}
	}
	return remedies
}

// describeHiddenDisks returns a cause and its remedy if a server has returned to earlier directories, and enough servers for
// every copy of a write are provisional or absent. The last copy can then be in its later ones, which an accepted loss would give up.
// A stopped server counts too, unless it is declared gone, now or before.
func (t *tracker) describeHiddenDisks(declared []*pb.Server) []string {
	servers := t.directory.ListServers()
	returned := slices.DeleteFunc(slices.Clone(servers), func(server *pb.Server) bool {
		isNamed := slices.ContainsFunc(declared, func(named *pb.Server) bool { return named.Id == server.Id })
		return !server.HasEarlierDisks() || !server.Live && (isNamed || server.IsGone())
	})
	machineIDs := map[string]bool{}
	for _, server := range servers {
		if !server.Live || server.IsProvisional() {
			machineIDs[server.MachineId] = true
		}
	}
	if len(returned) == 0 || len(machineIDs) < placement.ReplicaCount {
		return nil
	}
	var serverIDs []uint64
	for _, server := range returned {
		serverIDs = append(serverIDs, server.Id)
	}
	return []string{
		"servers have returned to earlier directories, and their last writes are in the later ones, which a mount may hide: " + t.describeServers(serverIDs),
		"start them on the later directories or, if those are lost, delete the identity.json beside each log/ and restart them; declare a destroyed one gone",
	}
}
