package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/kobalt-grid/regiondb/internal/cluster/clustertime"
	"github.com/kobalt-grid/regiondb/internal/cluster/lease"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/overlay"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/health"
	"github.com/kobalt-grid/regiondb/internal/protocol/noderpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
	"github.com/kobalt-grid/regiondb/internal/replication/wal"
)

// statusAgePerServer times the number of servers is the oldest report that the
// status uses, which bounds the reports that frequent status requests cause.
const statusAgePerServer = 5 * time.Millisecond

const maxOverloadedSampleAge = 10 * time.Second

// maxShareDuringStop is the multiple of the mean count above which an owner must return regions before a server stops.
const maxShareDuringStop = 1.5

// statusReporter describes the cluster to operators. It changes nothing.
type statusReporter struct {
	termCtx     context.Context
	config      Config
	tracker     *tracker
	network     *overlay.Network
	monitor     *lease.Monitor
	pool        *rpc.Pool
	logs        wal.Environment
	timeKeeper  *clustertime.Keeper
	events      *eventLog
	caller      *serverCaller
	sampler     *sampler
	transitions *transitionRunner
	loads       *loadModel
	deadLogs    *deadLogKeeper
	speeds      *speedMonitor

	inspections singleflight.Group
	// files and retention hold the last results of the passes over all file references.
	files     atomic.Pointer[fileAssessment]
	retention atomic.Pointer[retentionReport]
	// traffic is nil until recordTraffic has a sample.
	traffic atomic.Pointer[[]*pb.TrafficSample]
}

// inspection holds the parts of a status that cost calls to all servers, or a pass over all files.
type inspection struct {
	samples   map[uint64]*serverSample
	files     *fileAssessment
	retention *retentionReport
}

// inspectServers shares one inspection among the concurrent callers that have the same server
// records. It outlasts ctx, because canceled calls would make every server count as silent.
func (r *statusReporter) inspectServers(ctx context.Context) (inspection, error) {
	serverRevision := queryCluster(r.tracker, func(c clusterView) int64 { return c.serverRevision })
	results := r.inspections.DoChan(fmt.Sprint(serverRevision), func() (any, error) {
		samples := r.sampler.collectSamples(r.termCtx, time.Duration(len(r.tracker.directory.ListServers()))*statusAgePerServer)
		r.addOverloadedSamples(samples)
		return inspection{samples, r.getFileAssessment(samples, serverRevision), r.getRetentionReport()}, nil
	})
	select {
	case result := <-results:
		return result.Val.(inspection), r.termCtx.Err()
	case <-ctx.Done():
		return inspection{}, ctx.Err()
	}
}

func (s *serverSample) isOverloaded() bool {
	return time.Duration(s.report.Saturation.GetQueueDelayMicroseconds())*time.Microsecond > maxQueueDelay
}

// addOverloadedSamples adds the last sample of each live server that was overloaded, and has now missed its report.
// One that serves nothing would have been fenced.
func (r *statusReporter) addOverloadedSamples(samples map[uint64]*serverSample) {
	r.tracker.viewCluster(func(c clusterView) {
		for incarnation := range c.liveIncarnations {
			last := r.sampler.latestSamples.Get(incarnation)
			if samples[incarnation] == nil && last != nil && last.isOverloaded() && time.Since(last.time) < maxOverloadedSampleAge {
				samples[incarnation] = last
			}
		}
	})
}

