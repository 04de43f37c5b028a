package clustertime

import (
	"context"
	"math"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const freezeLogKey = "cluster/expiry-holds"

// ListExpiryFreezes returns pb.ClusterTime.ExpiryFreezes, oldest first.
func (k *Keeper) ListExpiryFreezes(ctx context.Context) ([]*pb.TimeStep, error) {
	log, err := k.readFreezeLog(ctx, math.MaxInt64)
	return log.Steps, err
}

// readFreezeLog returns the stored freezes of expiry, and the current one, if any, as ending at endTime.
func (k *Keeper) readFreezeLog(ctx context.Context, endTime int64) (*pb.TimeStepLog, error) {
	// A freeze is stored before it ends, so the clock is read first.
	startTime, log := k.ReadClock().GetFreezeTime(), &pb.TimeStepLog{}
	_, err := metastore.ReadRecord(ctx, k.config.Metastore, freezeLogKey, log)
	if count := len(log.Steps); startTime != 0 && (count == 0 || log.Steps[count-1].FromMicroseconds != startTime) {
		log.Steps = append(log.Steps[max(count+1-maxStepCount, 0):], &pb.TimeStep{FromMicroseconds: startTime, ToMicroseconds: endTime})
	}
	return log, err
}
