package pointintime_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/frontend/pointintime"
	"github.com/kobalt-grid/regiondb/internal/protocol/change"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

func TestReplayRaisesATTLAtEachRegionsTime(t *testing.T) {
	runCluster(t, time.Hour, func(t *testing.T, f *fixture) {
		require.NoError(t, f.table.Alter(t.Context(), client.TableChange{SetFamilies: []client.Family{{Name: family, TTL: time.Minute}}}))
		for _, key := range []string{"row1", "row2", "row4", "row6"} {
			f.putRow(key, "v")
		}
		require.NoError(t, f.table.CreateSnapshot(t.Context(), "base"))
		rows, earlyTime := f.scanRows(tableName, client.Range{}), time.Now().UnixMicro()
		time.Sleep(2 * time.Minute)
		lateTime := getInstant().UnixMicro()
		newReport := func(startKey, endKey string, changeTime int64) client.Change {
			next := &pb.Schema{Version: 9, Families: []*pb.Family{{Name: family, MaxVersions: 1, TtlMicroseconds: time.Hour.Microseconds()}}}
			body, err := change.EncodeFamilies(row.Range{Start: []byte(startKey), End: []byte(endKey)}, next, next, changeTime)
			require.NoError(t, err)
			entry := change.Entry{Position: change.Position{Time: changeTime}, Kind: change.KindFamilies, Body: body}
			decoded, err := extension.DecodeChanges(entry.Append(nil))
			require.NoError(t, err)
			return decoded[0]
		}
		// The base has a region boundary only at row3.
		reports := []client.Change{newReport("", "row2", earlyTime), newReport("row5", "", earlyTime), newReport("row2", "row5", lateTime)}
		for _, testCase := range []struct{ reportCount, batchSize int }{{3, 3}, {3, 1}, {2, 1}} {
			staging, err := pointintime.Replay(t.Context(), f.client, "base", client.Range{}, pointintime.ReplayTimes{Instant: lateTime}, func(yield func([]client.Change, error) bool) {
				slices.Chunk(reports[:testCase.reportCount], testCase.batchSize)(func(batch []client.Change) bool { return yield(batch, nil) })
			})
			require.NoError(t, err)
			require.Equal(t, []string{rows[0], rows[3]}, f.scanRows(staging.Name, client.Range{}), testCase)
			require.NoError(t, staging.Discard(t.Context()))
		}
	})
}

func TestRangeRestoreOfAFutureTimestampExpiresNoOtherRow(t *testing.T) {
	runCluster(t, time.Hour, func(t *testing.T, f *fixture) {
		require.NoError(t, f.table.Alter(t.Context(), client.TableChange{SetFamilies: []client.Family{{Name: family, TTL: 8 * time.Second}}}))
		expiryTime := time.Now().Add(8 * time.Second)
		f.putRow("row1", "outside the range")
		_, err := f.table.Mutate(t.Context(), client.NewMutation([]byte("row2")).SetAt(family, "q", expiryTime.Add(time.Second).UnixMicro(), nil))
		require.NoError(t, err)
		keys := client.Range{Start: []byte("row2")}
		staging, err := pointintime.Stage(t.Context(), f.client, tableName, keys, getInstant())
		require.NoError(t, err)
		_, err = staging.RestoreTable(t.Context(), f.table, client.RestoreOptions{Keys: &keys})
		require.NoError(t, err)
		isExpired := len(f.scanRows(tableName, client.Range{End: keys.Start})) == 0
		require.Equal(t, time.Now().After(expiryTime), isExpired)
		require.NoError(t, staging.Discard(t.Context()))
	})
}
