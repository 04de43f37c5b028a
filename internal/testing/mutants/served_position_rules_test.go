package mutants_test

func init() {
	mutants = append(mutants, []mutant{
		{
			"served position: a coordinator joins no group that lacks it",
			"cluster/metastore/etcd/served_position.go", "request.ServedRevision == 0", "true",
			"cluster/metastore/etcd", "OneAtATimeKeepTheirWrites",
		},
		{
			"served position: a checkpoint goes to the directory of the start",
			"cluster/metastore/etcd/verification.go", "writeCheckpointInto(i.root, checkpoint)", "writeCheckpoint(i.directory, checkpoint)",
			"cluster/metastore/etcd", "NoCheckpointIntoAnotherDisk",
		},
	}...)
}