func (r *statusReporter) buildStatus(ctx context.Context) (*pb.ClusterStatus, error) {
	inspected, err := r.inspectServers(ctx)
	if err != nil {
		return nil, err
	}
	samples, files := inspected.samples, inspected.files
	status := &pb.ClusterStatus{
		Leader: r.config.Name, Coordinators: r.listCoordinators(ctx), Events: r.events.listEvents(), BusiestClients: listBusiestClients(samples),
	}
	if sizer, ok := r.config.Metastore.(interface{ GetSizeBytes() int64 }); ok {
		status.MetastoreBytes = uint64(sizer.GetSizeBytes())
	}
	if traffic := r.traffic.Load(); traffic != nil {
		status.Traffic = *traffic
	}
	blockers := []blocker{r.tracker.newProvisionalBlocker()}
	r.tracker.viewCluster(func(c clusterView) {
		machineCount := c.countLiveMachines()
		canWrite := machineCount >= placement.ReplicaCount
		if !canWrite {
			blockers = append(blockers, blocker{description: fmt.Sprintf(
				"writes need live servers with %d distinct machine ids, and there are %d", placement.ReplicaCount, machineCount)})
		}
		status.Settings, status.DamagedRegions, status.Compaction = c.Settings, c.listDamagedRegions(samples), describeCompactions(c, samples)
		addUnavailableCounts(status, c, samples, r.transitions.inProgress.Clone(), files.missing, canWrite)
		r.addServerStatus(status, c, samples, canWrite)
		status.HotKeys = listHotKeys(c, samples)
	})
	if len(files.absentHolderIDs) > 0 {
		blockers = append(blockers, r.tracker.newBlocker(files.absentHolderIDs, "files without a live copy await"))
	}
	if missing := files.missing; len(missing.lackingIDs) > 0 {
		blockers = append(blockers, blocker{
			description: fmt.Sprintf("files are not in the current data directories of %s: check --data-dir and the mounts", r.tracker.describeServers(missing.lackingIDs)),
			serverIDs:   missing.holderIDs, lackingIDs: missing.lackingIDs,
		})
	}
	status.UnderReplicatedCount, status.RackViolationCount = files.underReplicatedCount, files.rackViolationCount
	status.Repair, status.RackWarnings = r.describeRepair(files.underReplicatedBytes, samples), listRackWarnings(status)
	r.addAddressImpairments(status, samples)
	r.addLogCounts(status, samples)
	r.addClockStatus(status, samples)
	status.Consumers = listConsumers(r.tracker.getCatalog(), samples, status.ClusterMicroseconds)
	r.addCuts(status, samples)
	addRetentionStatus(status, inspected.retention, samples)
	for _, name := range files.damagedSnapshotNames {
		status.Retention.Warnings = append(status.Retention.Warnings,
			fmt.Sprintf("every copy of a file of snapshot %s has damage, but all of its rows may still be readable; restore what you need of it, and then run: regiondb snapshot drop %[1]s", name))
	}
	r.addBlockers(ctx, status, blockers)
	return status, nil
}

func (c clusterView) countLiveMachines() int {
	return placement.CountMachines(c.catalog.ListServers(), (*pb.Server).GetLive)
}

// addBlockers adds blockers and those of the recoveries and the dead logs, with the
// declaration that would end them.
func (r *statusReporter) addBlockers(ctx context.Context, status *pb.ClusterStatus, blockers []blocker) {
	for _, progress := range r.loads.recoveries.Clone() {
		blockers = append(blockers, progress.blocker)
	}
	for _, deadLog := range r.deadLogs.health.Clone() {
		blockers = append(blockers, deadLog.blocker)
	}
	for _, current := range blockers {
		if current.description != "" {
			status.Blockers = append(status.Blockers, current.description)
		}
	}
	slices.Sort(status.Blockers)
	status.Blockers = append(r.tracker.listDiskRemedies(), status.Blockers...)
	r.addProposal(ctx, status, blockers)
}

func (r *statusReporter) listCoordinators(ctx context.Context) (coordinators []*pb.CoordinatorStatus) {
	for slot, address := range r.config.CoordinatorDirectory.GetAddresses() {
		coordinators = append(coordinators,
			&pb.CoordinatorStatus{Name: r.config.Coordinators[slot].Name, PeerAddress: address, Reachable: r.monitor.IsReachable(slot)})
	}
	noderpc.AddOwnStatuses(ctx, r.pool, coordinators)
	// One that lost its vote while it was cut off or paused may not know that yet.
	if group, ok := r.config.Metastore.(interface{ IsVoter(name string) bool }); ok {
		for _, coordinator := range coordinators {
			coordinator.IsJoining = coordinator.IsJoining || coordinator.Reachable && !group.IsVoter(coordinator.Name)
		}
	}
	return coordinators
}

