package server_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/memfs"
)

// recoverWithoutFirstServer kills all servers, restarts all but the first on replacementDisks or
// their own, and declares the first gone. It returns a time between the last record and the crash.
func (f *fixture) recoverWithoutFirstServer(replacementDisks map[string]*memfs.FS) (instant int64) {
	time.Sleep(time.Second)
	instant = time.Now().UnixMicro()
	time.Sleep(time.Second)
	names := slices.Sorted(maps.Keys(f.Servers))
	for _, name := range names {
		f.KillServer(name)
	}
	maps.Copy(f.Disks, replacementDisks)
	for _, name := range append(names[1:], "added") {
		f.StartServer(name)
	}
	time.Sleep(failoverTimeout)
	_, err := f.client.DeclareGone(f.t.Context(), client.Declaration{Names: names[:1]})
	require.NoError(f.t, err)
	return instant
}

func TestPlainDeclarationEndsOnlyCursorsBeyondTheRecoveredLog(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, func(t *testing.T, f *fixture) {
		reader, oldDisks := f.startConsumer(), map[string]*memfs.FS{}
		require.Equal(t, f.putRows(2, "kept"), reader.listChanges())
		intactCursor := reader.getCursor()
		for name, disk := range f.Disks {
			oldDisks[name] = disk.Clone()
		}
		require.Equal(t, f.putRows(5, "lost"), reader.listChanges())
		instant := f.recoverWithoutFirstServer(oldDisks)
		reader.requireError(client.ErrDiscontinuity)
		expected := f.putRows(2, "later")
		checkCursors := func() {
			t.Helper()
			reader.requireError(client.ErrDiscontinuity)
			_, err := f.newConsumer(intactCursor).readChanges(t.Context(), client.ChangeOptions{Until: instant}, nil)
			require.ErrorIs(t, err, client.ErrDiscontinuity)
			require.ElementsMatch(t, expected, f.newConsumer(intactCursor).listChanges())
		}
		checkCursors()

		follower, owner := f.newConsumer(intactCursor), f.findOwner("row000")
		require.Equal(t, expected, follower.listChanges())
		f.KillServer(owner)
		f.StartServer(owner)
		require.Empty(t, follower.listChanges())
		checkCursors()
		require.NoError(t, f.table.SplitRegion(t.Context(), []byte("row001")))
		checkCursors()
		require.NoError(t, f.table.MergeRegion(t.Context(), []byte("row000")))
		checkCursors()
	})
}

func TestRaisedUntilPassesUnconfirmedTimesButNoCursorInThem(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, func(t *testing.T, f *fixture) {
		reader := f.startConsumer()
		expected := f.putRows(2, "kept")
		instant := f.recoverWithoutFirstServer(nil)
		later := f.putRows(2, "later")
		f.table = extension.WithRaisedUntil(f.table)
		changes, err := reader.readChanges(t.Context(), client.ChangeOptions{Until: instant}, nil)
		require.NoError(t, err)
		require.Equal(t, expected, formatChanges(changes))
		require.Equal(t, later, reader.listChanges())
		for _, until := range []int64{instant + 1, time.Now().UnixMicro()} {
			_, err = f.newConsumer(client.NewChangeCursor(client.Range{}, instant)).readChanges(t.Context(), client.ChangeOptions{Until: until}, nil)
			require.ErrorIs(t, err, client.ErrDiscontinuity)
		}
	})
}

func TestPlainDeclarationRefusesOnlyTheInstantsBeforeTheRecovery(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, func(t *testing.T, f *fixture) {
		start := f.startConsumer().getCursor()
		expected := f.putRows(2, "kept")
		_, err := f.newConsumer(start).readChanges(t.Context(), client.ChangeOptions{Until: f.recoverWithoutFirstServer(nil)}, nil)
		require.ErrorIs(t, err, client.ErrDiscontinuity)

		expected = append(expected, f.putRows(2, "later")...)
		time.Sleep(time.Second)
		changes, err := f.newConsumer(start).readChanges(t.Context(), client.ChangeOptions{Until: time.Now().UnixMicro()}, nil)
		require.NoError(t, err)
		require.ElementsMatch(t, expected, formatChanges(changes))
	})
}

func TestFeedFromTimeZeroSkipsNoChangeAfterAnAttemptedMerge(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, func(t *testing.T, f *fixture) {
		const retention = 2 * time.Minute
		f.setChangeRetention(retention)
		require.NoError(t, f.table.SplitRegion(t.Context(), []byte("row001")))
		time.Sleep(5 * time.Second)
		writeTime := time.Now()
		expected := f.putRows(1, "kept")
		f.recoverWithoutFirstServer(nil)
		time.Sleep(time.Until(writeTime.Add(retention - 2*time.Second)))
		start := client.NewChangeCursor(client.Range{}, 0)
		require.Equal(t, expected, f.newConsumer(start).listChanges())
		require.ErrorIs(t, f.table.MergeRegion(t.Context(), []byte("row000")), client.ErrInvalid)
		require.Equal(t, expected, f.newConsumer(start).listChanges())
		time.Sleep(3 * time.Second)
		require.Empty(t, f.newConsumer(start).listChanges())
	})
}

func TestMergeEndsNoCursorInTheUnconfirmedTimesOfTheOtherRegion(t *testing.T) {
	runCluster(t, memcluster.Options{ServerCount: 3}, func(t *testing.T, f *fixture) {
		const retention = 2 * time.Minute
		require.NoError(t, f.table.SplitRegion(t.Context(), []byte("row001")))
		f.setChangeRetention(retention)
		writtenKeys := client.Range{End: []byte("row001")}
		time.Sleep(5 * time.Second)
		reader := f.newConsumer(client.NewChangeCursor(writtenKeys, 0))
		require.Equal(t, f.putRows(1, "read"), reader.listChanges())
		expected := f.putRows(1, "unread")
		f.recoverWithoutFirstServer(nil)
		mergeErr := f.table.MergeRegion(t.Context(), []byte("row000"))
		require.Equal(t, expected, reader.listChanges())
		require.ErrorIs(t, mergeErr, client.ErrInvalid)
		require.ErrorContains(t, mergeErr, "declare-gone")
		time.Sleep(2 * retention)
		require.NoError(t, f.table.MergeRegion(t.Context(), []byte("row000")))
	})
}
