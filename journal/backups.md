# A backup exports a snapshot, and a restore imports one

**Decision.** `backup` copies the missing files of a temporary snapshot. `restore` has the servers write and validate them as the parts of another temporary snapshot, and then restores that like any other. The command drives both, one step of 224 KiB at a time. 8be572f replaced the row-based backup. The rejected designs were not built.

## Problem

A backup was a full scan through one client, and no point in time. A restore wrote rows through the log: 0.32 million a second in 0.2.0, or 35 hours for 40 billion.

## Choices

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where restored files wait | In a snapshot. Collection, repair, range restores and their retries exist already, and one pass verifies everything before a table changes. | Ingesting into the table needs a separate pass to verify, and shows a partial table. |
| Who drives | The command. Its steps give a rate limit and progress, and its connection bounds the transfer. | A job in the metastore would have to store the credentials. |
| A directory | Its objects pass through the command. | A path on the servers needs a shared file system, and lets a client name any path. |
| Resuming | A new snapshot, and a listing of the location. The old snapshot expires a minute after its last renewal. | Keeping it pins terabytes for a command that may never return. A restore therefore starts over. |
| The checksum | A SHA-256 of name and content at each object's end, so one pass writes it and a listing suffices to resume. | The file's CRC-32C finds damage, but not a swapped file: each block ends with its own CRC-32C, so the whole depends only on the blocks' lengths. Naming files by content would read all 4 TB for each backup. |
| Prune beside a backup | Claims and markers that expire by the storage's clock. A backup completes only with a fresh claim that finds every file. | An exclusive lock starves the prune. A prune that is paused for over 150 s between its check and a deletion can still delete a reused file; the next restore or prune reports that. |
| A split parent's file | Adjacent parts that share files are one transfer. | A transfer per part copies it once per child. |
| `--no-ttl` | The files are rewritten at the backup's TTL clock. | Changing only the schema shows cells that had expired before the backup. |
| S3 library | The AWS SDK | minio-go, until [B220](bug-B220-s3-endpoint-and-profile.md) |

A restore decodes every row, although the digest shows that the bytes are intact. That is 58% of its CPU time (390 ns a row on a busy machine). It stays, because whoever can write to the location can also write a digest, and it counts the expired cells.

## Backups that were listed as complete and could not be restored

An independent test of 0.3.0 found three: a bit that flipped in an upload was stored and then shared; an object that a lifecycle rule had archived was shared; and a prune's late DELETE removed a file that a new backup had reused. The marker above rested on a timeout, and the storage has no fencing.

| Question | Chosen | Rejected |
| --- | --- | --- |
| A late deletion | A prune lists the names that it may delete, and each upload has a new random name. Manifest and list are each written before the other is read, so no timeout takes part. This removed the marker, its renewal eight times a second, the step timeout and the backup's wait of 5 minutes. | A list without new names: a live file whose only name is condemned can never be backed up again. Names in the manifest: a later copy would not repair an earlier backup. |
| The upload's checksum | `Content-MD5`, for which a server reads the file twice. | A CRC-32C trailer was built first, with a read-back where the reply did not confirm it. rclone 1.73 stored other bytes than were sent and reported success, so all 20 attempts failed where 0.3.0 works. Multipart uploads need one pass, but 5 MiB a transfer, and leave parts behind after a crash. |
| Damage at rest | A prune reads the files that are new in the oldest kept backup before it deletes an older one. | Reading all kept files costs the table's size at every prune. |
| The age of a claim | The command's clock. A wrong one now costs a second upload or a failed command, never a wrong result. | The storage's clock needs a write before the first listing. |

## Rates

`BenchmarkBackup`: 20 million rows, 376 MiB in 16 files, a directory, one idle machine with 32 AMD EPYC vCPUs. Three alternating runs of 846571d and c7169ca, in millions of rows a second:

| | Backup | Restore | Restore beside gets |
| --- | --- | --- | --- |
| Rows, 6 servers | 8.0, 8.3, 8.5 | 0.91, 0.99, 0.96 | |
| Files, 3 servers | 47, 48, 40 | 14.3, 16.6, 13.8 | 5.3, 5.5, 5.2 |
| Files, 6 servers | 49, 48, 47 | 16.9, 15.4, 16.3 | 8.4, 8.1, 8.3 |
| Files, 12 servers | 45, 44, 40 | 15.7, 15.5, 14.7 | 13.2, 13.0, 12.1 |
| Files, 6 servers, in later runs of 140dae7 | 48, 42, 43 | 17.6, 14.8, 14.5 | 6.4, 6.1, 5.6 |

An unpaced restore does not grow with the servers there. They write 900 MB/s to one disk, which is presumably the limit. Separate machines were not measured.

On a busy shared machine, 3 million rows in two regions restored at 1.8, 3.3 and 4.3 million a second with one goroutine per check, and at 5.7, 5.6 and 4.7 with up to eight. Dividing the check gained nothing until a transfer also raised the server's processor count. The same rows in 8,001 regions took 4.6 s. From a backup of 0.2.0, which is now ingested, they took 1.2 s.

## Gets beside a restore

In c7169ca's runs above, the calm p99 was 0.42 to 0.64 ms. It was 0.80 to 1.25 ms during a backup. During a restore it was 1.8 to 2.2 ms with 3 servers, 3.2 to 4.2 with 6, and 4.1 to 4.7 with 12. The following runs have 6 servers on 11 cores of a shared machine, with a calm p99 of 0.5 to 1.4 ms:

| Variant | p99 in ms | Million rows a second |
| --- | --- | --- |
| c7169ca's pacing | 4.8, 4.3, 3.3, 2.8, 4.0, 3.0, 4.8 | 8.4 to 9.2 |
| 32 instead of 64 MiB/s | 2.7, 1.2, 2.6, 5.0 | 5.1 to 5.3 |
| No check of rows | 1.3 | 12.6 |
| An undivided check | 1.1 | 8.8 |
| A minimal sleep of the thread after each 32 KiB (chosen) | 1.1, 1.4, 1.6, 1.4, 1.5, 1.1, 1.5 | 6.5 to 7.0 |
| That, undivided | 1.2, 1.7, 1.5, 5.1 | 6.7 to 7.1 |

The slow gets clustered where the checks began, although Go had idle processors. Garbage was a wrong guess: those blocks' buffers are reused. The explanation that fits is that the kernel queues a waking thread behind a busy one; it was not traced. With the sleep, the p99 was 1.9, 1.9, 2.5, 1.9, 1.1, 1.8 and 2.5 times the calm one, so two runs miss the target of twice. One run each gave 1.4 times at 4.5 million rows a second with 3 servers, and 2.5 times at 7.7 million with 12.

On the idle machine, 140dae7 has the sleep and a calm p99 of 0.56, 0.55 and 0.56 ms. During a restore it was 1.33, 1.33 and 1.37 ms, which is 2.4 times and misses the target in all three runs. During a backup, at 16 million rows a second, it was 1.06, 0.98 and 1.40 ms.
