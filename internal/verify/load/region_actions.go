package load

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/kobalt-grid/regiondb/internal/clock"
)

const (
	// regionActionPeriod is the mean pause between region actions, in think times.
	regionActionPeriod  = 15
	regionActionTimeout = 10 * time.Second
	// Splits outnumber merges until the table has about targetRegionCount regions.
	targetRegionCount = 10
)

// RegionActions are the kinds of the events that the load itself records. An
// action that fails is recorded as eventFailedAction.
var RegionActions = []string{"move", "split", "merge", "flush", "compact"}

// eventFailedAction is not a violation: a fault may interrupt any region action.
const eventFailedAction = "failed_action"

func (l *Load) runRegionActions(ctx context.Context, random *rand.Rand) {
	table := l.administrator.Table(l.options.Table)
	regionCount := initialRegionCount
	for clock.Sleep(ctx, drawPause(random, regionActionPeriod*l.options.ThinkTime)) {
		key := []byte(l.popularKeys[random.IntN(len(l.popularKeys))])
		actionCtx, cancel := context.WithTimeout(ctx, regionActionTimeout)
		var action string
		var err error
		switch choice := random.IntN(10); {
		case choice < 2:
			action, err = "move", table.MoveRegion(actionCtx, key, "")
		case choice < 4:
			action, key, err = "flush", nil, table.Flush(actionCtx)
		case choice < 6:
			action, err = "flush", table.FlushRegion(actionCtx, key)
		case choice < 7:
			action, err = "compact", table.CompactRegion(actionCtx, key)
		case random.IntN(2*targetRegionCount) >= regionCount:
			if action, err = "split", table.SplitRegion(actionCtx, key); err == nil {
				regionCount++
			}
		default:
			if action, err = "merge", table.MergeRegion(actionCtx, key); err == nil {
				regionCount--
			}
		}
		cancel()
		if err != nil {
			l.RecordEvent(eventFailedAction, action+" "+string(key)+": "+err.Error())
		} else {
			l.RecordEvent(action, string(key))
		}
	}
}
