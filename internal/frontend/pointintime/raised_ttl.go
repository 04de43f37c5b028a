package pointintime

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/syncutil"
	"github.com/kobalt-grid/regiondb/internal/frontend/consumer"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// Each region of the source applies a raised TTL from its own time, and so does the clone.

const clockAdvanceConcurrency = 8

// reportReader finds all reports of a change of families at the first one, which alters the whole clone.
type reportReader struct {
	batches iter.Seq2[[]client.Change, error]
	keys    client.Range
	// unreported has the times for the keys without a report.
	unreported consumer.FamilyReport
	// allReports has those of batches. It is nil until the reports of a change span batches.
	allReports consumer.FamilyReports
}

// listReports returns a partition of the keys for the change of families that starts at changes[0].
func (r *reportReader) listReports(changes []client.Change) ([]consumer.FamilyReport, error) {
	schemaVersion, reports := changes[0].SchemaVersion, consumer.FamilyReports{}
	if reports.AddChanges(changes); reports.CoversKeys(schemaVersion, r.keys) {
		return reports[schemaVersion], nil
	}
	if r.allReports == nil { // A second pass needs no memory for the changes between the reports.
		r.allReports = consumer.FamilyReports{}
		for batch, err := range r.batches {
			if err != nil {
				return nil, err
			}
			r.allReports.AddChanges(batch)
		}
	}
	return r.addUnreportedRanges(r.allReports[schemaVersion]), nil
}

// addUnreportedRanges completes a change that was in progress at the end of a backup's last segment.
func (r *reportReader) addUnreportedRanges(reports []consumer.FamilyReport) []consumer.FamilyReport {
	slices.SortFunc(reports, func(left, right consumer.FamilyReport) int { return bytes.Compare(left.Keys.Start, right.Keys.Start) })
	addRange := func(keys row.Range) {
		r.unreported.Keys = keys
		reports = append(reports, r.unreported)
	}
	rest := row.Range(r.keys)
	for _, report := range reports {
		if bytes.Compare(rest.Start, report.Keys.Start) < 0 {
			addRange(row.Range{Start: rest.Start, End: report.Keys.Start})
		}
		if rest.Start = report.Keys.End; len(rest.Start) == 0 || rest.IsEmpty() {
			return reports
		}
	}
	addRange(rest)
	return reports
}

// expireRanges advances the TTL clock of each report's keys. It first repeats the source's splits since the base.
func (s *Staging) expireRanges(ctx context.Context, reports []consumer.FamilyReport) error {
	clone := s.cluster.Table(s.Name)
	regions, err := clone.ListRegions(ctx)
	if err != nil {
		return err
	}
	isBoundary := map[string]bool{"": true}
	for _, region := range regions {
		isBoundary[string(region.StartKey)] = true
	}
	var raiseTime, unrecordedTime int64
	for index := range reports {
		report := &reports[index]
		if !report.HasExpiryTime {
			unrecordedTime, report.ExpiryTime = max(unrecordedTime, report.Time), 0
		}
		raiseTime = max(raiseTime, report.ExpiryTime)
		// The rows outside s.Keys are not restored, so its bounds need no split.
		if bytes.Equal(report.Keys.Start, s.Keys.Start) {
			report.Keys.Start = nil
		}
		if bytes.Equal(report.Keys.End, s.Keys.End) {
			report.Keys.End = nil
		}
		for _, key := range [][]byte{report.Keys.Start, report.Keys.End} {
			if isBoundary[string(key)] {
				continue
			}
			// An automatic split may have chosen key. If it is no boundary, the region refuses the advance.
			if err := clone.SplitRegion(ctx, key); err != nil && !errors.Is(err, client.ErrInvalid) {
				return err
			}
			isBoundary[string(key)] = true
		}
	}
	if unrecordedTime != 0 {
		if err := s.checkUnrecordedRaise(ctx, unrecordedTime); err != nil {
			return err
		}
	}
	if isAhead, err := s.waitForClusterTime(ctx, raiseTime); err != nil {
		return err
	} else if isAhead {
		s.unreachedRaiseTime = raiseTime
	}
	return syncutil.RunEach(ctx, slices.All(reports), clockAdvanceConcurrency, func(ctx context.Context, _ int, report consumer.FamilyReport) error {
		return consumer.AdvanceClocks(ctx, s.cluster, s.Name, &pb.ClockAdvance{MinExpiryTime: report.ExpiryTime, StartKey: report.Keys.Start, EndKey: report.Keys.End})
	})
}
