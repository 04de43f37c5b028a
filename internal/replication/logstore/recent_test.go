package logstore

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/base/vfs"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
)

func TestRecentBytesEqualTheEndOfTheFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var recent recentBytes
		var contents, buffer []byte
		file, source := &journalFile{}, rand.NewChaCha8([32]byte{})
		for _, groupBytes := range []int{100, 3 << 20, 2 << 20, 1, maxRecentBytes + 5, 1 << 20} {
			group := make([]byte, groupBytes)
			_, _ = source.Read(group)
			recent.addGroup(file, int64(len(contents)), group)
			contents = append(contents, group...)
			endOffset := int64(len(contents))
			for _, sizeBytes := range []int64{1, 100, 1 << 20, maxRecentBytes, maxRecentBytes + 1} {
				offset := max(endOffset-sizeBytes, 0)
				isCopied := recent.copyRange(&buffer, extent{file: file, offset: offset, endOffset: endOffset})
				require.Equal(t, endOffset-offset <= maxRecentBytes, isCopied)
				require.True(t, !isCopied || string(buffer) == string(contents[offset:]), "offset=%d, endOffset=%d", offset, endOffset)
			}
		}
		require.False(t, recent.copyRange(&buffer, extent{file: &journalFile{}, offset: recent.endOffset - 1, endOffset: recent.endOffset}))
	})
}

func TestRecentBytesExpireWithAndWithoutLaterGroups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var recent recentBytes
		var buffer []byte
		const groupsPerLifetime = 10
		file := &journalFile{}
		hasByte := func(offset int64) bool {
			return recent.copyRange(&buffer, extent{file: file, offset: offset, endOffset: offset + 1})
		}
		for offset := range int64(4 * groupsPerLifetime) {
			recent.addGroup(file, offset, []byte{1})
			require.True(t, hasByte(max(offset-groupsPerLifetime/2, 0)), "offset=%d", offset)
			require.False(t, hasByte(offset-groupsPerLifetime), "offset=%d", offset)
			time.Sleep(recentLifetime / groupsPerLifetime)
		}
		time.Sleep(recentLifetime)
		require.False(t, hasByte(recent.endOffset-1))
	})
}

func TestOnlyASealedLogIsReadFromRecentBytes(t *testing.T) {
	config := newTestConfig(vfs.OS{})
	config.Directory = t.TempDir()
	store, err := Open(config)
	require.NoError(t, err)
	defer store.Close()
	s := &testStore{Store: store, t: t, logs: map[uint64][]byte{}}
	for range 5 {
		s.appendRecords(1, 1, 1000)
		s.appendRecords(2, 1, 1000)
	}
	if s.recent.file == nil {
		t.Skip("the file system has no durable direct writes")
	}
	s.mutex.Lock()
	s.recent.startOffset, s.recent.intervalStart = 0, time.Now().Add(time.Hour) // The machine's speed must not matter.
	s.mutex.Unlock()
	handle, err := config.FS.OpenFile(s.getPath(s.activeFile))
	require.NoError(t, err)
	_, err = handle.WriteAt(make([]byte, s.recent.endOffset), 0)
	require.NoError(t, err)
	require.NoError(t, handle.Close())

	s.inspectLog(1, true)
	s.requireReadable(1, Range{0, s.getEnd(1)})
	_, err = s.readChunk(2, Range{0, s.getEnd(2)})
	require.Equal(t, rpc.CodeCorrupt, rpc.GetCode(err))
}