// addServerStatus fills in the servers and the counts of regions.
func (r *statusReporter) addServerStatus(status *pb.ClusterStatus, c clusterView, samples map[uint64]*serverSample, canWrite bool) {
	status.RegionCount = uint64(len(c.Regions))
	for _, server := range c.catalog.ListServers() {
		serverStatus := &pb.ServerStatus{Server: server, RegionCount: uint64(len(c.regionsByOwner[server.Incarnation]))}
		serverStatus.DownMicroseconds = findDownEvent(status.Events, server).GetUnixMicroseconds()
		if sample := samples[server.Incarnation]; sample != nil {
			serverStatus.RequestRate, serverStatus.IsOverloaded = sample.operationRate, sample.isOverloaded()
			if canWrite { // Otherwise no server can write, and that is not its fault.
				serverStatus.Impairment = health.ShortenText(sample.report.Impairment)
			}
			serverStatus.DiskFreeBytes, serverStatus.DiskCapacityBytes = sample.report.DiskFreeBytes, sample.report.DiskCapacityBytes
		}
		if server.Live && !server.IsDemoted() && !server.IsProvisional() && !c.Settings.BalancerPaused {
			serverStatus.DisplacedRegionCount = uint64(min(len(r.listAwaitedReturns(c, server)), c.countReturnable(server)))
		}
		serverStatus.Impairment = cmp.Or(serverStatus.Impairment, server.DemotionCause)
		status.Servers = append(status.Servers, serverStatus)
	}
}

// listAwaitedReturns returns the displaced regions of server for which the stop of another one should wait. In a
// large cluster some eviction is always being undone, so its regions count only on an owner with too many.
func (r *statusReporter) listAwaitedReturns(c clusterView, server *pb.Server) []metastore.Region {
	regions := c.listDisplacedRegions(server)
	if r.speeds.readmissions.Get(server.ProcessId).time.IsZero() {
		return regions
	}
	maxRegionCount := maxShareDuringStop * float64(len(c.Regions)) / float64(len(c.liveIncarnations))
	return slices.DeleteFunc(regions, func(region metastore.Region) bool {
		return float64(len(c.regionsByOwner[region.Route.Incarnation])) <= maxRegionCount
	})
}

// listRegions describes the regions of a table, in key order, from new reports.
func (r *statusReporter) listRegions(ctx context.Context, tableName string) (regions []*pb.RegionStatus, err error) {
	table, err := r.tracker.findTable(tableName)
	if err != nil {
		return nil, err
	}
	snapshot := r.tracker.getCatalog()
	samples := r.sampler.collectSamples(ctx, 0)
	transitions, recoveries := r.transitions.inProgress.Clone(), r.loads.recoveries.Clone()
	canWrite := queryCluster(r.tracker, clusterView.countLiveMachines) >= placement.ReplicaCount
	hasUnreadableFile := queryCluster(r.tracker, clusterView.findRegionsWithUnreadableFiles)
	for route := range snapshot.IterateRoutes(table.Id) {
		sample := samples[route.Incarnation]
		open := sample.getRegion(route.RegionId, route.Epoch)
		region := &pb.RegionStatus{Route: route, Server: r.tracker.getServerName(route.ServerId), Report: open.RegionReport}
		region.RequestRate, region.ScannedRowRate = open.operationRate, open.scannedRowRate
		if progress, isRecovering := recoveries[route.Incarnation]; isRecovering {
			region.Transition, region.TransitionMilliseconds = cmp.Or(progress.blocker.description, "recovering"), time.Since(progress.startTime).Milliseconds()
		} else if current, exists := transitions[route.RegionId]; exists {
			region.Transition, region.TransitionMilliseconds = current.description, time.Since(current.startTime).Milliseconds()
		} else if sample == nil {
			region.Transition = "owner does not answer"
		} else if open.RegionReport == nil {
			region.Transition = cmp.Or(sample.report.OpenErrors[route.RegionId], "opening")
		} else if open.HasUnreadableFile || hasUnreadableFile[route.RegionId] {
			region.Impairment = "a file is unreadable"
		} else if sample.report.IsLeaseLapsed {
			region.Impairment = "the owner's lease has lapsed"
		} else if sample.report.IsReadOnly || !canWrite {
			region.Impairment = "read-only"
		}
		regions = append(regions, region)
	}
	return regions, nil
}
