package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/change"
	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	// changePollInterval is the time between the rounds of a feed that has caught up.
	changePollInterval = 200 * time.Millisecond
	// A feed without Follow waits up to endWaitTimeout for the time of its call to become
	// durable in an idle region, and asks every endPollInterval.
	endWaitTimeout, endPollInterval = 2 * time.Second, 20 * time.Millisecond
	// maxChangeBatchBytes is the size of the replies after which a round sends no more requests.
	maxChangeBatchBytes = 8 << 20
)

// ChangeOptions configure [Table.ReadChanges]. By default it ends once it has yielded every
// change that was acknowledged before the call.
type ChangeOptions struct {
	// Follow makes it go on until the context ends.
	Follow bool
	// Until, unless zero, makes it end at that change time, for which it waits. If by then only
	// some regions have changed their families, and another has a later write under the former ones,
	// it fails with [ErrInvalid] before the first report. Resume with a later Until.
	Until int64
	// IgnoresFamilyOrder yields the reports up to such an Until instead. A feed that resumes from
	// there begins with changes under the former families.
	IgnoresFamilyOrder bool
	// IgnoresRetention accepts a cursor that is older than the retention while its changes are
	// still stored, which is about half as long again.
	IgnoresRetention bool
	// Consumer, unless empty, is the name under which the status, the console and the metrics show
	// the lag of a feed with Follow, until a day after its last request. They show its first 128 bytes.
	Consumer string
	// BeforeRound, unless nil, precedes each round of requests, for example to wait for memory.
	// Its error ends the feed.
	BeforeRound func(context.Context) error
}

// ChangeBatch is what one round of requests has read. It belongs to the caller.
type ChangeBatch struct {
	// Changes are in order for each row key, but not across rows. There may be none.
	Changes []Change
	// Cursor resumes after Changes. Its watermark trails cluster time by less than a
	// second while the consumer keeps up and the regions accept writes.
	Cursor ChangeCursor
	// ClockSteps are times that cluster time has passed twice. The changes of the second pass have
	// later times, so the changes up to such a time are not the table at that time.
	ClockSteps []TimeRange

	// entries are the encodings of Changes, page by page.
	entries [][]byte
}

// ReadChanges yields the changes after cursor: each acknowledged change once, and none that
// lacks three copies. A round sends one request for up to 1,000 regions of a server. An error is
// the last element; after [ErrUnavailable], resume from the last batch's cursor.
func (t *Table) ReadChanges(ctx context.Context, cursor ChangeCursor, options ChangeOptions) iter.Seq2[*ChangeBatch, error] {
	return func(yield func(*ChangeBatch, error) bool) {
		feed := changeFeed{table: t, options: options, clusterID: cursor.ClusterID, tableID: cursor.TableID}
		for _, position := range cursor.Positions {
			feed.ranges = append(feed.ranges, feedRange{ChangePosition: position})
		}
		err := cursor.validatePositions()
		if err == nil {
			err = feed.findBounds(ctx)
		}
		// A consumer that fails within the next batch then resumes from the resolved start.
		if err == nil && cursor.GetWatermark() == 0 && !yield(&ChangeBatch{Cursor: feed.getCursor()}, nil) {
			return
		}
		for err == nil {
			start := time.Now()
			var batch *ChangeBatch
			if batch, err = feed.readRound(ctx); err != nil {
				break
			}
			if !yield(batch, nil) {
				return
			}
			if err = feed.releaseFamilies(ctx); err != nil {
				break
			}
			if !slices.ContainsFunc(feed.ranges, feed.isUnfinished) {
				return
			}
			hasBacklog := slices.ContainsFunc(feed.ranges, func(r feedRange) bool { return r.status == change.StatusPartial && feed.isUnfinished(r) })
			interval := changePollInterval
			if time.Now().Before(feed.endWaitDeadline) {
				interval = endPollInterval
			}
			if !hasBacklog && !clock.Sleep(ctx, interval-time.Since(start)) {
				err = ctx.Err()
			}
		}
		yield(nil, fmt.Errorf("read the changes of table %q: %w", t.name, err))
	}
}

