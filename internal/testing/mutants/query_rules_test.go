package mutants_test

func init() { mutants = append(mutants, queryMutants...) }

var queryMutants = []mutant{
	{
		"aggregate: partitions are disjoint",
		"../client/aggregate_fetch.go", "keys: partition}", "keys: Range{Start: partition.Start, End: keys.End}}",
		"server", "AggregateReadsTheMergedRows",
	},
	{
		"select: a range needs a key part that sorts in its type's order",
		"protocol/aggregate/plan.go", "!part.IsOrdered || isText", "!isText && part.Width == 0 || isText",
		"server", "SelectEqualsModel",
	},
	{
		"select: the sums of a load curve stay within 64 bits",
		"protocol/aggregate/window_sums.go", "max(^lowest, highest) > maxWindowAddend", "lowest > highest",
		"protocol/aggregate", "LoadCurve",
	},
	{
		"select: the sums of a load curve belong to one value of the other keys",
		"protocol/aggregate/window_sums.go", " || w.generation != r.generation", "",
		"protocol/aggregate", "LoadCurve",
	},
	{
		"select: a formula's numbers stay within 64 bits",
		"protocol/aggregate/formula.go", "return scale, minScale, f.bitCount <= maxFormulaBitCount &&", "return scale, minScale,",
		"server", "SelectEqualsModel",
	},
	{
		"select: a product has the fraction digits of its factors",
		"protocol/aggregate/accumulator.go", "a.cell.formula != nil && a.cell.hasVaryingScale()", "false",
		"server", "SelectEqualsModel",
	},
	{
		"select: a row that ties with the cutoff's first sort key is compared",
		"protocol/aggregate/ranking.go", "len(r.SortKeys) > 1", "false",
		"server", "SelectEqualsModel",
	},
	{
		"select: a limit for each prefix holds across pages",
		"../client/query.go", "prefixRowCount > plan.PrefixLimit", "prefixRowCount < 0",
		"server", "SelectEqualsModel",
	},
	{
		"select: a key that a file's range can leave out is no error",
		"protocol/aggregate/key_filter.go", "!suffixes.ContainsSuffix(key)", "false",
		"server", "OtherKeys",
	},
	{
		"select: a skip scan passes no key that is an error",
		"protocol/aggregate/key_filter.go", " && f.plan.Schema.Definition.SkipsOtherKeys", "",
		"server", "OtherKeys",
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
