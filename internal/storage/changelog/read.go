package changelog

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/change"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// pageBytes is the size of the entries, returned or not, after which a page ends.
const pageBytes = 256 << 10

// View is a region's changes at one instant.
type View struct {
	Sources
	Keys     row.Range
	Manifest *pb.Manifest
	Clock    Clock
	// MaxStampLead is by how much a stamp of Clock may be ahead of cluster time. That of another owner may lead by less.
	MaxStampLead time.Duration
	// SourceClock is that of the table's pb.Follower.
	SourceClock int64
	// HasUndecidedTail is set if acknowledged changes may follow the watermark.
	HasUndecidedTail bool
}

// ReadPage answers query, whose keys start in the region.
func (v *View) ReadPage(query change.Query, clusterTime int64) (change.Page, error) {
	page := change.Page{EndKey: v.Keys.End, SchemaVersion: v.Manifest.Schema.Version}
	page.Status, page.Next = v.checkStart(&query, clusterTime)
	if page.Status != change.StatusPartial {
		return page, nil
	}
	if query.From.Time == 0 {
		if isSkipped, err := v.skipsRetainedChange(query.Keys, page.Next, clusterTime); isSkipped || err != nil {
			page.Status = change.StatusLost
			return page, err
		}
	}
	if query.From.Time == change.ProbeTime {
		switch {
		case query.Until == change.ProbeTime && v.Clock.GetNextStamp(clusterTime).Lead != 0:
			page.Next = change.Position{Time: change.SteppedClockTime}
		case query.Until == change.ProbeTime:
			page.Next = change.Position{Time: v.Clock.GetNextStamp(clusterTime).Time - v.MaxStampLead.Microseconds()}
		case !v.HasUndecidedTail:
			page.Next = change.Position{Time: v.Clock.time + 1}
		}
		return page, nil
	}
	for _, step := range v.Clock.steps {
		page.ClockSteps = append(page.ClockSteps, row.TimeRange{Start: step.Start, End: step.End})
	}
	for {
		read := pageRead{view: v, query: &query, page: page, keys: query.Keys.Intersect(row.Range{End: page.EndKey})}
		if err := read.readEntries(); err != nil || read.narrowerEnd == nil {
			return read.page, err
		}
		page.EndKey = read.narrowerEnd
	}
}

// checkStart returns StatusPartial and the position at which query starts, or a refusal.
func (v *View) checkStart(query *change.Query, clusterTime int64) (change.Status, change.Position) {
	retention, startTime := v.Manifest.Schema.ChangeRetentionMicroseconds, v.Manifest.ChangeLog.GetStartTime()
	if !query.IgnoresRetention || query.From.Time == 0 {
		startTime = max(startTime, clusterTime-retention)
	}
	switch {
	case retention == 0:
		return change.StatusDisabled, query.From
	case query.From.Time == 0:
		return change.StatusPartial, change.Position{Time: v.Clock.skipLostTimes(startTime + 1)}
	case v.Clock.skipLostTimes(query.From.Time) > query.From.Time:
		return change.StatusLost, change.Position{Time: v.Clock.skipLostTimes(query.From.Time)}
	case query.Until >= query.From.Time && v.Clock.skipLostTimes(query.Until+1) > query.Until+1:
		return change.StatusLost, change.Position{Time: v.Clock.skipLostTimes(query.Until + 1)}
	case query.From.Time <= startTime:
		return change.StatusExpired, change.Position{Time: startTime + 1}
	default:
		return change.StatusPartial, query.From
	}
}

// skipsRetainedChange reports whether a retained change of keys precedes start, the first position of a feed
// from time 0. A merge extends the unconfirmed times of one region to the changes of the other.
func (v *View) skipsRetainedChange(keys row.Range, start change.Position, clusterTime int64) (isSkipped bool, err error) {
	retainedTime := max(v.Manifest.ChangeLog.GetStartTime(), clusterTime-v.Manifest.Schema.ChangeRetentionMicroseconds) + 1
	from := change.Position{Time: max(retainedTime, v.Clock.skipLostTimes(0))}
	if from.Time >= start.Time {
		return false, nil
	}
	err = v.visitEntries(keys.Intersect(v.Keys), from, func(entry *change.Entry, entryKeys row.Range) (_ bool, err error) {
		if entry.Time >= start.Time {
			return false, nil
		}
		isSkipped, err = entry.Clip(entryKeys)
		return !isSkipped, err
	})
	return isSkipped, err
}

