package clustertime_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/cluster/clustertime"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func TestDelayedFirstReadingKeepsACorrectWallClock(t *testing.T) {
	const replyDelay = 200 * time.Millisecond
	for wallError, expectedError := range map[time.Duration]time.Duration{0: 0, 5 * time.Millisecond: 5 * time.Millisecond, time.Hour: -replyDelay, -time.Hour: -replyDelay} {
		synctest.Test(t, func(t *testing.T) {
			wall := &clock.Offset{}
			wall.SetOffset(wallError)
			copied, sendUptime := clustertime.NewClock(wall), clock.GetUptime()
			time.Sleep(time.Millisecond)
			reading := &pb.ClockReading{ClusterMicroseconds: time.Now().UnixMicro()}
			time.Sleep(replyDelay)
			copied.RecordReading(0, reading, sendUptime)
			actual, _ := copied.ReadTime()
			require.Equal(t, time.Now().Add(expectedError).UnixMicro(), actual, "wallError=%v", wallError)
		})
	}
}

// recordDelayedReading gives copied the current time, after a request and a reply with the given delays.
func recordDelayedReading(copied *clustertime.Clock, requestDelay, replyDelay time.Duration) {
	sendUptime := clock.GetUptime()
	time.Sleep(requestDelay)
	reading := &pb.ClockReading{ClusterMicroseconds: time.Now().UnixMicro()}
	time.Sleep(replyDelay)
	copied.RecordReading(0, reading, sendUptime)
}

// requireEnclosedTime returns the distance of the error bounds.
func requireEnclosedTime(t *testing.T, copied *clustertime.Clock, expected time.Time) time.Duration {
	clusterTime, _ := copied.ReadTime()
	maxLag, maxLead := copied.GetErrorBounds()
	require.WithinRange(t, expected, time.UnixMicro(clusterTime).Add(-maxLead), time.UnixMicro(clusterTime).Add(maxLag))
	return maxLag + maxLead
}

func TestErrorBoundsEncloseClusterTime(t *testing.T) {
	for _, wallError := range []time.Duration{0, time.Hour, -150 * time.Millisecond, 40 * time.Millisecond, -8 * time.Millisecond, 8 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			wall := &clock.Offset{}
			wall.SetOffset(wallError)
			copied := clustertime.NewClock(wall)
			for _, step := range []struct{ requestDelay, replyDelay, maxDistance time.Duration }{
				{50 * time.Millisecond, 200 * time.Millisecond, 250 * time.Millisecond},
				{0, 5 * time.Second, 215 * time.Millisecond},
				{time.Second, time.Millisecond, 15 * time.Millisecond},
				{time.Second, time.Second, 15 * time.Millisecond},
				{0, 0, min(wallError.Abs(), 8*time.Millisecond)},
			} {
				recordDelayedReading(copied, step.requestDelay, step.replyDelay)
				require.LessOrEqual(t, requireEnclosedTime(t, copied, time.Now()), step.maxDistance, "wallError=%v step=%v", wallError, step)
			}
		})
	}
}

func TestErrorBoundsEncloseADriftingClusterTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		copied, replyDelay := clustertime.NewClock(&clock.Offset{}), time.Duration(0)
		for drift := time.Duration(0); drift < 20*time.Millisecond; drift += 20 * time.Microsecond {
			sendUptime, reading := clock.GetUptime(), &pb.ClockReading{ClusterMicroseconds: time.Now().Add(drift).UnixMicro()}
			time.Sleep(replyDelay)
			copied.RecordReading(0, reading, sendUptime)
			requireEnclosedTime(t, copied, time.Now().Add(drift))
			replyDelay = 100 * time.Millisecond
		}
	})
}

func TestStepBetweenTwoCoordinatorsIsNoClockError(t *testing.T) {
	const roundTrip = 2 * time.Millisecond
	for _, sign := range []time.Duration{-1, 1} {
		synctest.Test(t, func(t *testing.T) {
			copied := clustertime.NewClock(&clock.Offset{})
			firstStep, secondStep := sign*10*time.Second, sign*20*time.Minute
			// Slot 1 skips the first step, so two readings differ from each other and from the estimate.
			for index, offset := range []time.Duration{0, 0, firstStep, secondStep, secondStep} {
				sendUptime := clock.GetUptime()
				time.Sleep(roundTrip)
				copied.RecordReading(uint32(index%2), &pb.ClockReading{ClusterMicroseconds: time.Now().Add(offset).UnixMicro()}, sendUptime)
				maxLag, maxLead := copied.GetErrorBounds()
				require.LessOrEqual(t, maxLag+maxLead, 2*roundTrip, "sign=%d index=%d", sign, index)
			}
			requireEnclosedTime(t, copied, time.Now().Add(secondStep))
		})
	}
}
