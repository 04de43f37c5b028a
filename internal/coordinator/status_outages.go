package coordinator

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kobalt-grid/regiondb/internal/coordinator/planning"
	"github.com/kobalt-grid/regiondb/internal/network/overlay"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// maxTransitionPause is how long a creation, move, split or merge may keep a region closed before
// that is an outage. Its requests wait as long.
const maxTransitionPause = time.Second

// countClosedRegions leaves out the regions that a routine transition has just closed.
func (c clusterView) countClosedRegions(sample *serverSample, transitions map[uint64]transition) (regionCount int) {
	for regionID, closed := range sample.closedRegions {
		route := c.Regions[regionID].Route
		_, isRoutine := transitions[regionID]
		isRoutine = isRoutine || route.GetCause() != pb.RouteCause_ROUTE_CAUSE_FAILURE
		isBrief := sample.time.Sub(closed.firstTime) < maxTransitionPause && sample.report.OpenErrors[regionID] == ""
		if route != nil && route.Epoch == closed.epoch && (!isRoutine || !isBrief) {
			regionCount++
		}
	}
	return regionCount
}

// addUnavailableCounts counts the regions that cannot be read or written.
func addUnavailableCounts(status *pb.ClusterStatus, c clusterView, samples map[uint64]*serverSample, transitions map[uint64]transition, missing missingFiles, canWrite bool) {
	incompleteCounts := map[uint64]int{}
	hasUnreadableFile := c.findRegionsWithUnreadableFiles()
	for _, regionID := range missing.regionIDs {
		if c.Regions[regionID].Route != nil {
			hasUnreadableFile[regionID] = true
		}
	}
	for regionID := range hasUnreadableFile {
		if route := c.Regions[regionID].Route; samples[route.Incarnation].getRegion(regionID, route.Epoch).RegionReport != nil {
			incompleteCounts[route.Incarnation]++
		}
	}
	for incarnation, regionIDs := range c.regionsByOwner {
		sample, unreadableCount := samples[incarnation], len(regionIDs)
		if sample != nil && c.liveIncarnations[incarnation] != nil && !sample.report.IsLeaseLapsed {
			unreadableCount = min(c.countClosedRegions(sample, transitions)+incompleteCounts[incarnation], len(regionIDs))
			if sample.report.IsReadOnly || !canWrite {
				status.ReadOnlyRegionCount += uint64(len(regionIDs) - unreadableCount)
			}
		}
		status.UnavailableRegionCount += uint64(unreadableCount)
	}
	status.UnavailableRegionCount += status.ReadOnlyRegionCount
}

// findRegionsWithUnreadableFiles returns the regions with a file that no live server holds.
func (c clusterView) findRegionsWithUnreadableFiles() map[uint64]bool {
	isUnreadable := func(reference *pb.FileReference) bool {
		isReadable, _ := planning.InspectCopies(reference.File, c.Servers)
		return !isReadable
	}
	found := map[uint64]bool{}
	for serverID, regionIDs := range c.regionsByHolder {
		if c.Servers[serverID].GetLive() {
			continue
		}
		for regionID := range regionIDs {
			if slices.ContainsFunc(c.Regions[regionID].Manifest.ListAllFiles(), isUnreadable) {
				found[regionID] = true
			}
		}
	}
	return found
}

// addCuts names the failed links of the leader, of the servers that answer it, and among the voters.
func (r *statusReporter) addCuts(status *pb.ClusterStatus, samples map[uint64]*serverSample) {
	namesByAddress := map[string]string{}
	for _, coordinator := range status.Coordinators {
		namesByAddress[coordinator.PeerAddress] = coordinator.Name
	}
	relayed := map[string][]string{r.config.Name: r.network.ListAddresses(overlay.StateRelayed)}
	unreachable := map[string][]string{r.config.Name: r.network.ListAddresses(overlay.StateUnreachable)}
	for _, serverStatus := range status.Servers {
		server := serverStatus.Server
		namesByAddress[server.PeerAddress] = server.Name
		if sample := samples[server.Incarnation]; sample != nil {
			relayed[server.Name], unreachable[server.Name] = sample.report.RelayedAddresses, sample.report.UnreachableAddresses
		}
	}
	hasVote := func(coordinator *pb.CoordinatorStatus) bool { return coordinator.Reachable && !coordinator.IsJoining }
	for _, source := range status.Coordinators {
		for _, target := range status.Coordinators {
			if hasVote(source) && hasVote(target) && slices.Contains(source.UnreachableCoordinators, target.Name) && !slices.Contains(unreachable[source.Name], target.PeerAddress) {
				unreachable[source.Name] = append(slices.Clip(unreachable[source.Name]), target.PeerAddress)
			}
		}
	}
	status.Cuts = slices.Concat(
		describeCuts("%s cannot reach %s", unreachable, namesByAddress),
		describeCuts("%s can reach %s only through other nodes", relayed, namesByAddress))
}

// describeCuts formats one line for all targets that the same sources have lost.
func describeCuts(format string, addressesBySource map[string][]string, namesByAddress map[string]string) (lines []string) {
	sourcesByTarget := map[string][]string{}
	for _, source := range slices.Sorted(maps.Keys(addressesBySource)) {
		for _, address := range addressesBySource[source] {
			target := cmp.Or(namesByAddress[address], address)
			sourcesByTarget[target] = append(sourcesByTarget[target], source)
		}
	}
	targetsBySources := map[string][]string{}
	for _, target := range slices.Sorted(maps.Keys(sourcesByTarget)) {
		sources := strings.Join(sourcesByTarget[target], ", ")
		targetsBySources[sources] = append(targetsBySources[sources], target)
	}
	for _, sources := range slices.Sorted(maps.Keys(targetsBySources)) {
		lines = append(lines, fmt.Sprintf(format, sources, strings.Join(targetsBySources[sources], ", ")))
	}
	return lines
}

func (c clusterView) listDamagedRegions(samples map[uint64]*serverSample) (descriptions []string) {
	for _, sample := range samples {
		for regionID, region := range sample.regions {
			if route := c.Regions[regionID].Route; region.HasUnreadableFile && route != nil {
				descriptions = append(descriptions, fmt.Sprintf("region %d of table %s", regionID, c.catalog.GetTable(route.TableId).GetName()))
			}
		}
	}
	slices.Sort(descriptions)
	return descriptions
}
