package clustertime

import (
	"context"
	"math"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const holdLogKey = "cluster/expiry-holds"

// ListExpiryHolds returns pb.ClusterTime.ExpiryHolds, oldest first.
func (k *Keeper) ListExpiryHolds(ctx context.Context) ([]*pb.TimeStep, error) {
	log, err := k.readHoldLog(ctx, math.MaxInt64)
	return log.Steps, err
}

// readHoldLog returns the stored holds of expiry, and the current one, if any, as ending at endTime.
func (k *Keeper) readHoldLog(ctx context.Context, endTime int64) (*pb.TimeStepLog, error) {
	// A hold is stored before it ends, so the clock is read first.
	startTime, log := k.ReadClock().GetHoldTime(), &pb.TimeStepLog{}
	_, err := metastore.ReadRecord(ctx, k.config.Metastore, holdLogKey, log)
	if count := len(log.Steps); startTime != 0 && (count == 0 || log.Steps[count-1].FromMicroseconds != startTime) {
		log.Steps = append(log.Steps[max(count+1-maxStepCount, 0):], &pb.TimeStep{FromMicroseconds: startTime, ToMicroseconds: endTime})
	}
	return log, err
}
