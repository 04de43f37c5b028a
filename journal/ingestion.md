# Ingestion: the owner writes the file from a stream of mutations

**Decision.** A client streams sorted mutations to a region's owner in steps of 224 KiB. The owner checks each as it checks a write, appends it to one file on three machines, and commits that file while the region's writes pause. An upload ends with the ownership, and the client sends it again.

## Problem

Loading `kobalt-deep.json`, 480 million rows, took about 400 s through the log, the memtables and their compactions. The target was 90 s on 32 cores: 6 µs of CPU per row for generator, client and servers together, and 330 MB/s to the disk.

## Options

Only the last was built; the others failed on paper.

| Option | Why not |
| --- | --- |
| The client writes sorted files | The file format would become client protocol. The server must decode every cell anyway, because a digest needs the one canonical encoding, and a wrong filter or index gives wrong answers. A split would need bounds that no owner checked. |
| One request is one file | No state on the server, but a 500 MB region gets 16 files of 32 MiB and is rewritten twice by compaction, and every such request is in the largest memory class. |
| The client sends encoded rows | It saves about a third of the server's time, but needs a second validator beside that of mutations. |
| A stream of mutations | Chosen. Timestamps, versions, deletions, families and granularity go through the code of a write. |

## Order and retries

- **Writes pause for the commit.** Reads take a memtable for newer than every file, so it is flushed first. Freezing it without a pause is not enough: an increment between the freeze and the commit would be ordered after the file without having read it. A running compaction is not canceled, or frequent ingestions would starve it.
- **The server chooses the upload's id.** With the client's id, delayed copies of the steps could rebuild an upload that the client had given up and repeated. Now "no such upload, and the request id is unknown" is final.
- **The request id is issued at the commit**, so an upload may outlast the retry window. It is in the file's request block, and so passes through splits, merges, compactions and failovers as any other.
- **A manifest keeps the ids of its 16 newest uploads**, about 320 bytes. A request id is forgotten after 75 s, but a killed importer may return days later. An abort ends the upload if it is open, and is answered from these receipts. They are ordered by the uploads' timestamps, so the oldest one shows whether an absent id may have been dropped, whatever the clocks did. A key per upload in etcd would need its own garbage collection.
- **A cell gets the timestamp of the upload's start**, because the file is written before its commit. A put or an increment during the upload therefore stays the newest version. A timestamp in the file's reference would avoid that, but scans copy stored rows without decoding them. Restarting on a conflict would never finish beside a hot row.
- **Memory.** An upload holds its key hashes until the end. When a server's uploads pass a fifth of its budget it asks them to commit, so a small server gets more files instead of refusals.
- After an abort the client halves its file size, so that it commits even if regions change often.

## Measurements

`regiondb bench --workload workloads/kobalt-deep.json` on an idle machine with 32 AMD EPYC vCPUs loaded 480,024,000 rows in 70.7 s (one run, 9f1350b), into 29 GB for the three copies. The disk took 360 to 450 MB/s, and a quarter of the CPU was idle. The profile is flat: building, encoding, decoding and validating mutations take about 40%, and no function more than 7%.

## Reads beside an ingestion

While it has reads, a server runs its uploads on eight processors and gives them half a core. An execution trace and an allocation profile of a server with its usual two processors showed three causes of delay:

- Each received file chunk was allocated twice, as a payload and as a protobuf field. It now stays in one pooled buffer. A server collected garbage once or twice during 10 million rows, instead of 4 to 9 times.
- `fdatasync` kept its processor, 90 times for 2 ms in 5 s. It now releases it at once.
- Paced uploads wake at the same timer tick, so three of them can occupy both processors.

Two runs each of 3 million rows into three servers, beside 700 gets a second. Servers and reader had 9 cores of a busy machine, where the calm p99 varied from 0.6 to 1.8 ms.

| Processors | Cores for uploads | Get p99 while ingesting, ms | Whole import, s |
| --- | --- | --- | --- |
| 2, without the first two fixes (92a3a6c) | 0.5, growing with the processors | 3.5, 2.8 | 4.5, 4.5 |
| 2 | 0.5 | 1.9, 1.4 | 5.4, 5.1 |
| 4 | 1 | 2.3, 1.8 | 3.8, 4.1 |
| 8 (795ca84) | 2 | 5.2, 3.5 | 3.6, 3.8 |
| 8 | 1 | 1.9, 2.2 | 4.0, 4.4 |
| 8 (5997f06, chosen) | 0.5 | 0.8, 0.9 | 5.3, 4.8 |
| 8 | 0.25 | 0.9, 1.0 | 8.1, 8.0 |

The first guess was that idle processors would protect reads at any pace. It was wrong: with two cores for uploads, reads were slower than before. The figures of an idle machine are in [the import's entry](parallel-import.md#measurements).
