# Replicating and collecting files

**Decision.** A writer streams a file to its three replicas at once, and substitutes one that fails. A copy is deleted only when no manifest lists it and no incarnation can still commit it. A region's owner [repairs](repair-rate.md) its files.

## Writing

A flush must finish when any one replica fails, the local disk included, because a server with a full disk has to flush before it can hand its regions on.

- **Write locally, then let peers pull.** Simple, but it depends on the local disk and writes serially. Rejected without a run.
- **Stream to all three (chosen).** Chunks of 1 MiB go to the replicas in parallel while the caller fills the next, and each is synced. A file under 1 MiB is one call per replica. A failed replica is dropped, and at the end a survivor's copy goes to a substitute. Substitution, repair and relocation all use that one copy routine.

A fixed timeout would drop every replica when all disks are slow, and the flush would never end. So the timeout starts at the first reply, lasts 1 s plus four times the latency of that reply, and applies only if a substitute exists. A writer now also waits [for as long as it has made progress](four-terabytes.md#two-faults-that-the-rehearsal-found).

With three stores on one shared disk (one run, busy machine), a 32 KiB file took 1.7 ms and a 256 MiB file ran at 203 MiB/s.

## Garbage collection

A copy that no manifest lists may be about to be listed: by its writer, or by a later owner that repairs or moves the region. Split children share files and have different owners.

- **Delete after a delay.** A paused owner can commit after any delay. Rejected.
- **Record pending copies in etcd.** It doubles the writes to the first bottleneck of a large cluster. Rejected.
- **Holds (chosen).** The server with the copy records who may commit it, asks those incarnations, and only then lists the manifests. The writer is in the file's name. Another holder gets a marker file, since a restart would otherwise forget it. A holder that is missing from the membership is looked up in the metastore: it may be too new, not dead.

Removing in turn the generation check, the held check, the wait for an unreachable holder, the fence check, the pin, the marker, either sync or the checksum fails a test. At first three of those removals passed: the tests looked for the copy after a simulated power loss, which undid the unsynced deletion.

## Repair

The owner is the only writer of its manifest, so it repairs. It keeps no state but its last audit. A copy counts only if the process that answered that audit still runs, so a wiped or old disk shows as under-replication from the moment it registers. [Its rate](repair-rate.md) is limited at the receiver too, because about 12 owners refill one wiped server at once.

## Page cache

`BypassPageCache` first evicted the surrounding 2 to 4 MiB after each read and write, which the table measures. It now reads with direct I/O; see [larger-than-memory.md](larger-than-memory.md).

| 256 MiB file, one run, busy machine | default | bypass |
| --- | --- | --- |
| resident after writing and reading | 256 MiB | 0 |
| random 3 kB read | 1.7 µs | 87 µs |
| sequential 32 KiB read | 2.7 µs | 165 µs |

It is off by default because idle memory makes reads 50 times cheaper. Turn it on when the memory budget must include the page cache.
