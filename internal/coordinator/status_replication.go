package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/cluster/membership"
	"github.com/kobalt-grid/regiondb/internal/coordinator/planning"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/replication/placement"
)

// assessmentAgePerFile times the number of file references is the time for which the status
// reuses a fileAssessment, unless a server record changes. That bounds its share of a core.
const assessmentAgePerFile = 50 * time.Microsecond

// fileAssessment counts the defects of the files of all regions and snapshot parts. A copy
// counts only if a manifest lists it and its server has just confirmed it, so the counts do
// not depend on which server repairs a file, or on what that one knows.
type fileAssessment struct {
	underReplicatedCount, underReplicatedBytes, rackViolationCount uint64
	// absentHolderIDs are the holders of the files without a live copy.
	absentHolderIDs []uint64

	servers    []*pb.Server
	expiryTime time.Time
}

// addReplicationStatus fills in the counts of badly replicated files and log segments, and
// returns the servers that files wait for.
func (r *statusReporter) addReplicationStatus(ctx context.Context, status *pb.ClusterStatus, samples map[uint64]*serverSample) (absentHolderIDs []uint64) {
	files := r.files.Load()
	if files == nil || !time.Now().Before(files.expiryTime) || !slices.Equal(files.servers, r.tracker.directory.ListServers()) {
		files = r.surveyAllFiles(ctx, samples)
		r.files.Store(files)
	}
	status.UnderReplicatedCount, status.RackViolationCount = files.underReplicatedCount, files.rackViolationCount
	status.Repair = r.describeRepair(files.underReplicatedBytes, samples)
	r.addLogCounts(status, samples)
	status.RackWarnings = listRackWarnings(status)
	return files.absentHolderIDs
}

func (r *statusReporter) surveyAllFiles(ctx context.Context, samples map[uint64]*serverSample) *fileAssessment {
	var servers []*pb.Server
	var manifests []*pb.Manifest
	r.tracker.viewCluster(func(c clusterView) {
		servers = r.tracker.directory.ListServers()
		for _, region := range c.Regions {
			manifests = append(manifests, region.Manifest)
		}
		for _, part := range c.Parts {
			manifests = append(manifests, part.Manifest)
		}
	})
	files := listStoredFiles(manifests...)
	survey, _ := r.surveyCopies(ctx, files, reportTimeout, func(server *pb.Server) bool { return samples[server.Incarnation] != nil })
	result := assessFiles(files, placement.NewRing(servers), survey)
	result.servers, result.expiryTime = servers, time.Now().Add(time.Duration(len(files))*assessmentAgePerFile)
	return result
}

// assessFiles counts a holder that has not answered as dead, and so its rack still counts.
// The rack of a holder that lacks its copy does not.
func assessFiles(files []*pb.StoredFile, ring *placement.Ring, survey copySurvey) *fileAssessment {
	result, underReplicated, violating := &fileAssessment{}, map[fileID]bool{}, map[fileID]bool{}
	isSilent := func(serverID uint64) bool { return survey.defects[serverID] == nil }
	for _, file := range files {
		id := getFileID(file)
		serverIDs := slices.DeleteFunc(slices.Clone(file.ReplicaServerIds), func(serverID uint64) bool { return survey.defects[serverID][id] != 0 })
		assessment := ring.AssessReplicas(placement.Request{CurrentIDs: serverIDs, IsExcluded: isSilent})
		if assessment.IsUnderReplicated {
			if !underReplicated[id] {
				result.underReplicatedBytes += file.SizeBytes
			}
			underReplicated[id] = true
			_, holderIDs := planning.InspectCopies(file, survey.servers)
			result.absentHolderIDs = append(result.absentHolderIDs, holderIDs...)
		}
		if assessment.ViolatesRacks {
			violating[id] = true
		}
	}
	slices.Sort(result.absentHolderIDs)
	result.absentHolderIDs = slices.Compact(result.absentHolderIDs)
	result.underReplicatedCount, result.rackViolationCount = uint64(len(underReplicated)), uint64(len(violating))
	return result
}

// addLogCounts adds the segments of the logs that are live or that a manifest names. A log
// counts as under-replicated unless it has been assessed since the last registration.
func (r *statusReporter) addLogCounts(status *pb.ClusterStatus, samples map[uint64]*serverSample) {
	logs := r.deadLogs.health.Clone()
	r.tracker.viewCluster(func(c clusterView) {
		digest := membership.ComputeDigest(r.tracker.directory.ListServers())
		for incarnation := range c.Incarnations {
			health := logs[incarnation]
			if sample := samples[incarnation]; sample != nil {
				report := sample.report
				health.underReplicatedCount, health.rackViolationCount = int(report.UnderReplicatedSegmentCount), int(report.RackViolationSegmentCount)
				health.membershipDigest = cmp.Or(report.MembershipDigest, digest)
			} else if c.liveIncarnations[incarnation] == nil && len(c.regionsByLog[incarnation]) == 0 {
				continue
			}
			if health.membershipDigest != digest {
				health.underReplicatedCount = max(health.underReplicatedCount, 1)
			}
			status.UnderReplicatedCount += uint64(health.underReplicatedCount)
			status.RackViolationCount += uint64(health.rackViolationCount)
		}
	})
}

// listRackWarnings names a rack with a majority of the coordinators, unless it is the only rack.
func listRackWarnings(status *pb.ClusterStatus) []string {
	coordinatorCounts := map[string]int{}
	for _, coordinator := range status.Coordinators {
		coordinatorCounts[coordinator.Rack]++
	}
	for rack, count := range coordinatorCounts {
		hasOtherRack := count < len(status.Coordinators) ||
			slices.ContainsFunc(status.Servers, func(server *pb.ServerStatus) bool { return server.Server.Rack != rack })
		if rack != "" && 2*count > len(status.Coordinators) && hasOtherRack {
			return []string{fmt.Sprintf("rack %s has %d of %d coordinators, so its loss would leave no majority", rack, count, len(status.Coordinators))}
		}
	}
	return nil
}
