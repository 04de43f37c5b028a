package cli

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/health"
)

// printedEventCount bounds the events of each class in the text form of the status.
const printedEventCount = 10

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show nodes, regions and replication health", Args: requireArguments(0, 0)}
	isJSON := addJSONFlag(command)
	return newClientCommand(command, client.DefaultTimeout, func(run *invocation, _ []string) error {
		status, err := run.client.GetStatusOrOutage(run.ctx)
		if err != nil {
			return err
		}
		if *isJSON {
			err = run.printJSON(status)
		} else {
			printStatus(run.printer, &status)
		}
		if status.Leader == "" {
			return errors.New("no coordinator leads, so the state of servers and regions is unknown")
		}
		return err
	})
}

func printSummary(output printer, status *client.Status) {
	output.printLine("servers:           %d of %d live", status.LiveServerCount, len(status.Servers))
	output.printLine("regions:           %d, %d unavailable", status.RegionCount, status.UnavailableRegionCount)
	if status.ReadOnlyRegionCount > 0 {
		output.printLine("read-only:         %d of the unavailable regions", status.ReadOnlyRegionCount)
	}
	output.printLine("under-replicated:  %d (files and log segments)", status.UnderReplicatedCount)
	if status.RackViolationCount > 0 {
		output.printLine("rack violations:   %d (files and log segments)", status.RackViolationCount)
	}
	if compaction := status.Compaction; compaction.RemainingBytes > 0 {
		output.printLine("compaction jobs:   %d running, which write %s/s; %s of files due", compaction.RunningCount,
			humanize.IBytes(uint64(compaction.BytesPerSecond)), humanize.IBytes(compaction.RemainingBytes))
	}
	for _, warning := range status.ClockWarnings {
		output.printLine("clock:             %s", escapeText(warning))
	}
	for _, consumer := range status.Consumers {
		output.printLine("consumer:          %s, of table %s: lag %s, last request %s ago", escapeText(consumer.Name), escapeText(consumer.Table),
			health.FormatMilliseconds(consumer.LagMilliseconds), health.FormatMilliseconds(consumer.IdleMilliseconds))
	}
	if retention := status.Retention; retention.SnapshotCount+retention.DroppedTableCount+retention.RestoreBaseCount > 0 {
		output.printLine("retained:          %s, %s and %s pin %s", english.Plural(int(retention.SnapshotCount), "snapshot", ""),
			english.Plural(int(retention.DroppedTableCount), "dropped table", ""), english.Plural(int(retention.RestoreBaseCount), "restore base", ""),
			humanize.IBytes(retention.PinnedBytes))
	}
	output.printLine("cluster version:   %d", status.ClusterVersion)
	printSettings(output, status.Settings)
	for _, usage := range status.BusiestClients {
		output.printLine("busy client:       %s, %.0f operations a second", escapeText(usage.Name), usage.OperationRate)
	}
	for _, hotKey := range status.HotKeys {
		output.printLine("hot key:           %s in %s on %s, %.0f requests a second", escapeText(string(hotKey.Key)), escapeText(hotKey.Table), escapeText(hotKey.Server), hotKey.RequestRate)
	}
	for _, name := range slices.Sorted(maps.Keys(status.ClientLimits)) {
		output.printLine("limited client:    %s, to %d operations a second on each server", escapeText(name), status.ClientLimits[name])
	}
}

func printStatus(output printer, status *client.Status) {
	output.printLine("%s", escapeText(status.Summary))
	for _, detail := range status.Details {
		output.printLine("  %s", escapeText(detail))
	}
	if status.Leader != "" {
		printSummary(output, status)
	}
	if remedy := status.Remedy; remedy != nil {
		output.printLine("to stop waiting:   %s", escapeText(remedy.Command))
		output.printLine("consequence:       %s", escapeText(remedy.Consequence))
	}

	var coordinators, servers, events [][]any
	for _, coordinator := range status.Coordinators {
		coordinators = append(coordinators, []any{coordinator.Name, coordinator.Address, cmp.Or(coordinator.Version, "-"), describeCoordinator(coordinator, status.Leader)})
	}
	for _, server := range status.Servers {
		diskUsed, diskFree := "-", "-"
		if server.DiskCapacityBytes > 0 {
			diskUsed = fmt.Sprintf("%d%%", 100-100*server.DiskFreeBytes/server.DiskCapacityBytes)
		}
		if server.Live {
			diskFree = humanize.IBytes(server.DiskFreeBytes)
		}
		servers = append(servers, []any{
			server.Name, server.Address, server.MachineID, cmp.Or(server.Rack, "-"), server.Version,
			server.RegionCount, int(server.RequestRate), diskUsed, diskFree, describeServer(server),
		})
	}
	for _, event := range health.SelectRecentEvents(status.Events, printedEventCount, func(event client.Event) string { return event.Kind }) {
		events = append(events, []any{event.Time.UTC().Format(time.RFC3339), event.Kind, event.Server, event.Message})
	}
	output.printLine("")
	output.printTable("COORDINATOR\tADDRESS\tVERSION\tSTATE", coordinators)
	if status.Leader == "" {
		return
	}
	output.printLine("")
	output.printTable("SERVER\tADDRESS\tMACHINE\tRACK\tVERSION\tREGIONS\tREQUESTS/S\tDISK USED\tDISK FREE\tSTATE", servers)
	if len(events) > 0 {
		output.printLine("")
		output.printTable("TIME\tEVENT\tSERVER\tMESSAGE", events)
	}
}

func describeCoordinator(coordinator client.CoordinatorStatus, leader string) string {
	switch {
	case leader != "" && coordinator.Name == leader:
		return "leader"
	case coordinator.Reachable && leader == "":
		return "waiting"
	case coordinator.Joining:
		return "joining"
	case coordinator.Reachable:
		return "follower"
	default:
		return "unreachable"
	}
}

func describeServer(server client.ServerStatus) string {
	switch {
	case !server.Live:
		return "dead"
	case server.Impairment != "":
		return "impaired: " + server.Impairment
	default:
		return server.State
	}
}
