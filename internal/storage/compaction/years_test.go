package compaction

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// This file ages regions of meter readings under the real policy. It stores no row: a file is an
// interval of write time. The figures are those of the main job on 60 servers.

const (
	day, year = 24 * time.Hour, 365 * 24 * time.Hour

	serverCount, initialRegionCount = 60, 8000
	storedRowBytes, logRecordBytes  = 12.5, 175
	// A correction overwrites a reading whose mean age is correctionAge.
	correctionShare, correctionAge = 0.01, 15 * day
	// There is one deletion per 144 appends, and 195 pages of scans a second, each with 35 obsolete rows.
	deletionShare, pagesPerSecond, skippedPerPage = 1.0 / 144, 195, 35
	// These are the server's and the balancer's limits.
	minLogBytes, maxWindowBytes, maxRegionBytes = 256 << 20, 1 << 30, 8 << 30
	epoch                                       = 50 * year
)

type scenario struct {
	appendsPerSecond float64
	// erasureDeadline is zero without deletions.
	duration, ttl, erasureDeadline time.Duration
	// importedDuration is the history in each region's first file. With one, the whole duration is measured.
	importedDuration time.Duration
	// hasOneWindow gives the files no WindowTimestamp, as cluster version 3 does.
	hasOneWindow bool
}

// lastYear holds sums over the last year of all simulated regions.
type lastYear struct {
	flushedBytes, writtenBytes, regionCount float64
	sampleCount, fileCount, maxFileCount    int
	maxOutputBytes                          uint64
	maxDeletionAge, maxExpiredAge           time.Duration
}

type timeSpan struct{ start, end time.Duration }

// agingRegion follows one child of each split.
type agingRegion struct {
	scenario
	totals   *lastYear
	manifest *pb.Manifest
	// spans is parallel to manifest.Files.
	spans []timeSpan
	// share is the region's part of the table.
	share, readCost float64
	now             time.Duration
}

func (r *agingRegion) getBytes(duration time.Duration) float64 {
	return duration.Seconds() * r.appendsPerSecond * r.share * storedRowBytes
}

// replaceFiles writes the rows of span that have not expired.
func (r *agingRegion) replaceFiles(inputs Interval, span timeSpan, deletionTime time.Duration) {
	if r.ttl > 0 {
		span.start = max(span.start, r.now-r.ttl)
	}
	if span.start >= span.end {
		r.manifest.Files, r.spans = slices.Delete(r.manifest.Files, inputs.Start, inputs.End), slices.Delete(r.spans, inputs.Start, inputs.End)
		return
	}
	length := span.end - span.start
	file := newReference(uint64(r.getBytes(length) + correctionShare*r.getBytes(min(length, correctionAge))))
	file.WriteTimestamp, file.OverlapBytes = span.start.Microseconds(), uint64(correctionShare*r.getBytes(min(length, correctionAge)))
	if !r.hasOneWindow {
		file.WindowTimestamp = span.end.Microseconds()
	}
	if r.ttl > 0 {
		file.LastExpiryTimestamp = (span.end + r.ttl).Microseconds()
		file.ExpiryTimestamp = min((span.start+r.ttl).Microseconds()+GetMaxExpiredAge(r.ttl.Microseconds(), MaxObsoleteAge), file.LastExpiryTimestamp)
	}
	if deletionTime != 0 && inputs.Start > 0 {
		file.DeletionTimestamp, file.HiddenBytes = deletionTime.Microseconds(), uint64(deletionShare*r.getBytes(span.end-deletionTime))
	}
	r.manifest.Files, r.spans = slices.Replace(r.manifest.Files, inputs.Start, inputs.End, file), slices.Replace(r.spans, inputs.Start, inputs.End, span)
	if r.isMeasured() {
		r.totals.writtenBytes += float64(file.ReferencedBytes) / r.share
		r.totals.maxOutputBytes = max(r.totals.maxOutputBytes, file.ReferencedBytes)
	}
}

func (r *agingRegion) isMeasured() bool {
	return r.now > epoch+r.duration-year || r.importedDuration > 0
}

func (r *agingRegion) sumDeletions(files []*pb.FileReference) Deletions {
	deletions := Deletions{MaxAge: Policy{}.GetMaxDeletionAge(r.manifest.Schema)}
	for _, file := range files {
		if HasDeletions(file) {
			deletions.HiddenBytes += file.HiddenBytes
			deletions.Age = max(deletions.Age, r.now-time.Duration(file.DeletionTimestamp)*time.Microsecond)
		}
	}
	return deletions
}

// runPlan reports whether a step was due. Deletions of uniform age touch every file.
func (r *agingRegion) runPlan() bool {
	plan := Policy{}.SelectPlan(r.manifest, r.now.Microseconds(), 0, uint64(r.readCost))
	deletions := r.sumDeletions(r.manifest.Files)
	if !AwaitsPurge(r.manifest.Files) && deletions.IsPurgeDue(SumReferencedBytes(r.manifest.Files), int(1/r.share/serverCount)) {
		plan = Policy{}.PlanPurge(r.manifest, deletions)
	}
	if plan.NeedsFlush || plan.Inputs == SelectAllFiles(r.manifest) && !plan.BeginsPurge {
		r.readCost = 0
	}
	if inputs := plan.Inputs; plan.BeginsPurge {
		BeginPurge(r.manifest)
	} else if !inputs.IsEmpty() {
		var deletionTime time.Duration
		if age := r.sumDeletions(inputs.ListFiles(r.manifest)).Age; age > 0 && !CompletesPurge(r.manifest, inputs) {
			deletionTime = r.now - age
		}
		span := timeSpan{r.spans[inputs.Start].start, r.spans[inputs.End-1].end}
		if cut := (Policy{}).SelectCutTimestamp(r.manifest, inputs, r.now.Microseconds(), span.start.Microseconds(), span.end.Microseconds()); cut != 0 && !r.hasOneWindow {
			cutTime := time.Duration(cut) * time.Microsecond
			r.replaceFiles(inputs, timeSpan{span.start, cutTime}, 0)
			inputs, span.start = Interval{1, 1}, cutTime
		}
		r.replaceFiles(inputs, span, deletionTime)
	}
	return plan.Priority > 0
}