// ForgetConsumer removes a consumer that has stopped for good from the status and the metrics.
// name is that in the status.
func (t *Table) ForgetConsumer(ctx context.Context, name string) error {
	return t.applyChange(ctx, "forget a consumer of", &pb.AdminRequest{Operation: &pb.AdminRequest_ForgetConsumer{ForgetConsumer: name}})
}

// changeFeed is the state of one ReadChanges.
type changeFeed struct {
	table              *Table
	options            ChangeOptions
	clusterID, tableID uint64
	ranges             []feedRange
	// maxSchemaVersion is that of the last change of families that every range has reached,
	// and awaitedSchemaVersion that of the last one that any range has reached.
	maxSchemaVersion, awaitedSchemaVersion uint64
	phase                                  feedPhase
	// endWaitDeadline is zero for a feed with Follow or Until.
	endWaitDeadline time.Time
	// lastChangeCount is the length of the last batch, which predicts that of the next.
	lastChangeCount int
}

// feedPhase says what the requests of a round ask for.
type feedPhase uint8

const (
	phaseReading feedPhase = iota
	// phaseResolving replaces each zero time by that before the oldest retained change.
	phaseResolving
	// phaseProbing sets the end of each range.
	phaseProbing
)

// feedEnd is the last write of a range's region when the feed began.
type feedEnd struct {
	isProbed bool
	// time is zero if the region does not tell.
	time          int64
	schemaVersion uint64
}

// feedRange is a position with what its last page said.
type feedRange struct {
	ChangePosition
	status        change.Status
	schemaVersion uint64
	// endsInsideRegion is set if the next range may be in the same region.
	endsInsideRegion bool
	// isAccepted is set by the first page. A feed that then falls behind reads whatever is stored.
	isAccepted bool
	end        feedEnd
	// raisedUntil, unless zero, replaces Until in the requests. It is the end of the unconfirmed times that contain Until.
	raisedUntil int64
}

// findBounds precedes the first batch. A zero time in its cursor would select other changes at
// each use, and a busy region is never read up to its current watermark.
func (f *changeFeed) findBounds(ctx context.Context) error {
	phases := []feedPhase{phaseResolving}
	if !f.options.Follow && f.options.Until == 0 {
		phases = append(phases, phaseProbing)
	}
	for _, f.phase = range phases {
		for slices.ContainsFunc(f.ranges, f.isUnfinished) {
			if _, err := f.readRound(ctx); err != nil {
				return err
			}
		}
	}
	if f.phase == phaseProbing {
		f.endWaitDeadline = time.Now().Add(endWaitTimeout)
	}
	f.phase = phaseReading
	return nil
}

func (f *changeFeed) isUnfinished(r feedRange) bool {
	switch {
	case f.phase == phaseResolving:
		return !r.isAccepted && r.Time == 0
	case f.phase == phaseProbing:
		return !r.end.isProbed
	case f.options.Until != 0:
		return r.Time < f.options.Until
	case f.options.Follow || r.status == change.StatusAtFamilies || !r.isAccepted:
		return true
	case r.end.time != 0 && r.Time >= r.end.time && max(r.end.schemaVersion, f.maxSchemaVersion) >= f.awaitedSchemaVersion:
		return false
	default:
		return r.status != change.StatusCurrent || r.schemaVersion < f.awaitedSchemaVersion || r.Time < r.end.time && time.Now().Before(f.endWaitDeadline)
	}
}

