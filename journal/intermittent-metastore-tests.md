# Intermittent failures of the metastore's tests

Three tests of `internal/cluster/metastore/etcd` failed only under load. Each cause is removed.

- **`TestOldDiskLosesWritesWithoutTheGate`**, in 7 of about 250 runs. It started an instance on a used directory, which the product never does, and `applyVerifier` took etcd's skipped replay for damage. It now runs plain etcd on the same disks, and passed 360 of 360 runs.
- **`TestCheckpointBeforeALocalSnapshotStaysValid`**, once. One of its 10,000 filler transactions exceeded the call timeout. It now writes until the index has passed the snapshot count, with the same assertions about the snapshot and the value.
- **The whole test binary**, once in about 1,500 tests, with "file already locked". A child process of a parallel test shared a new Raft log's lock between its fork and its exec. `writeLog` now holds `syscall.ForkLock`. A stress test failed at once without that, and passed 8 of 8 runs with it; it is not part of the project.
