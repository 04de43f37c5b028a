package coordinator

import (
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
// reuses a fileAssessment. That bounds its share of a core.
const assessmentAgePerFile = 50 * time.Microsecond

// fileAssessment counts the defects of the files of all regions and snapshot parts. A copy
// counts only if a manifest lists it and its server has just confirmed it, so the counts do
// not depend on which server repairs a file, or on what that one knows.
type fileAssessment struct {
	underReplicatedCount, underReplicatedBytes, rackViolationCount uint64
	// absentHolderIDs are the holders of the files without a live copy.
	absentHolderIDs []uint64
	missing         missingFiles
	// damagedSnapshotNames are those with a file that has no intact copy. Unless a region has it too, it is not under-replicated.
	damagedSnapshotNames []string

	// It is reused until expiryTime, unless a server record changes after serverRevision, or one
	// of unaskedIncarnations reports again. With millions of references that time is minutes.
	serverRevision      int64
	unaskedIncarnations []uint64
	expiryTime          time.Time
}

func (a *fileAssessment) isReusable(samples map[uint64]*serverSample, serverRevision int64) bool {
	return a != nil && a.serverRevision == serverRevision && time.Now().Before(a.expiryTime) &&
		!slices.ContainsFunc(a.unaskedIncarnations, func(incarnation uint64) bool { return samples[incarnation] != nil })
}

// getFileAssessment asks the servers that have a sample. serverRevision must precede the samples.
func (r *statusReporter) getFileAssessment(samples map[uint64]*serverSample, serverRevision int64) *fileAssessment {
	currentRevision := queryCluster(r.tracker, func(c clusterView) int64 { return c.serverRevision })
	if cached := r.files.Load(); cached.isReusable(samples, currentRevision) {
		return cached
	}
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
	survey, _ := r.caller.surveyCopies(r.termCtx, files, reportTimeout, func(server *pb.Server) bool { return samples[server.Incarnation] != nil })
	var damagedSnapshotNames []string
	if slices.ContainsFunc(files, survey.isDamaged) {
		r.tracker.viewCluster(func(c clusterView) { files, damagedSnapshotNames = survey.omitDamagedSnapshotFiles(c, files) })
	}
	result := assessFiles(files, placement.NewRing(servers), survey)
	result.damagedSnapshotNames = damagedSnapshotNames
	for _, server := range servers {
		if samples[server.Incarnation] == nil {
			result.unaskedIncarnations = append(result.unaskedIncarnations, server.Incarnation)
		}
	}
	// The holders may have deleted a file that a compaction has replaced meanwhile.
	if slices.ContainsFunc(files, func(file *pb.StoredFile) bool { return len(survey.listLackingHolders(file)) > 0 }) {
		ctx, cancel := context.WithTimeout(r.termCtx, copyCheckTimeout)
		defer cancel()
		if r.tracker.mirror.Sync(ctx) == nil {
			result.missing = queryCluster(r.tracker, survey.findMissingFiles)
		}
	}
	result.serverRevision, result.expiryTime = serverRevision, time.Now().Add(time.Duration(len(files))*assessmentAgePerFile)
	r.files.Store(result)
	return result
}

// omitDamagedSnapshotFiles returns files without those that only snapshots have, and that no repair can restore.
func (s copySurvey) omitDamagedSnapshotFiles(c clusterView, files []*pb.StoredFile) (_ []*pb.StoredFile, snapshotNames []string) {
	isOmitted := map[fileID]bool{}
	for _, part := range c.Parts {
		for _, file := range listStoredFiles(part.Manifest) {
			if s.isDamaged(file) {
				isOmitted[getFileID(file)], snapshotNames = true, append(snapshotNames, c.Snapshots[part.SnapshotId].GetName())
			}
		}
	}
	for _, region := range c.Regions {
		for _, file := range listStoredFiles(region.Manifest) {
			delete(isOmitted, getFileID(file))
		}
	}
	slices.Sort(snapshotNames)
	return slices.DeleteFunc(files, func(file *pb.StoredFile) bool { return isOmitted[getFileID(file)] }), slices.Compact(snapshotNames)
}

// missingFiles describes the files of regions that each live holder reports absent.
type missingFiles struct {
	regionIDs []uint64
	// holderIDs are all their holders, and lackingIDs the live ones.
	holderIDs, lackingIDs []uint64
}

// listLackingHolders returns the live holders of file if each reports it absent, and otherwise nil.
func (s copySurvey) listLackingHolders(file *pb.StoredFile) (serverIDs []uint64) {
	for _, serverID := range file.ReplicaServerIds {
		if s.defects[serverID][getFileID(file)] == copyAbsent {
			serverIDs = append(serverIDs, serverID)
		} else if s.servers[serverID].GetLive() {
			return nil
		}
	}
	return serverIDs
}

func (s copySurvey) findMissingFiles(c clusterView) (missing missingFiles) {
	for regionID, region := range c.Regions {
		for _, file := range listStoredFiles(region.Manifest) {
			if lackingIDs := s.listLackingHolders(file); len(lackingIDs) > 0 {
				missing.regionIDs = append(missing.regionIDs, regionID)
				missing.holderIDs, missing.lackingIDs = append(missing.holderIDs, file.ReplicaServerIds...), append(missing.lackingIDs, lackingIDs...)
			}
		}
	}
	slices.Sort(missing.holderIDs)
	slices.Sort(missing.lackingIDs)
	return missingFiles{slices.Compact(missing.regionIDs), slices.Compact(missing.holderIDs), slices.Compact(missing.lackingIDs)}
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
				health.membershipDigest = report.MembershipDigest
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
