package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/testing/verify/history"
)

const (
	// regionActorCount callers issue region actions, so that these also collide.
	regionActorCount = 2
	// regionActionPeriod is a caller's mean pause, in think times.
	regionActionPeriod = 25
	// regionActionTimeout exceeds the checker's limit of 30 s, to which not every fault's duration counts.
	regionActionTimeout = time.Minute
	// Splits outnumber merges until the table has about targetRegionCount regions.
	targetRegionCount = 10
	unusedFamily      = "unused"
)

// RegionActions are the kinds of the events that the load itself records. An
// action that fails is recorded as eventFailedAction.
var RegionActions = []string{"move", "split", "merge", "flush", "compact", "alter", "snapshot", "restore", "backup", eventFeed, eventRestoreAt}

// eventFailedAction is only for diagnosis: the checker reads the operations.
const eventFailedAction = "failed_action"

// expectedRefusals matches the errors of the region actions whose random arguments do not fit the table.
var expectedRefusals = regexp.MustCompile(`is already the start of region|has no next region to merge with|has no family "unused"|` +
	`no other active server can take|another request set server|server "" does not exist`)

// errExpectedRefusal marks an error that expectedRefusals matches.
var errExpectedRefusal = errors.New("the arguments do not fit the table")

// errFutureClock marks the refusal of a merge that docs/clocks.md states. The checker requires its cause.
var errFutureClock = errors.New("the clock of one is in the future")

// StartRegionAction runs call concurrently, and records its result under the name action. Finish waits for it.
func (l *Load) StartRegionAction(action, detail string, call func(context.Context) error) {
	l.regionActions.Go(func() { l.runRegionAction(action, detail, call) })
}

// runRegionAction records call as an operation, so that the checker bounds its duration, and reports
// whether it succeeded. Before the timeout, any error but an unknown outcome, ErrNoSpace or an expected refusal is a violation.
func (l *Load) runRegionAction(action, detail string, call func(context.Context) error) bool {
	ctx, cancel := context.WithTimeout(l.regionActionCtx, regionActionTimeout)
	defer cancel()
	operation := history.Operation{Kind: history.KindRegionAction, Client: action, Call: l.recorder.getTime(), Key: detail}
	err := l.recorder.checkDeadlineError(ctx, operation.Call, call(ctx))
	if err == nil {
		l.RecordEvent(action, detail)
	} else {
		l.RecordEvent(eventFailedAction, action+" "+detail+": "+err.Error())
	}
	// After a lost reply, every error matches ErrOutcomeUnknown.
	isPermanent := slices.ContainsFunc([]error{client.ErrInvalid, client.ErrNotFound, client.ErrCorrupt, client.ErrConflict}, func(kind error) bool { return errors.Is(err, kind) })
	if err != nil && expectedRefusals.MatchString(err.Error()) {
		err = fmt.Errorf("%w: %s", errExpectedRefusal, err.Error())
	} else if action == "merge" && errors.Is(err, client.ErrInvalid) && strings.Contains(err.Error(), errFutureClock.Error()) {
		err = fmt.Errorf("%w: %s", errFutureClock, err.Error())
	} else if isPermanent || (ctx.Err() == nil && classifyError(err) == history.OutcomeUnavailable && !errors.Is(err, client.ErrNoSpace)) {
		err = errors.New(err.Error()) // Without a kind, it is unexpected.
	}
	l.recorder.recordOperation(operation, err)
	return err == nil
}

func (l *Load) runRegionActions(ctx context.Context, random *rand.Rand, table *client.Table, keys []string, regionCount *atomic.Int32) {
	for clock.Sleep(ctx, drawPause(random, regionActionPeriod*l.options.ThinkTime)) {
		key := keys[random.IntN(len(keys))]
		runOnRegion := func(action string, call func(context.Context, []byte) error) bool {
			return l.runRegionAction(action, key, func(ctx context.Context) error { return call(ctx, []byte(key)) })
		}
		switch choice := random.IntN(22); {
		case choice < 4:
			runOnRegion("move", func(ctx context.Context, key []byte) error { return table.MoveRegion(ctx, key, "") })
		case choice < 8:
			l.runRegionAction("flush", "", table.Flush)
		case choice < 12:
			runOnRegion("flush", table.FlushRegion)
		case choice < 14:
			runOnRegion("compact", table.CompactRegion)
		case choice < 17:
			// A changed limit makes every region flush and rewrite its files.
			change := client.TableChange{SetFamilies: []client.Family{{Name: unusedFamily, MaxVersions: 1 + random.IntN(100)}}}
			if random.IntN(2) == 0 {
				change = client.TableChange{DropFamilies: []string{unusedFamily}}
			}
			l.runRegionAction("alter", "", func(ctx context.Context) error { return table.Alter(ctx, change) })
		case random.IntN(2*targetRegionCount) >= int(regionCount.Load()):
			if runOnRegion("split", table.SplitRegion) {
				regionCount.Add(1)
			}
		default:
			if runOnRegion("merge", table.MergeRegion) {
				regionCount.Add(-1)
			}
		}
	}
}
