package load

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/testing/verify/history"
)

const (
	day = 24 * time.Hour
	// tableTTL outlasts any run, so a cell with a current timestamp must stay.
	tableTTL = 30 * day
	// A cell of liveAge is older than any current write, and has not expired. One
	// of expiredAge has. Both hold if the cluster's time is wrong by a day.
	liveAge, expiredAge = 3 * day, 400 * day
	// maxClockDrift is the allowed change of the cluster's time against the
	// monotonic clock, over a run.
	maxClockDrift = 500 * time.Millisecond
	// One key in timedKeyPeriod has a timed writer, up to maxTimedKeyCount.
	timedKeyPeriod, maxTimedKeyCount = 8, 32
)

// clusterClock follows the cluster's time by the monotonic clock, so that no
// check depends on the wall clock of the machine that runs the load.
type clusterClock struct {
	// A write that ran for uncertainty, until writeEnd, got the timestamp writeTime.
	writeTime, writeEnd time.Time
	uncertainty         time.Duration
}

// getTime is behind the cluster's time by at most uncertainty.
func (c clusterClock) getTime() time.Time { return c.writeTime.Add(time.Since(c.writeEnd)) }

// measureClusterClock writes the row of key, and deletes it again.
func measureClusterClock(ctx context.Context, table *client.Table, key string) (clusterClock, error) {
	deleteRow := client.NewMutation([]byte(key)).DeleteRow()
	if _, err := table.Mutate(ctx, deleteRow); err != nil { // The region is then open.
		return clusterClock{}, err
	}
	start := time.Now()
	result, err := table.Mutate(ctx, client.NewMutation([]byte(key)).Increment(stateFamily, counterQualifier, 1))
	if err != nil {
		return clusterClock{}, err
	}
	measured := clusterClock{time.UnixMicro(result.Cells[0].Timestamp), time.Now(), time.Since(start)}
	_, err = table.Mutate(ctx, deleteRow)
	return measured, err
}

// getTimestamp returns a client timestamp, in whole milliseconds as Bigtable requires.
func (l *Load) getTimestamp(age time.Duration) int64 {
	return l.clusterClock.getTime().Add(-age).Truncate(time.Millisecond).UnixMicro()
}

// issueRequestID returns a caller's own request id, which a client cannot replace
// if a region finds it too old. It is zero if the cluster's time is unreliable.
func (l *Load) issueRequestID() client.RequestID {
	if l.options.HasClockSkew {
		return client.RequestID{}
	}
	return client.NewRequestID(l.clusterClock.getTime(), fmt.Append(nil, l.requestIDCount.Add(1)))
}

// runTimedWriter is the only caller that puts key, with client or server timestamps.
// Its puts are so far apart that each has the higher timestamp, unless a wrong wall
// clock has reached the region.
func (l *Load) runTimedWriter(ctx context.Context, writer session, key string, random *rand.Rand) {
	hasUnknownWrite := false
	for writeCount := 0; clock.Sleep(ctx, maxClockDrift+l.clusterClock.uncertainty+drawPause(random, 10*l.options.ThinkTime)); writeCount++ {
		write := Write{Key: key, Mutation: history.Mutation{Action: history.ActionPut, Value: fmt.Sprintf("%s-%d;", writer.name, writeCount)}}
		// A write of unknown outcome may still apply, with a later timestamp.
		if random.IntN(2) == 0 && !hasUnknownWrite {
			write.Timestamp = l.getTimestamp(0)
		}
		operationCtx, cancel := context.WithTimeout(ctx, operationTimeout)
		err := writer.writeRows(operationCtx, write)
		_ = writer.readRows(operationCtx, key) // The history holds the error.
		cancel()
		hasUnknownWrite = hasUnknownWrite || classifyError(err) == history.OutcomeUnknown
	}
}

// addClientClock returns config with a wall clock that SetClockOffset steps.
func (l *Load) addClientClock(name string, config client.Config) client.Config {
	l.clientClocks[name] = &clock.Offset{}
	config.Clock = l.clientClocks[name]
	return config
}

// ListClientNames returns the clients that SetClockOffset accepts.
func (l *Load) ListClientNames() []string { return slices.Sorted(maps.Keys(l.clientClocks)) }

// SetClockOffset steps a client's wall clock to the real time plus offset.
func (l *Load) SetClockOffset(name string, offset time.Duration) {
	l.clientClocks[name].SetOffset(offset)
}