func (r *agingRegion) splitIfLarge(random *rand.Rand) {
	regionBytes := SumReferencedBytes(r.manifest.Files)
	if regionBytes > maxRegionBytes || regionBytes-(Policy{}).SumOtherWindowBytes(r.manifest) > maxWindowBytes {
		r.share, r.manifest.RegionId = r.share/2, random.Uint64()
		for _, file := range r.manifest.Files {
			file.ReferencedBytes, file.HiddenBytes, file.OverlapBytes = file.ReferencedBytes/2, file.HiddenBytes/2, file.OverlapBytes/2
		}
	}
}

func (r *agingRegion) recordSample(interval time.Duration) {
	totals, fileCount := r.totals, len(r.manifest.Files)
	totals.flushedBytes += (1 + correctionShare) * r.getBytes(interval) / r.share
	totals.sampleCount, totals.fileCount, totals.maxFileCount = totals.sampleCount+1, totals.fileCount+fileCount, max(totals.maxFileCount, fileCount)
	totals.maxDeletionAge = max(totals.maxDeletionAge, r.sumDeletions(r.manifest.Files).Age)
	if r.ttl > 0 {
		totals.maxExpiredAge = max(totals.maxExpiredAge, r.now-r.ttl-r.spans[0].start)
	}
}

func simulateYears(s scenario) (totals lastYear) {
	const lineageCount = 2
	interval := min(time.Hour, time.Duration(float64(time.Second)*minLogBytes*serverCount/logRecordBytes/s.appendsPerSecond))
	for seed := range uint64(lineageCount) {
		random := rand.New(rand.NewPCG(seed, 1))
		schema := &pb.Schema{Families: []*pb.Family{{TtlMicroseconds: s.ttl.Microseconds()}}, ErasureDeadlineMicroseconds: s.erasureDeadline.Microseconds()}
		r := agingRegion{scenario: s, totals: &totals, manifest: &pb.Manifest{RegionId: random.Uint64(), Schema: schema}, share: 1.0 / initialRegionCount}
		if r.now = epoch; s.importedDuration > 0 {
			r.replaceFiles(Interval{}, timeSpan{epoch - s.importedDuration, epoch}, 0)
			totals.flushedBytes += r.getBytes(s.importedDuration) / r.share
		}
		for r.now = epoch + interval; r.now < epoch+s.duration; r.now += interval {
			var deletionTime time.Duration
			if s.erasureDeadline > 0 {
				deletionTime = r.now - interval
			}
			r.replaceFiles(Interval{len(r.spans), len(r.spans)}, timeSpan{r.now - interval, r.now}, deletionTime)
			r.readCost += interval.Seconds() * pagesPerSecond * r.share * float64(EstimateAvoidableCost(len(r.spans)+1, skippedPerPage))
			r.splitIfLarge(random)
			for isDue := true; isDue; {
				isDue = r.runPlan()
			}
			if r.isMeasured() {
				r.recordSample(interval)
			}
		}
		totals.regionCount += 1 / r.share / lineageCount
	}
	return totals
}

// TestCostOfAppendsDoesNotGrowWithTheStoredYears prints its figures with -v.
func TestCostOfAppendsDoesNotGrowWithTheStoredYears(t *testing.T) {
	for _, test := range []struct {
		name string
		scenario
		// maxWriteCount is zero for a case that is only reported.
		maxWriteCount float64
	}{
		{"first year", scenario{duration: year}, 12},
		{"seventh year", scenario{duration: 7 * year}, 12},
		{"TTL of 5 years", scenario{duration: 7 * year, ttl: 5 * year}, 12},
		{"five years after an import of five, TTL of 5 years", scenario{duration: 5 * year, ttl: 5 * year, importedDuration: 5 * year}, 12},
		{"TTL, deletions, deadline of 90 days", scenario{duration: 7 * year, ttl: 5 * year, erasureDeadline: 90 * day}, 40},
		{"TTL, deletions, deadline of a week", scenario{duration: 7 * year, ttl: 5 * year, erasureDeadline: 7 * day}, 0},
		{"TTL of 5 years, one window", scenario{duration: 7 * year, ttl: 5 * year, hasOneWindow: true}, 0},
	} {
		for _, test.appendsPerSecond = range []float64{3333, 72_000} {
			totals := simulateYears(test.scenario)
			writeCount := totals.writtenBytes / totals.flushedBytes
			t.Logf("%s, %.0f appends/s: %.1f writes per row, %d files (at most %d), largest output %d MB, %.0f regions", test.name, test.appendsPerSecond,
				writeCount, totals.fileCount/totals.sampleCount, totals.maxFileCount, totals.maxOutputBytes/1e6, totals.regionCount)
			if test.importedDuration > 0 && test.appendsPerSecond == 72_000 {
				require.InDelta(t, 12.03, writeCount, 0.01, "a known miss of maxWriteCount has changed; see journal/time-windows.md")
			} else if test.maxWriteCount > 0 {
				require.LessOrEqual(t, writeCount, test.maxWriteCount)
			}
			require.LessOrEqual(t, totals.maxFileCount, 110)
			require.LessOrEqual(t, max(totals.maxDeletionAge, totals.maxExpiredAge), cmp.Or(test.erasureDeadline, 7*day)-day)
		}
	}
}
