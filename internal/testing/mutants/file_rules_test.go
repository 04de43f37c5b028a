package mutants_test

func init() { mutants = append(mutants, fileMutants...) }

var fileMutants = []mutant{
	{
		"a separator is below the first key of the next block",
		"storage/sstable/partition_writer.go", "length < min(len(previous.key), len(nextKey))", "length < len(previous.key)",
		"storage/sstable", "PartitionFindsTheBlockOfEveryKey",
	},
	{
		"the blocks of one get are decoded into distinct buffers",
		"storage/merge/source.go", "return r.buffers[r.lentCount-1]", "return r.buffers[0]",
		"storage/region", "RowsThatFitTheCacheOnlyAsStoredAreReadOnce",
	},
	{
		"a compaction reuses only its oldest block buffer",
		"storage/sstable/iterator.go", "return oldest", "return i.borrowed[bulkBufferCount-2]",
		"storage/sstable", "CompactionReusesItsInputBuffers",
	},
	{
		"a merge keeps no bytes of a block that a compaction reuses",
		"storage/merge/queue.go", "append(q.format.prefix[:0], sampleKey...)", "sampleKey",
		"storage/merge", "CompactionOrdersLongKeys",
	},
	{
		"a compaction copies no block that another input touches",
		"storage/merge/block_copy.go", "bytes.Compare(runnerUpKey, c.lastKey) <= 0", "bytes.Compare(runnerUpKey, c.lastKey) < 0",
		"storage/sstable", "CompactionCopiesNoBlockWhoseLastRowIsReplaced",
	},
	{
		"a compaction copies no block with an expired cell",
		"storage/merge/block_copy.go", "block.MinTimestamp", "block.MaxTimestamp",
		"storage/sstable", "CompactionCopiesOnlyTheBlocksThatItWouldNotChange",
	},
	{
		"the cells of a copied block count for the file's expiry",
		"storage/region/block_copy.go", "s.expiries != nil", "false",
		"storage/region", "CellsOfCopiedBlocksExpireFromTheDisk",
	},
	{
		"each family of a copied block counts for the file's expiry",
		"storage/region/block_copy.go", "block.Columns[index].Family", "block.Columns[0].Family",
		"storage/region", "EachFamilyOfACopiedBlock",
	},
	{
		"a cluster at version 3 writes files of version 3",
		"storage/region/row_sink.go", "sink.UseVersion3()", "",
		"storage/region", "FilesGetVersion4OnlyAtClusterVersion4",
	},
	{
		"the partitions of version 2 are converted",
		"storage/sstable/pin.go", "version <= 2", "version <= 1",
		"storage/sstable", "PartitionsOfVersion2AreRead",
	},
	{
		"an owner without a copy reaches a replica through relays",
		"network/overlay/search.go", "address string) (relays []string, isFound bool) {", "address string) (relays []string, isFound bool) { if true { return nil, false };",
		"server", "OwnerWithoutACopyReads",
	},
}
