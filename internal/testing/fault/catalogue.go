// Package fault is the catalogue of the faults that "regiondb verify" injects into
// real processes, and the simulation into an in-memory cluster. Those two decide
// when faults begin and end.
//
// To add a kind, write its begin function over Cluster and list it in listAllKinds.
//
// Faults stay within the assumptions of docs/guarantees.md:
//   - At most two servers and one coordinator have damaged disks at a time, or the
//     servers of one rack after a complete repair.
//   - Monotonic clocks run at one rate.
package fault

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"strings"
)

// Kind is one type of fault.
type Kind struct {
	Name string
	// IsScenario is set for a sequence of faults that starts from a healthy
	// cluster. Its effect may take seconds to show, so it should last.
	IsScenario bool
	// IsRackFault is set for a fault of a whole rack, which needs a repaired cluster to be masked.
	IsRackFault bool
	// MayFailStart is set if a node that is still starting may rightly exit.
	MayFailStart bool
	// SkewsClusterTime is set if most wall clocks may be wrong together.
	SkewsClusterTime bool

	// listTargets returns the nodes or clients that begin accepts.
	listTargets func(*Injector) []string
	begin       beginFunction
	// isMasked reports whether every region must serve while this fault is the
	// only one. Nil means never.
	isMasked func(*Injector) bool
	// isSupported is nil for a kind that needs only Cluster.
	isSupported func(Cluster) bool
}

type beginFunction func(i *Injector, ctx context.Context, target string) error

