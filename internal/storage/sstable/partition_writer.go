package sstable

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/base/invariants"
	"github.com/kobalt-grid/regiondb/internal/protocol/columnar"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/merge"
)

// A file of up to maxBloomKeyCount keys has one Bloom filter, which a get probes without
// a search. Small files are most of a region's files, but hold few of its rows.
var maxBloomKeyCount = uint64(invariants.DrawThreshold("Ribbon filters", 128<<10, 1))

// A partition stores key runs if they have minKeysPerRun keys on average.
var minKeysPerRun = invariants.DrawThreshold("short key runs", 6, 0)

const (
	// filterCostBytes is the size of a row that takes as long to write as one key to add to a filter.
	filterCostBytes = 32
	// A file whose series have minLongSeriesLength keys on average has no Bloom filter: few other
	// files have rows of the same series and time.
	minLongSeriesLength = 512
	// A partition of runs ends at one of these. Another block's keys keep its count within 16 bits.
	maxPartitionRunCount, maxRunPartitionKeyCount = 256, 60 << 10
)

// partitionWriter accumulates the index and the filters of a file. They are written
// together after the data blocks, so that few reads load them.
type partitionWriter struct {
	// entries describe the blocks of the unfinished partition. Its keys are in runs while
	// hasRuns is set, and else in hashes.
	entries     []indexEntry
	runs        columnar.KeyWriter
	hashes      []uint64
	hasRuns     bool
	hasRowBlock bool
	finished    []finishedPartition
	// seriesCount counts the series of finished, and each key outside runs as one.
	seriesCount uint64
	// filteredCount is the number of finished partitions that need no further filter.
	filteredCount int
	// memoryBytes is the size of finished.
	memoryBytes int
	ribbon      ribbonBuilder
}

// finishedPartition has hashes if it has neither runs nor a filter. One of runs and row blocks has
// separators, which it stores if a Bloom filter leaves a get no use for the runs.
type finishedPartition struct {
	lastKey, payload, separators []byte
	hashes                       []uint64
}

func (p *finishedPartition) getMemoryBytes() int {
	return cap(p.lastKey) + cap(p.payload) + cap(p.separators) + 8*cap(p.hashes)
}

func (p *partitionWriter) addKey(key []byte, hash uint64) {
	if p.hasRuns {
		p.runs.Add(key)
	} else {
		p.hashes = append(p.hashes, hash)
	}
}

func (p *partitionWriter) addRuns(keys *columnar.Keys) {
	if p.hasRuns {
		p.runs.AddRuns(keys)
	} else {
		p.hashes = appendHashes(p.hashes, keys)
	}
}

func appendHashes(hashes []uint64, keys *columnar.Keys) []uint64 {
	var key []byte
	for index := range keys.GetCount() {
		key = keys.AppendKey(key[:0], index)
		hashes = append(hashes, merge.HashKey(key))
	}
	return hashes
}

// shortenSeparator replaces the last key of the previous block by a prefix of nextKey, the
// first key of the next block, if one lies between them.
func (p *partitionWriter) shortenSeparator(nextKey []byte) {
	if len(p.entries) == 0 {
		return
	}
	previous := &p.entries[len(p.entries)-1]
	if length := row.GetCommonPrefixLength(previous.key, nextKey) + 1; length < min(len(previous.key), len(nextKey)) {
		previous.key = append(previous.key[:0], nextKey[:length]...)
	}
}

// GetIndexMemoryBytes returns the memory that the index and the filters take until Finish.
func (w *Writer) GetIndexMemoryBytes() int64 {
	return int64(w.index.memoryBytes + 8*(cap(w.index.hashes)+cap(w.index.ribbon.equations)))
}

// indexDataBlock adds the block that ends with the file's last key.
func (w *Writer) indexDataBlock(location handle, isColumnar bool) {
	p := &w.index
	if invariants.Enabled && len(p.entries) > 0 {
		invariants.Assert(bytes.Compare(p.entries[len(p.entries)-1].key, w.metadata.LastKey) < 0, "index has key %q after %q", w.metadata.LastKey, p.entries[len(p.entries)-1].key)
	}
	p.entries = append(p.entries, indexEntry{key: bytes.Clone(w.metadata.LastKey), block: location, keyEnd: p.runs.GetCount(), timestamps: w.blockTimestamps})
	w.fileTimestamps.includeBounds(w.blockTimestamps)
	p.hasRowBlock, w.blockTimestamps = p.hasRowBlock || !isColumnar, noTimestamps
	if p.hasRuns && minKeysPerRun*(p.runs.GetRunCount()-1) > p.runs.GetCount() {
		w.replaceRuns(p.runs.Finish(nil))
	}
	hasFullRuns := p.runs.GetRunCount() >= min(maxPartitionRunCount, maxPartitionKeyCount) || p.runs.GetCount() >= maxRunPartitionKeyCount
	if len(p.entries) == maxPartitionBlockCount || len(p.hashes) >= maxPartitionKeyCount || hasFullRuns {
		w.finishPartition()
	}
}

