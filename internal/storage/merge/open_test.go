package merge_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

const diskLatency = time.Millisecond

// uncachedSource needs a disk read for each seek, which fails if seekErr is set.
type uncachedSource struct {
	merge.Source
	seekErr error
}

type uncachedIterator struct {
	merge.Iterator
	request *merge.Request
	seekErr error
}

func (s uncachedSource) NewIterator(request *merge.Request) merge.Iterator {
	return uncachedIterator{s.Source.NewIterator(request), request, s.seekErr}
}

func (i uncachedIterator) Seek(key []byte) (*row.Delta, error) {
	if !i.request.MayBlock {
		return nil, merge.ErrWouldBlock
	}
	time.Sleep(diskLatency)
	if i.seekErr != nil {
		return nil, i.seekErr
	}
	return i.Iterator.Seek(key)
}

func TestLongScanOpensManySourcesConcurrently(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The sources have a bound after the first start key, and none after the second.
		for _, start := range []string{"0007#", "0007#status"} {
			files, keys := newBacklog(t), newRange(start, "")
			expectedRows := files.scanRows(keys, false, merge.Limits{RowCount: 1}, nil)
			for index, source := range files.sources {
				files.sources[index] = uncachedSource{Source: source}
			}
			startTime := time.Now()
			require.Equal(t, expectedRows, files.scanRows(keys, false, merge.Limits{}, nil))
			require.Less(t, time.Since(startTime), backlogFileCount/2*diskLatency)

			seekErr := errors.New("input/output error")
			files.sources[3] = uncachedSource{files.sources[3], seekErr}
			_, _, err := files.reader.Scan(files.newQuery(nil), keys, false, merge.Limits{}, &row.PageBuilder{})
			require.ErrorIs(t, err, seekErr)
		}
	})
}
