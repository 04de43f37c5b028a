package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// pebbleStore keeps a reading as one packed value without names or timestamps,
// which is Pebble's best case. A cell of putCell has a key of its own: row key,
// qualifier and inverted timestamp.
type pebbleStore struct {
	database *pebble.DB
	// reply has the length-prefixed key and values of each row of the last read.
	reply               []byte
	seekKey, upperBound []byte
}

type silentLogger struct{ pebble.Logger }

func (silentLogger) Infof(string, ...any) {}

func newPebbleStore() store {
	settings := &pebble.Options{
		FS: vfs.NewMem(), CacheSize: cacheBytes, MemTableSize: 256 << 20, DisableWAL: true,
		DisableAutomaticCompactions: true, L0StopWritesThreshold: math.MaxInt32, FlushSplitBytes: 1 << 40,
		FormatMajorVersion: pebble.FormatNewest, Logger: silentLogger{pebble.DefaultLogger},
	}
	settings.TargetFileSizes[0] = 1 << 30
	// The filters are as strong as a region's.
	settings.Levels[0].FilterPolicy = bloom.FilterPolicy(16)
	database, err := pebble.Open("", settings)
	checkError(err)
	return &pebbleStore{database: database}
}

func (s *pebbleStore) putRow(key, values []byte, firstColumn, columnCount int) {
	if columnCount < readingColumns {
		s.getRow(key, readingColumns)
		merged := s.reply[len(s.reply)-len(values):]
		copy(merged[firstColumn*valueBytes:], values[firstColumn*valueBytes:][:columnCount*valueBytes])
		values = merged
	}
	checkError(s.database.Set(key, values, pebble.NoSync))
}

func (s *pebbleStore) putCell(key, qualifier []byte, timestamp int64, value []byte) {
	checkError(s.database.Set(binary.BigEndian.AppendUint64(slices.Concat(key, qualifier), ^uint64(timestamp)), value, pebble.NoSync))
}

func (s *pebbleStore) deleteRow(key []byte) { checkError(s.database.Delete(key, pebble.NoSync)) }

func (s *pebbleStore) flushMemtable() { checkError(s.database.Flush()) }

func (s *pebbleStore) appendRow(key, values []byte, columnCount int) {
	s.reply = row.AppendBytes(row.AppendBytes(s.reply, key), values[:columnCount*valueBytes])
}

func (s *pebbleStore) getRow(key []byte, columnCount int) int {
	s.reply = s.reply[:0]
	values, closer, err := s.database.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return 0
	}
	checkError(err)
	s.appendRow(key, values, columnCount)
	checkError(closer.Close())
	return 1
}

func (s *pebbleStore) scanRows(start, end []byte, reverse bool, rowCount, columnCount int) int {
	s.reply = s.reply[:0]
	iterator, err := s.database.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	checkError(err)
	position, advance := iterator.First, iterator.Next
	if reverse {
		position, advance = iterator.Last, iterator.Prev
	}
	count := 0
	for isValid := position(); isValid; isValid = advance() {
		s.appendRow(iterator.Key(), iterator.Value(), columnCount)
		count++
		if count == rowCount {
			break
		}
	}
	checkError(iterator.Close())
	return count
}

// getCells steps to the next column, and seeks if it meets an older version.
func (s *pebbleStore) getCells(key, start, end []byte) int {
	s.seekKey, s.upperBound = append(append(s.seekKey[:0], key...), start...), append(append(s.upperBound[:0], key...), end...)
	iterator, err := s.database.NewIter(&pebble.IterOptions{UpperBound: s.upperBound})
	checkError(err)
	var values []byte
	for isValid := iterator.SeekGE(s.seekKey); isValid; {
		values = append(values, iterator.Value()...)
		s.seekKey = append(s.seekKey[:0], iterator.Key()[:len(key)+len(start)]...)
		isValid = iterator.Next()
		if isValid && bytes.HasPrefix(iterator.Key(), s.seekKey) {
			s.seekKey[len(s.seekKey)-1]++
			isValid = iterator.SeekGE(s.seekKey)
		}
	}
	checkError(iterator.Close())
	s.reply = s.reply[:0]
	s.appendRow(key, values, len(values)/valueBytes)
	return min(len(values), 1)
}

func (s *pebbleStore) listValues() (rows []string) {
	for reply := row.NewDecoder(s.reply); !reply.IsEmpty(); {
		rows = append(rows, string(reply.ReadBytes())+string(reply.ReadBytes()))
	}
	return rows
}

func (s *pebbleStore) getStoredBytes() int64 { return s.database.Metrics().Total().TablesSize }

func (s *pebbleStore) close() { checkError(s.database.Close()) }
