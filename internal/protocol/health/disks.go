package health

import "github.com/kobalt-grid/regiondb/internal/protocol/pb"

func hasDiskState(state pb.DiskState) func(*pb.ServerStatus) bool {
	return func(server *pb.ServerStatus) bool {
		return server.Server.GetLive() && server.Server.GetDiskState() == state
	}
}

var hasFullDisk = hasDiskState(pb.DiskState_DISK_STATE_FULL)

func hasFullJournal(server *pb.ServerStatus) bool {
	return server.Server.GetLive() && server.Server.GetHasFullJournal()
}

// listDiskProblems returns what no repair cures without the operator.
func listDiskProblems(status *pb.ClusterStatus) (problems []Problem) {
	if names, _ := listServers(status, hasFullDisk); len(names) > 0 {
		cause := describeNodes(names, "has a full disk", "have full disks")
		problems = append(problems, Problem{
			"free disk space or add servers", cause,
			"Add servers, or remove other programs' files. Unless the reserve is exhausted, you can also delete rows, shorten a TTL, or drop snapshots or tables with `--purge`; " + cause,
		})
	}
	if names, _ := listServers(status, hasFullJournal); len(names) > 0 {
		cause := describeNodes(names, "has a full journal disk", "have full journal disks")
		problems = append(problems, Problem{"free disk space or add servers", cause, "Remove other programs' files from the disk of `--journal-dir`, or add servers; " + cause})
	}
	if len(status.DamagedRegions) > 0 {
		problems = append(problems, Problem{
			"restore the damaged rows from a backup", "no copy of a block is intact",
			"Repair cannot help " + joinBounded(status.DamagedRegions, ", ") + ". Restore that key range or delete it, and run `regiondb region compact`; see docs/operations.md",
		})
	}
	return problems
}
