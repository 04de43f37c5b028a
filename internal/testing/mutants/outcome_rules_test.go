package mutants_test

func init() { mutants = append(mutants, outcomeMutants...) }

var outcomeMutants = []mutant{
	{
		"outcomes: a record is narrowed only after its caller has confirmed the message",
		"frontend/bigtable/pending/outcomes.go", "c.hasReadOutcomes = isConfirmed && !c.isAbandoned()", "c.hasReadOutcomes = isConfirmed || !c.isResolved",
		"frontend/bigtable", "NodeJob",
	},
	{
		"outcomes: the ping follows the whole message",
		"frontend/bigtable/pingconn/message_probe.go", "probe.remainingBytes == 0", "true",
		"frontend/bigtable", "NodeJob",
	},
	{
		"outcomes: the same request matches a narrowed record",
		"frontend/bigtable/pending/outcomes.go", "len(t.unconfirmed[write.ExactDigest]) > 0", "write == nil",
		"frontend/bigtable", "NodeJob",
	},
}
