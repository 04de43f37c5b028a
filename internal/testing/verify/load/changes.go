package load

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/frontend/pointintime"
	"github.com/kobalt-grid/regiondb/internal/testing/verify/history"
)

const (
	// The events of the checks that have passed.
	eventFeed, eventRestoreAt = "feed", "restore_at"
	// changeCheckPeriod is the mean pause between two reads of the feed, in think times.
	changeCheckPeriod = 10
	// Change files and restore bases expire within a run under shortRetention, and never under longRetention.
	shortRetention, longRetention = 30 * time.Second, 30 * day
)

// changeChecker sets a change retention on the load's table, and then checks that:
//
//   - A snapshot with the later changes is, each time the feed has caught up, a valid scan.
//   - Each acknowledged write is a change with a time between its call and its return.
//   - A restore to a random instant has the rows that the changes give for that instant.
type changeChecker struct {
	load      *Load
	table     *client.Table
	random    *rand.Rand
	retention time.Duration
	// model is nil until the first snapshot, and after the cursor has expired.
	model *changeModel
	// checkedCount operations of the history have been compared with the changes.
	checkedCount, snapshotCount int
	// earlierLossCount losses were accepted before the snapshot of model, so they end none of its cursors.
	earlierLossCount int64
}

// newChangeChecker returns nil for one seed in four, which tests a table without a retention.
func (l *Load) newChangeChecker() *changeChecker {
	random := rand.New(rand.NewPCG(l.options.Seed, 2))
	checker := &changeChecker{load: l, table: l.administrator.Table(l.options.Table), random: random, retention: longRetention}
	if choice := random.IntN(4); choice == 0 {
		return nil
	} else if choice == 1 && !l.options.HasClockSkew {
		checker.retention = shortRetention
	}
	return checker
}

func (c *changeChecker) runChecks(ctx context.Context) {
	for clock.Sleep(ctx, drawPause(c.random, changeCheckPeriod*c.load.options.ThinkTime)) {
		checkCtx, cancel := context.WithTimeout(ctx, snapshotCheckTimeout)
		var err error
		switch choice := c.random.IntN(8); {
		case c.model == nil:
			err = c.startModel(checkCtx)
		case choice < 3:
			err = c.checkRestore(checkCtx)
		case choice < 4:
			err = c.followChanges(checkCtx)
		default:
			err = c.catchUp(checkCtx)
		}
		cancel()
		if classifyError(err) == history.OutcomeError {
			c.load.recorder.recordOperation(history.Operation{Kind: history.KindScan, Client: eventFeed, Call: c.load.recorder.getTime()}, err)
			c.model = nil
			return
		} else if err != nil {
			c.load.RecordEvent(eventFailedAction, eventFeed+": "+err.Error())
		}
	}
}

func (c *changeChecker) startModel(ctx context.Context) error {
	if err := c.table.Alter(ctx, client.TableChange{ChangeRetention: &c.retention}); err != nil {
		return err
	}
	c.snapshotCount, c.earlierLossCount = c.snapshotCount+1, c.load.endedLossCount.Load()
	name, administrator := fmt.Sprintf("%s-feed-%d-", c.load.options.Table, c.snapshotCount), c.load.administrator
	if err := c.table.CreateSnapshot(ctx, name); err != nil {
		return err
	}
	cursor, err := c.table.GetSnapshotCursor(ctx, name)
	if err != nil {
		return err
	}
	if err := administrator.Table(name).RestoreSnapshot(ctx, name); err != nil {
		return err
	}
	started := c.load.newChangeModel(cursor)
	for stored, err := range administrator.Table(name).Scan(ctx, client.Range{}, client.ScanOptions{}) {
		if err == nil {
			stored = stored.Clone()
			err = started.applyChange(&client.Change{Kind: client.ChangePut, Key: stored.Key, Cells: stored.Cells})
		}
		if err != nil {
			return err
		}
	}
	c.model = started
	return PurgeByPrefix(ctx, administrator, name)
}

// readChanges reports whether the feed has ended by itself. It abandons one batch in 8, as a crash would.
func (c *changeChecker) readChanges(ctx context.Context, options client.ChangeOptions, mayStop bool) (isComplete bool, _ error) {
	for batch, err := range c.table.ReadChanges(ctx, c.model.cursor, options) {
		lag := c.load.clusterClock.getTime().Sub(time.UnixMicro(c.model.cursor.GetWatermark()))
		switch {
		case errors.Is(err, client.ErrChangesExpired) && lag > c.retention-c.getClockError(), c.isAcceptedDiscontinuity(err, c.earlierLossCount):
			c.model = nil
			return false, nil
		case err != nil || mayStop && c.random.IntN(8) == 0:
			return false, err
		}
		if err := c.model.applyBatch(batch); err != nil {
			return false, err
		}
	}
	return true, nil
}

func (c *changeChecker) followChanges(ctx context.Context) error {
	_, err := c.readChanges(ctx, client.ChangeOptions{Follow: true}, true)
	return err
}

