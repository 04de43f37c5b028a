// Package health derives the overall state of a cluster from its status. The
// status command and the console both report this assessment.
package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// State is the severity of a cluster's worst problem.
type State string

const (
	// Healthy means that there is no problem.
	Healthy State = "healthy"
	// Overloaded means that every node works, and some server gets more requests than it can serve.
	Overloaded State = "overloaded"
	// Degraded means that every region can be read and written despite a problem.
	Degraded State = "degraded"
	// Unavailable means that some region cannot be read or cannot be written.
	Unavailable State = "unavailable"
	// Unknown means that the observer reaches no coordinator, and may itself be isolated.
	Unknown State = "unknown"
)

// Problem is a failure and the operator's response. No field has a final period.
type Problem struct {
	// Action and Cause are short, and make one sentence: "start server-1, because it is down".
	Action, Cause string
	// Detail may be empty, or several sentences.
	Detail string
}

// FormatHeadline returns the sentence, without its period.
func (p Problem) FormatHeadline() string { return p.Action + ", because " + p.Cause }

// Assessment lists the problems of a cluster, the most severe one first.
type Assessment struct {
	State    State
	Problems []Problem
	// Risks do not change the state.
	Risks []Problem
}

// FormatSummary returns the state and the headline of the most severe problem.
func (a Assessment) FormatSummary() string {
	if len(a.Problems) == 0 {
		return fmt.Sprintf("%s: every node is live, and every region can be read and written.", a.State)
	}
	return fmt.Sprintf("%s: %s.", a.State, a.Problems[0].FormatHeadline())
}

// ListDetails returns what the summary leaves out, one paragraph for each problem and risk.
func (a Assessment) ListDetails() []string {
	details := []string{}
	for index, problem := range slices.Concat(a.Problems, a.Risks) {
		var sentences []string
		if index > 0 || len(a.Problems) == 0 {
			sentences = append(sentences, strings.ToUpper(problem.Action[:1])+problem.FormatHeadline()[1:])
		}
		if problem.Detail != "" {
			sentences = append(sentences, problem.Detail)
		}
		if len(sentences) > 0 {
			details = append(details, strings.Join(sentences, ". ")+".")
		}
	}
	return details
}

// AssessStatus accepts a leader's status, or that of coordinators without one.
func AssessStatus(status *pb.ClusterStatus) Assessment {
	if status.GetIsIsolated() {
		return Assessment{State: Unknown, Problems: []Problem{{
			"check the network of the coordinator that answers", "it reaches no other node", "The others may have a leader, so ask one of them before you restart any",
		}}}
	}
	if status.GetLeader() == "" && !slices.ContainsFunc(status.GetCoordinators(), (*pb.CoordinatorStatus).GetReachable) {
		return Assessment{State: Unknown, Problems: []Problem{{
			"start the coordinators", "the node that answers reaches none", "If they are running, check that node's network",
		}}}
	}
	if status.GetLeader() == "" {
		return Assessment{State: Unavailable, Problems: []Problem{describeLostMajority(status)}}
	}
	assessment := Assessment{Degraded, slices.Concat(listDiskProblems(status), listWaits(status), listNodeProblems(status)), listRisks(status)}
	if status.UnavailableRegionCount > 0 {
		assessment.State = Unavailable
		if len(assessment.Problems) == 0 {
			assessment.Problems = []Problem{{"run `regiondb region list TABLE`", "They are opening, or their servers do not answer", ""}}
		}
		worst := &assessment.Problems[0]
		worst.Cause, worst.Detail = describeUnavailableRegions(status), cmp.Or(worst.Detail, worst.Cause)
	}
	if names, _ := listServers(status, (*pb.ServerStatus).GetIsOverloaded); len(names) > 0 {
		if len(assessment.Problems) == 0 {
			assessment.State = Overloaded
		}
		assessment.Problems = append(assessment.Problems, Problem{
			"reduce the load or add servers", describeNodes(names, "has a backlog of requests", "have a backlog of requests"),
			"Requests that cannot meet their deadline are refused. `regiondb status` lists the busiest clients",
		})
	}
	if assessment.Problems = append(assessment.Problems, listWarnings(status)...); len(assessment.Problems) == 0 {
		assessment.State = Healthy
	}
	return assessment
}

func describeLostMajority(status *pb.ClusterStatus) Problem {
	action := "check the coordinators"
	if names := listCoordinators(status, isUnreachable); len(names) > 0 {
		action = "start or reconnect " + JoinNames(names)
	}
	return Problem{action, "the coordinators have no majority", joinSentences(
		"No failover, flush or administration can run", joinBounded(status.GetBlockers(), "; "), describeProposal(status.GetProposal()))}
}

func describeUnavailableRegions(status *pb.ClusterStatus) string {
	var parts []string
	if count := status.UnavailableRegionCount - status.ReadOnlyRegionCount; count > 0 {
		parts = append(parts, fmt.Sprintf("%d of %d regions cannot be read", count, status.RegionCount))
	}
	if count := status.ReadOnlyRegionCount; count > 0 {
		parts = append(parts, fmt.Sprintf("%d of %d regions cannot be written", count, status.RegionCount))
	}
	return strings.Join(parts, " and ")
}

func describeProposal(proposal *pb.DeclarationProposal) string {
	if proposal == nil {
		return ""
	}
	return fmt.Sprintf("If their disks are lost, run `%s`. %s",
		clientrpc.FormatDeclareGoneCommand(proposal.Declaration), strings.TrimSuffix(proposal.Consequence, "."))
}