func listAllKinds() []Kind {
	nodes, servers, coordinators := (*Injector).listRunningNodes, (*Injector).listRunningServers, (*Injector).listRunningCoordinators
	racks, survivesRackLoss := (*Injector).listRackMembers, (*Injector).survivesRackLoss
	always := func(*Injector) bool { return true }
	return []Kind{
		{Name: "kill", listTargets: nodes, begin: (*Injector).killNode, isMasked: always},
		{Name: "kill_coordinator", listTargets: coordinators, begin: (*Injector).killNode, isMasked: always},
		{Name: "kill_all", listTargets: nodes, begin: (*Injector).killAllNodes},
		{Name: "kill_coordinator_majority", listTargets: coordinators, begin: (*Injector).killCoordinatorMajority},
		{Name: "restart", listTargets: nodes, begin: (*Injector).stopNode, isMasked: always},
		{Name: "immediate_restart", listTargets: nodes, begin: (*Injector).crashAndStartNode, isMasked: always},
		{Name: "pause", listTargets: nodes, begin: (*Injector).pauseNode, isMasked: always},
		{Name: "throttle", listTargets: nodes, begin: (*Injector).throttleNode, isMasked: always},
		{Name: "hang", listTargets: servers, begin: (*Injector).pauseServingProcess, isMasked: always, isSupported: implementsInterface[SupervisorController]},
		{Name: "kill_supervisor", listTargets: servers, begin: (*Injector).killSupervisor, isMasked: always, isSupported: implementsInterface[SupervisorController]},
		{Name: "pause_supervisor", listTargets: servers, begin: (*Injector).pauseSupervisor, isMasked: always, isSupported: implementsInterface[SupervisorController]},
		{Name: "power_loss", listTargets: nodes, begin: (*Injector).cutPowerOfOne, isMasked: always, isSupported: implementsInterface[PowerCutter]},
		{Name: "power_loss_of_three", listTargets: servers, begin: (*Injector).cutPowerOfThree, isSupported: implementsInterface[PowerCutter]},
		{Name: "power_loss_of_all", listTargets: nodes, begin: (*Injector).cutPowerOfAll, isSupported: implementsInterface[PowerCutter]},
		{Name: "kill_gateway", listTargets: (*Injector).listGateways, begin: (*Injector).crashGateway, isSupported: hasGateway},
		{Name: "pause_gateway", listTargets: (*Injector).listGateways, begin: (*Injector).freezeGateway, isSupported: hasGateway},

		{Name: "empty_disk", listTargets: (*Injector).listLosableDisks, begin: (*Injector).emptyDisk, isMasked: always},
		{Name: "old_disk", listTargets: (*Injector).listSavedDisks, begin: (*Injector).restoreOldDisk, isMasked: always},
		{Name: "corrupt_file", listTargets: (*Injector).listCorruptibleDisks, begin: (*Injector).corruptFiles, isMasked: always},
		{Name: "full_disk", listTargets: servers, begin: (*Injector).fillDisk, isMasked: always, isSupported: canFillDisk, MayFailStart: true},
		{Name: "all_disks_full", listTargets: servers, begin: applyToAllServers((*Injector).fillDisk), isSupported: canFillDisk, MayFailStart: true},
		{Name: "nearly_full_disk", listTargets: servers, begin: (*Injector).nearlyFillDisk, isMasked: always, isSupported: implementsInterface[DiskInterceptor]},
		{Name: "all_disks_nearly_full", listTargets: servers, begin: applyToAllServers((*Injector).nearlyFillDisk), isSupported: implementsInterface[DiskInterceptor]},
		{Name: "slow_disk", listTargets: servers, begin: (*Injector).slowDisk, isMasked: always, isSupported: implementsInterface[DiskInterceptor]},
		{Name: "stuck_disk", listTargets: servers, begin: (*Injector).blockDisk, isMasked: always, isSupported: implementsInterface[DiskInterceptor]},
		{Name: "failing_disk", listTargets: servers, begin: (*Injector).failDisk, isMasked: always, isSupported: implementsInterface[DiskInterceptor], MayFailStart: true},

		{Name: "isolate", listTargets: nodes, begin: (*Injector).isolateNode, isMasked: always},
		{Name: "isolate_all", listTargets: nodes, begin: (*Injector).isolateAllNodes},
		{Name: "isolate_from_coordinators", listTargets: servers, begin: (*Injector).isolateFromCoordinators, isMasked: always},
		{Name: "partition", listTargets: nodes, begin: (*Injector).divideNodes, isMasked: (*Injector).meetsAvailabilityRule},
		{Name: "partial_partition", listTargets: nodes, begin: (*Injector).cutSomeLinks, isMasked: always},
		{Name: "one_way_partition", listTargets: nodes, begin: (*Injector).cutOneDirection, isMasked: always},
		{Name: "refusal", listTargets: nodes, begin: (*Injector).refuseConnections, isMasked: always},
		{Name: "slow_links", listTargets: nodes, begin: (*Injector).slowLinks, isMasked: always, isSupported: implementsInterface[LinkInterceptor]},
		{Name: "datagram_loss", listTargets: nodes, begin: (*Injector).dropDatagrams, isMasked: always, isSupported: implementsInterface[DatagramDropper]},
		{Name: "reset", listTargets: nodes, begin: (*Injector).resetConnections, isMasked: always, isSupported: implementsInterface[LinkInterceptor]},

		{Name: "pause_rack", IsRackFault: true, listTargets: racks, begin: (*Injector).pauseRack, isMasked: survivesRackLoss},
		{Name: "crash_rack", IsRackFault: true, listTargets: racks, begin: (*Injector).crashRack, isMasked: survivesRackLoss},
		{Name: "isolate_rack", IsRackFault: true, listTargets: racks, begin: (*Injector).isolateRack, isMasked: survivesRackLoss},
		{Name: "destroy_rack", IsRackFault: true, listTargets: (*Injector).listDestructibleRackMembers, begin: (*Injector).destroyRack, isMasked: survivesRackLoss},

		{Name: "clock_step", listTargets: (*Injector).listSteppableClocks, begin: (*Injector).stepClock, isMasked: always},
		{Name: "clock_skew", listTargets: (*Injector).listClocks, begin: (*Injector).skewClock, isMasked: always, SkewsClusterTime: true},

		{Name: "second_leader", listTargets: coordinators, begin: (*Injector).addLeader, isMasked: always, isSupported: implementsInterface[MetastoreInterceptor]},
		{Name: "unknown_outcomes", listTargets: coordinators, begin: (*Injector).failMetastoreCalls, isMasked: always, isSupported: implementsInterface[MetastoreInterceptor]},

		{Name: "kill_chain", IsScenario: true, listTargets: nodes, begin: (*Injector).killChain, isMasked: (*Injector).meetsAvailabilityRule},
		{Name: "lease_pauses", IsScenario: true, listTargets: nodes, begin: (*Injector).pauseRepeatedly, isMasked: always},
		{Name: "crash_loop", IsScenario: true, listTargets: nodes, begin: (*Injector).crashRepeatedly, isMasked: always},
		{Name: "flapping", IsScenario: true, listTargets: nodes, begin: (*Injector).isolateRepeatedly, isMasked: always},
		{Name: "link_matrix", IsScenario: true, listTargets: nodes, begin: (*Injector).applyLinkMatrix, isMasked: (*Injector).meetsAvailabilityRule},
		{Name: "absent_node", IsScenario: true, listTargets: nodes, begin: (*Injector).cutLinksWhileAbsent, isMasked: (*Injector).meetsAvailabilityRule},
		{Name: "restart_without_coordinator", IsScenario: true, listTargets: coordinators, begin: (*Injector).restartWhileAbsent, isMasked: always},
		{Name: "site_restart_without_coordinator", IsScenario: true, listTargets: coordinators, begin: (*Injector).restartAllOthers, isMasked: (*Injector).hasFiveCoordinators},
		{Name: "refusal_and_leader_change", IsScenario: true, listTargets: servers, begin: (*Injector).refuseUntilLeaderDies, isMasked: always},
		{Name: "stale_standby", IsScenario: true, listTargets: servers, begin: (*Injector).crashOwnerOfStaleStandbys, isMasked: always},
		{Name: "lost_standby", IsScenario: true, listTargets: servers, begin: (*Injector).crashOwnerOfLostStandbys, isMasked: always},
		{Name: "last_server_loses_disk", IsScenario: true, listTargets: (*Injector).listLosableServerDisks, begin: (*Injector).emptyDiskOfLastServer},
	}
}

// ListKinds returns the kinds with the given names. Without names, it returns
// all that cluster supports. A rack fault has no target in a cluster without racks.
func ListKinds(cluster Cluster, names []string) ([]Kind, error) {
	kinds := slices.DeleteFunc(listAllKinds(), func(kind Kind) bool { return kind.isSupported != nil && !kind.isSupported(cluster) })
	for _, name := range names {
		if supportedNames := listNames(kinds); !slices.Contains(supportedNames, name) {
			return nil, fmt.Errorf("fault is %q, expected one of %s", name, strings.Join(supportedNames, ", "))
		}
	}
	return slices.DeleteFunc(kinds, func(kind Kind) bool {
		return len(names) > 0 && !slices.Contains(names, kind.Name) || len(names) == 0 && kind.IsRackFault && !hasRacks(cluster)
	}), nil
}

// ListKindNames returns the kinds of the events that record faults.
func ListKindNames() []string { return listNames(listAllKinds()) }

func listNames(kinds []Kind) (names []string) {
	for _, kind := range kinds {
		names = append(names, kind.Name)
	}
	return names
}

func implementsInterface[Interface any](cluster Cluster) bool {
	_, isImplemented := cluster.(Interface)
	return isImplemented
}

// canFillDisk excludes real processes on systems without prlimit.
func canFillDisk(cluster Cluster) bool {
	return runtime.GOOS == "linux" || implementsInterface[DiskInterceptor](cluster)
}