func (c *changeChecker) catchUp(ctx context.Context) error {
	recorder := c.load.recorder
	scan := history.Operation{Kind: history.KindScan, Client: eventFeed, Call: recorder.getTime(), Outcome: history.OutcomeOK}
	completed := recorder.listOperations()
	if isComplete, err := c.readChanges(ctx, client.ChangeOptions{}, false); !isComplete {
		return err
	}
	scan.Rows, scan.Return = c.model.listRowsAt(history.Range{}, math.MaxInt64), recorder.getTime()
	for index := range scan.Rows {
		scan.Rows[index].Time = scan.Return
	}
	recorder.appendOperation(scan)
	for ; c.checkedCount < len(completed); c.checkedCount++ {
		if err := c.checkWrite(&completed[c.checkedCount]); err != nil {
			return err
		}
	}
	c.load.RecordEvent(eventFeed, "")
	return nil
}

func (c *changeChecker) getClockError() time.Duration {
	return c.load.options.ClockError + c.load.clusterClock.uncertainty
}

func (c *changeChecker) checkWrite(write *history.Operation) error {
	isUnmatched := write.Mutation.Action == history.ActionCompareAndSet && !write.Result.IsSwapped
	if write.Kind != history.KindMutate || write.Outcome != history.OutcomeOK || isUnmatched || c.load.options.HasClockSkew {
		return nil
	}
	origin := c.load.clusterClock.getTime().Add(-c.load.recorder.getTime())
	start, end := origin.Add(write.Call-c.getClockError()).UnixMicro(), origin.Add(write.Return+c.getClockError()).UnixMicro()
	if start > c.model.startTime && !c.model.hasEffect(write, start, end) && !c.isEffectiveResend(write, start) {
		return fmt.Errorf("the feed lacks the write %+v to row %s in [%v, %v]", write.Mutation, write.Key, write.Call, write.Return)
	}
	return nil
}

// isEffectiveResend reports whether a gateway may have taken write for the resend of an equal one, and the row showed its
// effect at changeTime. The gateway then acknowledges it without a change; see docs/bigtable.md.
func (c *changeChecker) isEffectiveResend(write *history.Operation, changeTime int64) bool {
	var before history.Row
	if rows := c.model.listRowsAt(history.Range{Start: write.Key, End: write.Key + "\x00"}, changeTime); len(rows) > 0 {
		before = rows[0].Row
	}
	after, _ := before.ApplyMutation(write.Mutation)
	return write.LacksRequestID && after == before && slices.ContainsFunc(c.load.recorder.listOperations(), func(earlier history.Operation) bool {
		return earlier.Kind == history.KindMutate && earlier.Key == write.Key && earlier.Mutation == write.Mutation && earlier.Call < write.Call
	})
}

func (c *changeChecker) checkRestore(ctx context.Context) error {
	end := c.model.cursor.GetWatermark()
	start := max(c.model.startTime, end-c.retention.Microseconds())
	if start >= end {
		return nil
	}
	instant, keys := start+c.random.Int64N(end-start), history.Range{}
	if c.random.IntN(2) == 0 {
		keys = newWorker(c.load, c.load.tableSession, c.random).drawRange(maxScannedKeyCount)
	}
	staging, err := pointintime.Stage(ctx, c.load.administrator, c.load.options.Table, encodeRange(keys), time.UnixMicro(instant))
	if c.isValidRefusal(err) || c.isAcceptedDiscontinuity(err, 0) { // The base of a restore can precede the model.
		c.load.RecordEvent(eventFailedAction, eventRestoreAt+": "+err.Error())
		return nil
	} else if err != nil {
		return err
	}
	var actual []history.ScannedRow
	staged := nativeStore{c.load.administrator, c.load.administrator.Table(staging.Name)}
	err = staged.Scan(ctx, keys, func(key string, row history.Row) { actual = append(actual, history.ScannedRow{Key: key, Row: row}) })
	if expected := c.model.listRowsAt(keys, instant); err == nil && !slices.Equal(actual, expected) {
		return fmt.Errorf("the restore of %+v to %d has the rows %v, expected %v", keys, instant, actual, expected)
	}
	if err == nil {
		c.load.RecordEvent(eventRestoreAt, "")
	}
	return errors.Join(err, staging.Discard(ctx))
}

// isAcceptedDiscontinuity requires a declaration besides the first earlierLossCount.
func (c *changeChecker) isAcceptedDiscontinuity(err error, earlierLossCount int64) bool {
	return errors.Is(err, client.ErrDiscontinuity) && c.load.begunLossCount.Load() > earlierLossCount
}

// isValidRefusal accepts the refusal of an instant that is inside a change of families or a clock
// step, or whose base or changes may have expired.
func (c *changeChecker) isValidRefusal(err error) bool {
	if !errors.Is(err, pointintime.ErrNotCovered) {
		return c.retention == shortRetention && errors.Is(err, client.ErrNotFound)
	}
	return strings.Contains(err.Error(), "change of families") || c.load.options.HasClockSkew || c.retention == shortRetention && !errors.Is(err, client.ErrDiscontinuity)
}
