package mutants_test

func init() { mutants = append(mutants, queryMutants...) }

var queryMutants = []mutant{
	{
		"aggregate: partitions are disjoint",
		"../client/aggregate_fetch.go", "cursor.keys.End = keys.Start", "cursor.keys.End = keys.End",
		"server", "AggregateReadsTheMergedRows",
	},
	{
		"aggregate: a page is merged once",
		"storage/merge/scan.go", " || page.HasReducer() {", " {",
		"storage/merge", "MergeMatchesModel",
	},
	{
		"bigtable: a paused read of many ranges repeats no row",
		"frontend/bigtable/read_ranges.go", "ranges[index] = r.removeReadKeys(ranges[index])", "",
		"frontend/bigtable", "PausedReadOfManyRanges",
	},
}
