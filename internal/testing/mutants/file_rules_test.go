package mutants_test

func init() { mutants = append(mutants, fileMutants...) }

var fileMutants = []mutant{
	{
		"a separator is below the first key of the next block",
		"storage/sstable/partition_writer.go", "length < min(len(previous.key), len(nextKey))", "length < len(previous.key)",
		"storage/sstable", "PartitionFindsTheBlockOfEveryKey",
	},
	{
		"the partitions of version 2 are converted",
		"storage/sstable/pin.go", "version <= 2", "version <= 1",
		"storage/sstable", "PartitionsOfVersion2AreRead",
	},
}