func isDown(server *pb.ServerStatus) bool { return !server.Server.GetLive() }

// listWaits returns the dead servers and what awaits them, as at most one problem.
func listWaits(status *pb.ClusterStatus) []Problem {
	names, descriptions := listServers(status, isDown)
	detail := joinSentences(joinBounded(slices.Compact(slices.Clone(status.Blockers)), "; "), describeProposal(status.Proposal))
	switch {
	case len(names) > 0:
		return []Problem{{
			"start or reconnect " + JoinNames(names), english.PluralWord(len(names), "it is down", "they are down"),
			joinSentences("Down: "+joinBounded(descriptions, ", "), cmp.Or(detail, "Run `regiondb node remove NAME` for a server that will not return")),
		}}
	case detail != "" && countMachines(status) < writeMachineCount:
		return []Problem{{"start more servers", "the cluster waits for them", detail}}
	case detail != "":
		return []Problem{{"check the awaited servers' --data-dir, mounts and network", "they are live but deliver no data", detail}}
	}
	return nil
}

func countMachines(status *pb.ClusterStatus) int {
	machineIDs := map[string]bool{}
	for _, server := range status.Servers {
		machineIDs[server.Server.GetMachineId()] = true
	}
	return len(machineIDs)
}

func listNodeProblems(status *pb.ClusterStatus) (problems []Problem) {
	var impairments []string
	names, _ := listServers(status, func(server *pb.ServerStatus) bool {
		isImpaired := server.Server.GetLive() && server.Impairment != "" && !hasFullDisk(server)
		if isImpaired {
			impairments = append(impairments, formatServer(server.Server)+": "+server.Impairment)
		}
		return isImpaired
	})
	if len(names) > 0 {
		problems = append(problems, Problem{
			"check the disk, load and network of " + JoinNames(names), english.PluralWord(len(names), "it is impaired", "they are impaired"), joinBounded(impairments, "; "),
		})
	}
	if names := listCoordinators(status, isUnreachable); len(names) > 0 {
		problems = append(problems, Problem{
			"start or reconnect " + JoinNames(names), english.PluralWord(len(names), "it does not answer", "they do not answer"),
			"Failover, flushes and administration need a majority of the coordinators",
		})
	}
	impairments = nil
	names = listCoordinators(status, func(coordinator *pb.CoordinatorStatus) bool {
		if coordinator.Impairment != "" {
			impairments = append(impairments, coordinator.Name+": "+coordinator.Impairment)
		}
		return coordinator.Impairment != ""
	})
	if len(names) > 0 {
		problems = append(problems, Problem{
			"check the metastore and disk of " + JoinNames(names), english.PluralWord(len(names), "it is impaired", "they are impaired"), joinBounded(impairments, "; "),
		})
	}
	if len(status.Cuts) > 0 {
		problems = append(problems, Problem{"repair the network", "links between nodes have failed", joinBounded(status.Cuts, "; ")})
	}
	return problems
}

// listWarnings returns the problems that cannot make a region unavailable.
func listWarnings(status *pb.ClusterStatus) (problems []Problem) {
	if count := status.UnderReplicatedCount; count > 0 {
		problems = append(problems, Problem{
			"stop no server", english.Plural(int(count), "file or log segment has", "files or log segments have") + " under three copies", describeRepair(status),
		})
	}
	if count := status.RackViolationCount; count > 0 {
		problems = append(problems, Problem{
			"stop no rack", english.Plural(int(count), "file or log segment is", "files or log segments are") + " in fewer racks than possible",
			"Repair is automatic once each rack has a healthy server with free space",
		})
	}
	if names := listCoordinators(status, (*pb.CoordinatorStatus).GetIsJoining); len(names) > 0 {
		problems = append(problems, Problem{
			"stop no coordinator", describeNodes(names, "has no vote", "have no vote"), "A coordinator that returns joins the metastore within seconds. Otherwise its log has the cause",
		})
	}
	if len(status.ClockWarnings) > 0 {
		problems = append(problems, Problem{"check the clocks", "one of them is wrong", joinSentences(joinBounded(status.ClockWarnings, "; "), "See docs/clocks.md")})
	}
	if warnings := status.Retention.GetWarnings(); len(warnings) > 0 {
		problems = append(problems, Problem{
			"check the snapshots and dropped tables", "one is damaged or fills a disk", joinSentences(joinBounded(warnings, "; "), "See docs/snapshots.md"),
		})
	}
	if status.Settings.GetCompactionPaused() {
		problems = append(problems, Problem{"run `regiondb settings --compaction-paused=false`", "compaction is paused", "Reads become slower meanwhile"})
	}
	return problems
}

func listRisks(status *pb.ClusterStatus) (risks []Problem) {
	if names, _ := listServers(status, hasDiskState(pb.DiskState_DISK_STATE_HIGH)); len(names) > 0 {
		risks = append(risks, Problem{Action: "plan for more disk space", Cause: describeNodes(names, "has a nearly full disk", "have nearly full disks")})
	}
	for _, warning := range status.RackWarnings {
		risks = append(risks, Problem{Action: "spread the coordinators over the racks", Cause: warning})
	}
	return append(risks, listConsumerRisks(status)...)
}

func isUnreachable(coordinator *pb.CoordinatorStatus) bool { return !coordinator.Reachable }

func listCoordinators(status *pb.ClusterStatus, isListed func(*pb.CoordinatorStatus) bool) (names []string) {
	for _, coordinator := range status.GetCoordinators() {
		if isListed(coordinator) {
			names = append(names, coordinator.Name)
		}
	}
	return names
}