// releaseFamilies lets the ranges pass a change of families once none has an earlier change left.
func (f *changeFeed) releaseFamilies(ctx context.Context) error {
	version := f.awaitedSchemaVersion
	for _, r := range f.ranges {
		if r.status == change.StatusAtFamilies {
			version = min(version, r.schemaVersion)
		}
	}
	isBehind := func(r feedRange) bool {
		return f.isUnfinished(r) && r.status != change.StatusAtFamilies && (r.status != change.StatusCurrent || r.schemaVersion < version)
	}
	if version <= f.maxSchemaVersion || slices.ContainsFunc(f.ranges, isBehind) {
		return nil
	}
	for _, r := range f.ranges {
		if f.options.Until != 0 && !f.options.IgnoresFamilyOrder && !f.isUnfinished(r) {
			if err := f.checkNoChangeBeforeReport(ctx, r, version); err != nil {
				return err
			}
		}
	}
	f.maxSchemaVersion = version
	for index, r := range f.ranges {
		if r.status == change.StatusAtFamilies && r.schemaVersion == version {
			f.ranges[index].status = change.StatusPartial
		}
	}
	return nil
}

// checkNoChangeBeforeReport reads ahead in a range that has reached Until, and fails if a change
// precedes its report of schemaVersion. That change would follow the report of another range.
func (f *changeFeed) checkNoChangeBeforeReport(ctx context.Context, finished feedRange, schemaVersion uint64) error {
	lookahead := *f
	lookahead.ranges, lookahead.options = []feedRange{finished}, ChangeOptions{}
	if err := lookahead.findBounds(ctx); err != nil {
		return err
	}
	for hasChanges := false; len(lookahead.ranges) > 0; {
		batch, err := lookahead.readRound(ctx)
		if err != nil {
			return err
		}
		hasChanges = hasChanges || len(batch.Changes) > 0
		for _, r := range lookahead.ranges {
			if hasChanges && r.status == change.StatusAtFamilies && r.schemaVersion <= schemaVersion {
				return fmt.Errorf("option Until=%d is during a change of families, which the keys from %.64q report at time %d; pass a later Until: %w",
					f.options.Until, r.Keys.Start, r.Time+1, ErrInvalid)
			}
		}
		// A range that ends without a report had passed it before the feed began.
		lookahead.ranges = slices.DeleteFunc(lookahead.ranges, func(r feedRange) bool {
			return r.status == change.StatusAtFamilies || !lookahead.isUnfinished(r)
		})
		isWaiting := func(r feedRange) bool { return r.status == change.StatusCurrent || r.status == change.StatusUndecided }
		if slices.ContainsFunc(lookahead.ranges, isWaiting) && !clock.Sleep(ctx, endPollInterval) {
			return ctx.Err()
		}
	}
	return nil
}

// readRound requests a page for each range, those that are furthest behind first.
func (f *changeFeed) readRound(ctx context.Context) (*ChangeBatch, error) {
	if f.options.BeforeRound != nil {
		if err := f.options.BeforeRound(ctx); err != nil {
			return nil, err
		}
	}
	var indexes []int
	watermark := int64(math.MaxInt64)
	for index, r := range f.ranges {
		watermark = min(watermark, r.Time)
		if f.isUnfinished(r) && r.status != change.StatusAtFamilies {
			indexes = append(indexes, index)
		}
	}
	slices.SortFunc(indexes, func(left, right int) int { return cmp.Compare(f.ranges[left].Time, f.ranges[right].Time) })
	entries, entriesByRange := make([]batchEntry, len(indexes)), make([]*batchEntry, len(f.ranges))
	for entryIndex, index := range indexes {
		entries[entryIndex].key, entriesByRange[index] = f.ranges[index].Keys.Start, &entries[entryIndex]
	}
	var consumer []byte
	if f.options.Follow && f.phase == phaseReading { // A feed that has ended as planned does not lag.
		consumer = []byte(f.options.Consumer)
	}
	f.table.sendBatch(ctx, rpc.MethodReadChanges, entries, maxChangeBatchBytes, func(payload []byte, entryIndex int, target clientrpc.Target) []byte {
		request := clientrpc.ChangesRequest{Target: target, Query: f.newQuery(&f.ranges[indexes[entryIndex]]), Consumer: consumer, Watermark: watermark}
		return request.Append(payload)
	})
	batch, previous := &ChangeBatch{Changes: slices.Grow([]Change(nil), f.lastChangeCount*9/8)}, f.ranges
	f.ranges = make([]feedRange, 0, len(previous))
	for index, r := range previous {
		if entry := entriesByRange[index]; entry == nil || !entry.isDone {
			f.addRange(r)
		} else if err := f.acceptPage(ctx, r, entry, batch); err != nil {
			return nil, fmt.Errorf("keys from %.64q: %w", r.Keys.Start, err)
		}
	}
	batch.Cursor, f.lastChangeCount = f.getCursor(), len(batch.Changes)
	for index, part := 0, newFeedPart(batch.Cursor, 0); part != nil && index < len(batch.Changes); index++ {
		if next := &batch.Changes[index]; next.Kind == ChangeFamilies {
			next.feedPart = newFeedPart(batch.Cursor, next.SchemaVersion)
		} else if next.isOfRow() {
			next.feedPart = part
		}
	}
	return batch, nil
}

