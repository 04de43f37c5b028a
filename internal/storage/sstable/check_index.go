package sstable

import (
	"bytes"
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

// CheckIndex fails with ErrCorrupt unless the index, the filters and the bounds of keys and timestamps lead to
// every row of the partitions within the bounds. It is for a file that this cluster has not written, whose
// checksums show only that it is unchanged. It calls acquireBytes with the size of each block's rows.
//
// A call checks every shareCount-th partition, so the check needs one call for each shareIndex below shareCount.
// The order of the keys of two partitions follows from the search of the top index, which is monotonic.
func (r *Reader) CheckIndex(shareIndex, shareCount int, acquireBytes func(byteCount int) error) error {
	file, err := r.getMetadata(true)
	if err != nil {
		return err
	}
	c := indexChecker{reader: r, file: file, request: merge.Request{MayBlock: true, Access: merge.AccessScan}}
	var window []byte
	// The partition before the bounds has the last key that must be below them.
	for c.partitionPosition = max(file.topIndex.findLowerBound(r.bounds.Start)-1, 0) + shareIndex; c.partitionPosition < file.topIndex.count && r.bounds.EndsAfter(c.lastKey); c.partitionPosition += shareCount {
		if err := r.loadPartition(file, c.partitionPosition, merge.AccessBulk, true, &c.blocks); err != nil {
			return err
		}
		if c.runIndex = 0; c.blocks.hasRuns() {
			_ = c.runs.Reset(c.blocks.runs) // validateRuns has accepted them.
		}
		for position := 0; position < c.blocks.count; {
			locations := listAdjacentBlocks(c.blocks.getHandle, position, c.blocks.count)
			if window, err = r.readStoredBlocks(window, locations...); err != nil {
				return err
			}
			for _, location := range locations {
				if err := c.checkBlock(position, window[location.offset-locations[0].offset:][:location.length], acquireBytes); err != nil {
					return err
				}
				position++
			}
		}
	}
	return nil
}

type indexChecker struct {
	reader            *Reader
	file              *metadata
	request           merge.Request
	partitionPosition int
	blocks            partition
	// runs are those of blocks, in which the next row has runIndex.
	runs     columnar.Keys
	runIndex int
	view     dataBlock

	payload, key, lastKey, runKey []byte
}

// LendBuffer implements bufferLender.
func (c *indexChecker) LendBuffer() *[]byte { return &c.payload }

func (c *indexChecker) checkBlock(position int, stored []byte, acquireBytes func(int) error) error {
	location := c.blocks.getHandle(position)
	if err := c.reader.openStoredBlock(&c.view, stored, location, c); err != nil {
		return err
	}
	count, timestamps := c.view.getCount(), noTimestamps
	isValid := count > 0 && (c.view.isColumnar || !c.blocks.isColumnar()) && (!c.blocks.hasRuns() || c.blocks.getKeyEnd(position) == c.runIndex+count)
	for index := 0; index < count && isValid; index++ {
		c.loadKey(index, &timestamps)
		// A search is monotonic, so it finds the block for every key between two for which it does.
		isValid = c.isKeyListed(index) && (index > 0 && index < count-1 || c.isBlockFound(position))
		c.lastKey, c.key = c.key, c.lastKey
	}
	byteCount := len(c.payload)
	if c.view.isColumnar {
		byteCount = c.view.columns.DeltaBytes
		if _, hasCells := c.view.columns.CountTombstones(); hasCells {
			timestamps = timestampBounds{c.view.columns.MinTimestamp, c.view.columns.MaxTimestamp}
		}
	}
	if isValid && timestamps != noTimestamps {
		isValid = c.isTimestampListed(position, timestamps.lowest) && c.isTimestampListed(position, timestamps.highest)
	}
	if !isValid {
		return c.reader.wrapError(fmt.Errorf("the index disagrees with the block at offset %d, near row %.64q: %w", location.offset, c.lastKey, ErrCorrupt))
	}
	return acquireBytes(byteCount)
}

// loadKey sets c.key, and adds the timestamps of a row block's row to timestamps.
func (c *indexChecker) loadKey(index int, timestamps *timestampBounds) {
	if c.view.isColumnar {
		c.key = c.view.columns.AppendKey(c.key[:0], index)
		return
	}
	var delta row.Delta
	c.view.rows.DecodeDelta(index, &delta)
	c.key = append(c.key[:0], delta.Key...)
	if delta.Flags&row.Indirect != 0 {
		return
	}
	var cells row.CellReader
	for cells.Reset(&delta.Row); cells.Next(); {
		timestamps.includeBounds(timestampBounds{cells.Cell.Timestamp, cells.Cell.Timestamp})
	}
}

// isKeyListed reports whether c.key, which has index in its block, ascends and passes every filter.
func (c *indexChecker) isKeyListed(index int) bool {
	file, request := c.file, &c.request
	if bytes.Compare(c.key, c.lastKey) <= 0 || !file.suffixes.mayContainKey(c.key) || file.suffixRange.ExcludesKey(c.key, new(columnar.KeySuffix)) {
		return false
	}
	if c.blocks.hasRuns() {
		c.runKey = c.runs.AppendKey(c.runKey[:0], c.runIndex)
		if c.runIndex++; !bytes.Equal(c.runKey, c.key) {
			return false
		}
	}
	if c.view.isColumnar && file.filterBytes == 0 && len(c.blocks.filter) == 0 {
		return true
	}
	request.SetKey(c.key)
	mayContain := len(c.blocks.filter) == 0 || c.blocks.filter.mayContainHash(request.KeyHash)
	if file.filterBytes > 0 && c.reader.bounds.Contains(c.key) {
		mayContain, _ = c.reader.probeFilter(file, request, nil) // A filter that cannot be read lists no key.
	}
	return mayContain && (c.view.isColumnar || c.view.findKey(request) == index)
}

func (c *indexChecker) isBlockFound(position int) bool {
	if c.blocks.hasRuns() {
		if runPosition, _, _ := c.blocks.searchRuns(c.key, false); runPosition != position {
			return false
		}
	}
	return bytes.Compare(c.key, c.file.FirstKey) >= 0 && bytes.Compare(c.key, c.file.LastKey) <= 0 &&
		c.file.topIndex.findLowerBound(c.key) == c.partitionPosition && c.blocks.findBlock(c.key) == position
}

func (c *indexChecker) isTimestampListed(position int, timestamp int64) bool {
	return c.file.MinTimestamp <= timestamp && timestamp <= c.file.MaxTimestamp && c.blocks.mayHaveTimestamps(position, timestampBounds{timestamp, timestamp})
}