// appendRunHashes appends the hashes of the keys in the result of columnar.KeyWriter.Finish.
func (w *Writer) appendRunHashes(hashes []uint64, runs []byte) []uint64 {
	var keys columnar.Keys
	w.err = cmp.Or(w.err, keys.Reset(runs))
	return appendHashes(hashes, &keys)
}

// replaceRuns continues the partition with hashes.
func (w *Writer) replaceRuns(runs []byte) {
	w.index.hashes, w.index.hasRuns = w.appendRunHashes(w.index.hashes, runs), false
}

func (w *Writer) finishPartition() {
	p := &w.index
	var runs []byte
	keyCount, seriesCount := p.runs.GetCount(), p.runs.GetSeriesCount()
	if p.hasRuns {
		// Long prefixes can make runs larger than the smallest filter.
		if runs = p.runs.Finish(nil); len(runs) > keyCount+2*ribbonLineBytes {
			w.replaceRuns(runs)
			runs, seriesCount = nil, 0
		}
	}
	var flags byte
	if !w.isVersion3 {
		flags |= partitionHasTimestamps
	}
	if !p.hasRowBlock {
		flags |= partitionIsColumnar
	}
	added := finishedPartition{lastKey: p.entries[len(p.entries)-1].key, payload: appendPartition(nil, p.entries, flags, runs)}
	if !p.hasRuns {
		added.hashes, p.hashes = p.hashes, nil
	} else if p.hasRowBlock && w.metadata.RowCount <= maxBloomKeyCount {
		added.separators = appendSeparators(nil, p.entries[:len(p.entries)-1])
	}
	p.finished, p.entries, p.hasRuns, p.hasRowBlock = append(p.finished, added), p.entries[:0], !w.isVersion3, false
	p.memoryBytes += added.getMemoryBytes()
	p.seriesCount += uint64(seriesCount + len(added.hashes))
	if w.metadata.RowCount > maxBloomKeyCount {
		w.addRibbonFilters()
	}
}

func (w *Writer) addRibbonFilters() {
	for p := &w.index; p.filteredCount < len(p.finished); p.filteredCount++ {
		next := &p.finished[p.filteredCount]
		hashes, previousBytes, filterOffset := next.hashes, next.getMemoryBytes(), len(next.payload)
		if len(hashes) == 0 {
			continue
		}
		next.payload, next.hashes, p.hashes = p.ribbon.appendFilter(next.payload, hashes), nil, hashes[:0]
		if invariants.Enabled {
			invariants.Assert(!slices.ContainsFunc(hashes, func(hash uint64) bool { return !ribbonFilter(next.payload[filterOffset:]).mayContainHash(hash) }),
				"the filter of the partition that ends at key %q excludes one of its keys", next.lastKey)
		}
		p.memoryBytes += next.getMemoryBytes() - previousBytes
		w.reportFilterProgress(len(hashes))
	}
}

func (w *Writer) reportFilterProgress(keyCount int) {
	if w.OnFilterProgress != nil {
		w.OnFilterProgress(filterCostBytes * keyCount)
	}
}

func (w *Writer) addBloomFilter() {
	filter := make(merge.Filter, merge.GetFilterBytes(int(w.metadata.RowCount)))
	for position, finished := range w.index.finished {
		w.index.finished[position].payload = append(finished.payload, finished.separators...)
		var blocks partition
		if blocks.resetPayload(finished.payload); blocks.hasRuns() {
			finished.hashes = w.appendRunHashes(nil, blocks.runs)
		}
		filter.AddHashes(finished.hashes)
		w.reportFilterProgress(len(finished.hashes))
	}
	w.metadata.filter, w.metadata.filterBytes = filter, uint64(len(filter))
}

// writePartitions returns the top index, and sets the Bloom filter of a small file.
func (w *Writer) writePartitions() []byte {
	if len(w.index.entries) > 0 {
		w.finishPartition()
	}
	if keyCount := w.metadata.RowCount; keyCount > maxBloomKeyCount || keyCount > minLongSeriesLength*w.index.seriesCount {
		w.addRibbonFilters()
	} else {
		w.addBloomFilter()
	}
	entries := make([]indexEntry, len(w.index.finished))
	for position, finished := range w.index.finished {
		entries[position] = indexEntry{key: finished.lastKey, block: w.writeEncodedBlock(finished.payload, nil)}
	}
	w.index = partitionWriter{}
	return appendIndex(nil, entries)
}
