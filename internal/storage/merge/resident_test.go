package merge_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
	"github.com/kobalt-grid/regiondb/internal/storage/sstable"
	"github.com/kobalt-grid/regiondb/internal/testing/sstabletest"
)

// residentFile has its bytes in pageCache, unless that is nil.
type residentFile struct {
	*sstabletest.File
	pageCache []byte
}

func (f *residentFile) ReadResident(buffer []byte, offset int64) bool {
	return f.pageCache != nil && copy(buffer, f.pageCache[offset:]) == len(buffer)
}

func TestNonBlockingReadUsesVerifiedPagesOfThePageCache(t *testing.T) {
	files := newBacklog(t)
	query := files.newQuery(nil)
	query.Sources = query.Sources[:1]
	var page row.PageBuilder
	for name, read := range map[string]func() error{
		"get": func() error { return files.reader.Get(query, []byte("0007#0031"), &page) },
		"short scan": func() error {
			_, _, err := files.reader.Scan(query, newRange("0007#", ""), false, merge.Limits{RowCount: 1}, &page)
			return err
		},
	} {
		file := &residentFile{File: files.files[len(files.files)-1]}
		stored := &pb.StoredFile{Number: uint64(len(name)), SizeBytes: uint64(file.Len())}
		source := sstable.Open(file, &pb.FileReference{File: stored}, files.cache)
		require.NoError(t, source.Warm(t.Context()))
		query.Sources[0], query.MayBlock, file.ReadCount = source, false, 0
		page.Reset(nil)

		require.ErrorIs(t, read(), merge.ErrWouldBlock, name)
		file.pageCache = bytes.Repeat([]byte{1}, file.Len())
		require.ErrorIs(t, read(), merge.ErrWouldBlock, name)
		file.pageCache = file.Bytes()
		require.NoError(t, read(), name)
		require.Equal(t, []string{"0007#0031 f:q@1=v"}, files.formatPage(&page), name)
		require.Zero(t, file.ReadCount, name)
	}
}