func (f *changeFeed) getCursor() ChangeCursor {
	cursor := ChangeCursor{ClusterID: f.clusterID, TableID: f.tableID, Positions: make([]ChangePosition, len(f.ranges))}
	for index, r := range f.ranges {
		cursor.Positions[index] = r.ChangePosition
	}
	return cursor
}

func (f *changeFeed) newQuery(position *feedRange) change.Query {
	query := change.Query{
		Keys: row.Range(position.Keys), Until: max(f.options.Until, position.raisedUntil), MaxSchemaVersion: f.maxSchemaVersion,
		IgnoresRetention: f.options.IgnoresRetention || position.isAccepted || position.IsResolvedStart,
	}
	switch {
	case f.phase == phaseResolving:
		query.Until = 1
	case f.phase == phaseProbing:
		query.From.Time = change.ProbeTime
	case position.Time != 0:
		query.From = change.Position{Time: position.Time + 1, Index: position.Index}
	}
	return query
}

// acceptPage adds the changes of entry to batch, and what follows from requested to the ranges.
func (f *changeFeed) acceptPage(ctx context.Context, requested feedRange, entry *batchEntry, batch *ChangeBatch) error {
	var page change.Page
	if err := cmp.Or(entry.err, page.Decode(entry.reply)); err != nil {
		return err
	}
	target := entry.route.target
	f.clusterID, f.tableID = cmp.Or(f.clusterID, target.ClusterID), cmp.Or(f.tableID, target.TableID)
	if f.clusterID != target.ClusterID || f.tableID != target.TableID {
		return fmt.Errorf("the cursor is of tableID=%d in clusterID=%d, expected %d in %d: %w", f.tableID, f.clusterID, target.TableID, target.ClusterID, ErrDiscontinuity)
	}
	if page.Status == change.StatusLost && f.table.raisesUnconfirmedUntil && f.phase == phaseReading && f.options.Until != 0 && requested.raisedUntil == 0 {
		// If the region has refused the cursor instead of Until, it refuses the next request too.
		requested.raisedUntil = page.Next.Time - 1
		page.Status, page.Next = change.StatusPartial, change.Position{Time: requested.Time + 1, Index: requested.Index}
	}
	if err := cmp.Or(checkPageStatus(&page, requested.Time), batch.addPage(&page)); err != nil {
		return err
	}
	if page.Status == change.StatusAtFamilies {
		f.awaitedSchemaVersion = max(f.awaitedSchemaVersion, page.SchemaVersion)
	}
	keys := requested.Keys.Intersect(Range{End: page.EndKey})
	answered := requested
	answered.Keys, answered.endsInsideRegion = keys, !bytes.Equal(keys.End, page.EndKey)
	if f.phase == phaseProbing {
		if answered.end = (feedEnd{true, page.Next.Time - 1, page.SchemaVersion}); page.Next.Time == change.ProbeTime {
			answered.end.time = 0
		}
	} else {
		answered.Time, answered.Index, answered.isAccepted = page.Next.Time-1, page.Next.Index, true
		answered.IsResolvedStart = f.phase == phaseResolving || requested.IsResolvedStart && answered.Time == requested.Time
	}
	if f.phase == phaseReading {
		answered.status, answered.schemaVersion = page.Status, page.SchemaVersion
	}
	f.addRange(answered)
	if bytes.Equal(keys.End, requested.Keys.End) {
		return nil
	}
	// The cached boundaries spare the rest one round per region. A split causes no redirect, so they may be stale.
	if cached, _ := f.table.findCachedRegion(clientrpc.Target{Key: keys.End}); !bytes.Equal(cached.Start, keys.End) {
		f.table.client.router.refreshRoutes(ctx, f.table.name, keys.End)
	}
	rest := feedRange{ChangePosition: requested.ChangePosition, isAccepted: requested.isAccepted, end: requested.end}
	rest.Keys.Start = bytes.Clone(keys.End)
	f.ranges[len(f.ranges)-1].Keys.End = rest.Keys.Start
	for next, found := f.table.skipRegion(rest.Keys, false); found; next, found = f.table.skipRegion(rest.Keys, false) {
		rest.Keys.End = next.Start
		f.addRange(rest)
		rest.Keys = next
	}
	f.addRange(rest)
	return nil
}