// pageRead is one attempt to fill a page.
type pageRead struct {
	view  *View
	query *change.Query
	keys  row.Range
	page  change.Page
	// lastTime is the time of the last entry to return.
	lastTime     int64
	visitedBytes int
	// position is that of the last visited entry. The entries with it begin at positionOffset.
	position       change.Position
	positionOffset int
	isStopped      bool
	// lastKey is the row of the entry that has filled the page, unless that is of another kind.
	lastKey []byte
	// narrowerEnd, unless nil, asks for another attempt. Regions that have merged since a
	// change of families must reach it separately.
	narrowerEnd []byte
}

func (r *pageRead) readEntries() error {
	watermark := r.view.Clock.watermark
	r.lastTime = min(watermark, cmp.Or(r.query.Until, watermark))
	if err := r.view.visitEntries(r.keys, r.page.Next, r.visitEntry); err != nil || r.isStopped {
		return err
	}
	if r.page.Next.Time <= r.lastTime {
		r.page.Next = change.Position{Time: r.lastTime + 1}
	}
	if r.lastTime == watermark {
		r.page.Status = change.StatusCurrent
		if r.view.HasUndecidedTail {
			r.page.Status = change.StatusUndecided
		}
	}
	return nil
}

func (r *pageRead) visitEntry(entry *change.Entry, keys row.Range) (shouldContinue bool, err error) {
	if entry.Time > r.lastTime {
		return false, nil
	}
	if entry.Position != r.position {
		continuesRow := r.lastKey != nil && entry.Time == r.position.Time && bytes.Equal(entry.GetKey(), r.lastKey)
		r.position, r.positionOffset = entry.Position, len(r.page.Entries)
		if r.visitedBytes >= pageBytes && (!continuesRow || r.visitedBytes >= pageBytes+change.MaxUndividedRowBytes) {
			return r.stopAtPosition(change.StatusPartial), nil
		}
	}
	if r.visitedBytes += change.MaxHeaderBytes + len(entry.Body); r.visitedBytes >= pageBytes {
		r.lastKey = bytes.Clone(entry.GetKey())
	}
	if isKept, err := entry.Clip(keys); !isKept {
		return true, err
	}
	if entry.Kind == change.KindFamilies {
		affected, _, schema, err := change.DecodeFamilies(entry.Body)
		if err != nil {
			return false, err
		}
		if schema.Version > r.query.MaxSchemaVersion {
			return r.stopAtFamilies(affected, schema.Version), nil
		}
	}
	if regionClock := change.EncodeRegionClock(r.view.SourceClock, entry.Time); regionClock != nil && entry.Kind == change.KindRow {
		entry.Body = slices.Concat(entry.Body, regionClock)
	}
	// The reply holds a second copy.
	if err := r.view.Memory.Charge(2 * (change.MaxHeaderBytes + len(entry.Body))); err != nil {
		return false, err
	}
	r.page.Entries = entry.Append(r.page.Entries)
	return true, nil
}

func (r *pageRead) stopAtFamilies(affected row.Range, schemaVersion uint64) (shouldContinue bool) {
	if !bytes.Equal(affected.Start, r.keys.Start) {
		r.narrowerEnd = affected.Start
	} else if !bytes.Equal(affected.End, r.keys.End) {
		r.narrowerEnd = affected.End
	}
	r.page.SchemaVersion = schemaVersion
	return r.stopAtPosition(change.StatusAtFamilies)
}

// stopAtPosition ends the page before every entry with the current position.
func (r *pageRead) stopAtPosition(status change.Status) (shouldContinue bool) {
	r.page.Status, r.page.Next, r.page.Entries, r.isStopped = status, r.position, r.page.Entries[:r.positionOffset], true
	return false
}
