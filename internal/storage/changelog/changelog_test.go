package changelog_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/change"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/changelog"
	"github.com/kobalt-grid/regiondb/internal/testing/regiontest"
)

func newEntry(key string, time int64, valueBytes int) *change.Entry {
	delta := row.Delta{Row: row.Row{Key: []byte(key), Data: make([]byte, valueBytes)}}
	return &change.Entry{Position: change.Position{Time: time}, Kind: change.KindRow, Body: delta.Append(nil)}
}

func writeFile(t *testing.T, sources changelog.Sources) *pb.FileReference {
	destination, err := sources.Store.CreateFile(t.Context(), nil, pb.FilePurpose_FILE_PURPOSE_FLUSH)
	require.NoError(t, err)
	writer := changelog.NewWriter(destination)
	require.NoError(t, sources.CopyEntries(row.Range{}, writer, func(int) error { return nil }))
	reference, err := writer.Finish()
	require.NoError(t, err)
	reference.File, err = destination.Finish(t.Context())
	require.NoError(t, err)
	return reference
}

// Two regions with equal change times have merged, and so have some of their files.
func TestPagesHaveEachChangeOnce(t *testing.T) {
	const lastTime = 600
	random, store := rand.New(rand.NewPCG(1, 2)), &regiontest.Files{}
	view := changelog.View{Manifest: &pb.Manifest{Schema: &pb.Schema{ChangeRetentionMicroseconds: time.Hour.Microseconds()}}}
	view.Store, view.MayBlock = store, true
	expectedTimes := map[string][]int64{}
	for index, key := range []string{"left", "right"} {
		for changeTime := int64(1); changeTime <= lastTime; changeTime++ {
			view.Buffers[index].AddEntry(newEntry(key, changeTime, random.IntN(20<<10)))
			expectedTimes[key] = append(expectedTimes[key], changeTime)
			if random.IntN(50) == 0 {
				view.Files = append(view.Files, writeFile(t, changelog.Sources{Store: store, Buffers: [2]changelog.Buffer{view.Buffers[index]}}))
				view.Buffers[index] = changelog.Buffer{}
			}
		}
	}
	random.Shuffle(len(view.Files), func(i, j int) { view.Files[i], view.Files[j] = view.Files[j], view.Files[i] })
	view.Files = append(view.Files[8:], writeFile(t, changelog.Sources{Store: store, Files: view.Files[:8], MayBlock: true}))
	view.Clock.MarkDurable(lastTime)

	actualTimes, query := map[string][]int64{}, change.Query{}
	for page := (change.Page{}); page.Status == change.StatusPartial; query.From = page.Next {
		var err error
		page, err = view.ReadPage(query, lastTime)
		require.NoError(t, err)
		for rest := page.Entries; len(rest) > 0; {
			var entry change.Entry
			rest, err = entry.Decode(rest)
			require.NoError(t, err)
			key := string(row.GetRecordKey(entry.Body))
			actualTimes[key] = append(actualTimes[key], entry.Time)
		}
	}
	require.Equal(t, expectedTimes, actualTimes)
}

func TestFilesOfAWeekStayFewAndAreRewrittenRarely(t *testing.T) {
	const retention = 7 * 24 * time.Hour
	for _, flushInterval := range []time.Duration{10 * time.Second, 4 * time.Minute, 3 * time.Hour} {
		t.Run(fmt.Sprint(flushInterval), func(t *testing.T) {
			manifest := &pb.Manifest{Schema: &pb.Schema{ChangeRetentionMicroseconds: retention.Microseconds()}, ChangeLog: &pb.ChangeLog{}}
			log, random := manifest.ChangeLog, rand.New(rand.NewPCG(1, 2))
			var flushedBytes, mergedBytes, fileNumber uint64
			maxFileCount := 0
			for now := int64(0); now < 3*retention.Microseconds(); now += flushInterval.Microseconds() {
				added := &pb.FileReference{FirstChangeTime: now, LastChangeTime: now, ReferencedBytes: 1<<16 + random.Uint64N(1<<18)}
				flushedBytes += added.ReferencedBytes
				for inputs := []*pb.FileReference{}; inputs != nil; inputs = changelog.SelectMergeInputs(manifest, now) {
					if len(inputs) > 0 {
						added = &pb.FileReference{FirstChangeTime: now}
					}
					for _, input := range inputs {
						added.FirstChangeTime, added.LastChangeTime = min(added.FirstChangeTime, input.FirstChangeTime), max(added.LastChangeTime, input.LastChangeTime)
						added.ReferencedBytes, mergedBytes = added.ReferencedBytes+input.ReferencedBytes, mergedBytes+input.ReferencedBytes
					}
					fileNumber++
					added.File = &pb.StoredFile{Number: fileNumber}
					changelog.ReplaceFiles(log, inputs, added)
				}
				changelog.DiscardFiles(log, now-manifest.Schema.GetChangeLifetime().Microseconds())
				maxFileCount = max(maxFileCount, len(log.Files))
			}
			t.Logf("at most %d files; each byte was rewritten %.1f times", maxFileCount, float64(mergedBytes)/float64(flushedBytes))
			require.LessOrEqual(t, maxFileCount, 48)
			require.Less(t, mergedBytes, 6*flushedBytes)
		})
	}
}

func FuzzPage(f *testing.F) {
	page := change.Page{ClockSteps: []row.TimeRange{{Start: 1, End: 2}}, Entries: newEntry("key", 5, 3).Append(nil)}
	f.Add(page.Append(nil))
	f.Fuzz(func(t *testing.T, payload []byte) {
		var page change.Page
		var entry, again change.Entry
		if page.Decode(payload) != nil {
			return
		}
		if _, err := entry.Decode(page.Entries); err == nil {
			_, _ = entry.Clip(row.Range{Start: []byte("a")})
			_, _, _, _ = change.DecodeFamilies(entry.Body)
			_, err = again.Decode(entry.Append(nil))
			require.NoError(t, err)
			require.True(t, again.Position == entry.Position && bytes.Equal(again.Body, entry.Body))
		}
	})
}

// Regions merge once their unconfirmed times precede the lifetime of the changes. A longer retention can start there again.
func TestFeedFromTimeZeroSkipsNoChangeOfAMergedRegion(t *testing.T) {
	const retention, changeTime = 1000, 150
	log := changelog.CoalesceLogs(&pb.ChangeLog{TimeMark: 300}, &pb.ChangeLog{LossTime: 199, LostTimes: []*pb.IssueTimeRange{{Start: 100, End: 200}}})
	view := changelog.View{Manifest: &pb.Manifest{Schema: &pb.Schema{ChangeRetentionMicroseconds: retention}, ChangeLog: log}}
	view.Clock.AdoptLog(log)
	view.Buffers[0].AddEntry(newEntry("left", changeTime, 1))
	for retentionStart, expected := range map[int64]change.Status{changeTime - 1: change.StatusLost, changeTime: change.StatusCurrent} {
		page, err := view.ReadPage(change.Query{}, retentionStart+retention)
		require.NoError(t, err)
		require.Equal(t, expected, page.Status, "retentionStart=%d", retentionStart)
		require.Empty(t, page.Entries)
	}
}
