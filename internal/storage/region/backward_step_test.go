package region_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
)

// writeWithGeneratedID replaces a refused id once, as a client does.
func (h *harness) writeWithGeneratedID(number uint64) {
	err := h.submitMutation(newRequestID(h.clock.GetMicroseconds(), number), "other", setCell("q", "v")).err
	if stale := new(dedup.StaleRequestError); errors.As(err, &stale) {
		err = h.submitMutation(newRequestID(stale.RegionTime, number), "other", setCell("q", "v")).err
	}
	require.NoError(h.t, err)
}

func TestRequestIDAppliesOnceAcrossABackwardStep(t *testing.T) {
	for _, stepSeconds := range []int64{300, 660, 840, 1800} {
		for _, idAge := range []time.Duration{0, 200 * time.Second} { // The older id is forgotten before the step.
			for _, isCorrected := range []bool{false, true} {
				runWithDefaultRegion(t, func(h *harness) {
					id := newRequestID(startTime, 1)
					require.NoError(h.t, h.submitMutation(id, "r", appendValue("a")).err)
					h.advanceTime(idAge)
					h.clock.SetMicroseconds(h.clock.GetMicroseconds() - stepSeconds*second)
					for round := range int(stepSeconds/50 + 6) {
						h.advanceTime(50 * time.Second)
						if isCorrected && round == 2 {
							h.clock.SetMicroseconds(h.clock.GetMicroseconds() + stepSeconds*second)
						}
						if round%4 == 1 {
							interruptions[round/4%len(interruptions)](h)
						}
						h.writeWithGeneratedID(uint64(round + 2))
						h.submitMutation(id, "r", appendValue("a"))
						require.Equal(h.t, "a", string(h.getCells("r")[0].Value), "stepSeconds=%d idAge=%v isCorrected=%v round=%d", stepSeconds, idAge, isCorrected, round)
					}
					require.NoError(h.t, h.submitMutation(newRequestID(h.clock.GetMicroseconds(), 1<<20), "other", setCell("q", "v")).err)
				})
			}
		}
	}
}

func TestSkippedTimesRefuseNoRequestIDAfterTheFloorIsLowered(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		h.clock.SetMicroseconds(startTime + 840*second)
		h.writeWithGeneratedID(1)
		h.advanceTime(90 * time.Second)
		h.clock.SetMicroseconds(startTime + 90*second)
		for number := range uint64(7) {
			h.advanceTime(100 * time.Second)
			require.NoError(h.t, h.submitMutation(newRequestID(h.clock.GetMicroseconds(), number+2), "r", setCell("q", "v")).err)
		}
	})
}

// The end of such a range is no issue time that the region could retain.
func TestCurrentRequestIDInALongForgottenRangeIsStored(t *testing.T) {
	for index, interrupt := range interruptions {
		runWithDefaultRegion(t, func(h *harness) {
			for number := range int64(9) { // The first two of the nine ranges are joined.
				require.NoError(h.t, h.submitBeforeStepBack(newRequestID(startTime+(1+number*number)*day, 1), "x", setCell("q", "v")).err)
			}
			h.advanceTime(90 * time.Second)
			h.clock.SetMicroseconds(startTime + day + 600*second)
			for _, id := range []row.RequestID{newRequestID(h.clock.GetMicroseconds(), 2), newRequestID(h.clock.GetMicroseconds(), 2)} {
				require.NoError(h.t, h.submitMutation(id, "r", appendValue("a")).err)
				interrupt(h)
			}
			require.Equal(h.t, "a", string(h.getCells("r")[0].Value), index)
		})
	}
}