// addRange joins the ranges of regions that have merged, once their positions are equal.
func (f *changeFeed) addRange(added feedRange) {
	if count := len(f.ranges); count > 0 {
		last := &f.ranges[count-1]
		if last.endsInsideRegion && bytes.Equal(last.Keys.End, added.Keys.Start) && last.Time == added.Time && last.Index == added.Index &&
			last.status == added.status && last.schemaVersion == added.schemaVersion && last.end == added.end {
			last.Keys.End, last.endsInsideRegion = added.Keys.End, added.endsInsideRegion
			return
		}
	}
	f.ranges = append(f.ranges, added)
}

func checkPageStatus(page *change.Page, cursorTime int64) error {
	formatTime := func(microseconds int64) string { return time.UnixMicro(microseconds).UTC().Format(time.RFC3339Nano) }
	switch page.Status {
	case change.StatusDisabled:
		return fmt.Errorf("the table has no change retention: %w", ErrChangesExpired)
	case change.StatusExpired:
		return fmt.Errorf("the cursor is at %s, expected %s or later: %w", formatTime(cursorTime), formatTime(page.Next.Time-1), ErrChangesExpired)
	case change.StatusLost:
		return fmt.Errorf("the cursor is at %s, and changes may be missing before the recovery without a server or file at %s: %w", formatTime(cursorTime), formatTime(page.Next.Time-1), ErrDiscontinuity)
	default:
		return nil
	}
}

func (b *ChangeBatch) addPage(page *change.Page) (err error) {
	for _, step := range page.ClockSteps {
		if !slices.ContainsFunc(b.ClockSteps, func(known TimeRange) bool { return known.Start <= step.Start && known.End >= step.End }) {
			b.ClockSteps = append(b.ClockSteps, TimeRange(step))
		}
	}
	b.entries = append(b.entries, page.Entries)
	const typicalCellBytes, maxReservedCellCount = 16, 1 << 15
	cells := make([]row.Cell, 0, min(len(page.Entries)/typicalCellBytes, maxReservedCellCount))
	for rest := page.Entries; len(rest) > 0; {
		var entry change.Entry
		if rest, err = entry.Decode(rest); err != nil {
			return err
		}
		var decoded Change
		if decoded, cells, err = decodeChange(&entry, cells); err != nil {
			return err
		}
		b.Changes = append(b.Changes, decoded)
	}
	return nil
}
