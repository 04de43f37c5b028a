package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/cluster/clustertime"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// maxClockError is the error of a wall clock above which the status names its node.
const maxClockError = time.Second

// readClusterTime fails until the leader has learned cluster time.
func readClusterTime(timeKeeper *clustertime.Keeper) (*pb.ClockReading, error) {
	reading := timeKeeper.ReadClock()
	if reading.ClusterMicroseconds == 0 {
		if timeKeeper.HasTiedClocks() {
			return reading, rpc.Errorf(rpc.CodeUnavailable, "%s", clustertime.TiedClocksWarning)
		}
		return reading, rpc.Errorf(rpc.CodeUnavailable, "the leader has not learned cluster time yet")
	}
	return reading, nil
}

// estimateTime returns cluster time, or wall time until that is known.
func estimateTime(timeKeeper *clustertime.Keeper) (unixMicroseconds int64) {
	reading := timeKeeper.ReadClock()
	return cmp.Or(reading.ClusterMicroseconds, reading.WallMicroseconds)
}

func (a *admin) confirmTime(ctx context.Context, request *pb.AdminRequest) error {
	if err := a.timeKeeper.ConfirmTime(ctx, a.getRequestStore(request)); err != nil {
		return err
	}
	a.events.recordEvent("clock", "", "confirmed the time %s", formatTime(a.timeKeeper.ReadClock().ClusterMicroseconds))
	return nil
}

// getClusterTime returns the steps since the creation of the named table, or all of them without a name.
func (a *admin) getClusterTime(ctx context.Context, tableName string) (*pb.ClusterTime, error) {
	var tableID uint64
	if tableName != "" {
		table, err := a.tracker.findTable(tableName)
		if err != nil {
			return nil, err
		}
		tableID = table.Id
	}
	now, err := readClusterTime(a.timeKeeper)
	if err != nil {
		return nil, err
	}
	steps, err := a.timeKeeper.ListSteps(ctx, tableID)
	if err != nil {
		return nil, err
	}
	freezes, err := a.timeKeeper.ListExpiryFreezes(ctx)
	return &pb.ClusterTime{UnixMicroseconds: now.ClusterMicroseconds, Steps: steps, ExpiryFreezes: freezes}, err
}

// addClockStatus fills in cluster time and the clock warnings.
func (r *statusReporter) addClockStatus(status *pb.ClusterStatus, samples map[uint64]*serverSample) {
	reading := r.timeKeeper.ReadClock()
	status.ClusterMicroseconds, status.IsExpiryFrozen = reading.ClusterMicroseconds, reading.IsExpiryFrozen
	addWarning := func(format string, arguments ...any) {
		status.ClockWarnings = append(status.ClockWarnings, fmt.Sprintf(format, arguments...))
	}
	checkWallClock := func(node string, errorMicroseconds int64) (magnitude time.Duration) {
		clockError, direction := time.UnixMicro(errorMicroseconds).Sub(time.UnixMicro(0)), "ahead of" // Sub saturates.
		if clockError < 0 {
			direction = "behind"
		}
		if clockError.Abs() > maxClockError {
			addWarning("the clock of %s is %v %s cluster time", node, clockError.Abs().Round(time.Second), direction)
		}
		return clockError.Abs()
	}
	steppedCount := 0
	for slot, clockError := range r.timeKeeper.GetWallClockErrors() {
		if checkWallClock(r.config.Coordinators[slot].Name, clockError) > clustertime.MaxStep {
			steppedCount++
		}
	}
	for _, server := range status.Servers {
		if sample := samples[server.Server.Incarnation]; sample != nil {
			checkWallClock(r.tracker.describeServers([]uint64{server.Server.Id}), sample.report.ClockErrorMicroseconds)
			for _, tableID := range sample.report.FutureClockTableIds {
				if table := r.tracker.getCatalog().GetTable(tableID); table.GetFollower() != nil {
					addWarning("the copy %[1]s has regions whose clock is in the future, which freezes their expiry; after its promotion, run: regiondb clock repair %[1]s", table.Name)
				} else {
					addWarning("table %[1]s has regions whose clock is in the future, which hides new writes; run: regiondb clock repair %[1]s", table.GetName())
				}
			}
		}
	}
	advice := "no majority of the clocks agrees, so correct them first"
	if agreedTime, isAgreed := r.timeKeeper.GetAgreedTime(); isAgreed {
		advice = fmt.Sprintf("if it is now %s, run: regiondb clock confirm", formatTime(agreedTime))
	}
	if steppedCount > len(r.config.Coordinators)/2 {
		addWarning("cluster time does not follow a step of the coordinators' clocks; %s", advice)
	} else if reading.IsExpiryFrozen {
		addWarning("expiry is frozen, because the clocks advanced by over %v while the cluster was stopped; %s", clustertime.MaxStep, advice)
	}
	if r.timeKeeper.HasTiedClocks() {
		addWarning("%s", clustertime.TiedClocksWarning)
	}
	slices.Sort(status.ClockWarnings)
	status.ClockWarnings = slices.Compact(status.ClockWarnings)
}

func formatTime(unixMicroseconds int64) string {
	return time.UnixMicro(unixMicroseconds).UTC().Format(time.RFC3339)
}
