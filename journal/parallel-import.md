# Import parses speculatively, and checks and ingests by key range

**Decision.** Chunks of a file are parsed in parallel under a copy of the reader's state, and parsed again in order if anything unusual happens in them. The staged rows are divided into 16 key ranges, which are checked and, with `--bulk`, ingested at once. A local checkpoint lets a bulk import resume.

## Problem

3 million rows a second leaves 330 ns per row. One thread needs about 1.5 µs to parse a line with a date, up to 1.2 µs to sort it and 0.8 µs to send it, and the phases cannot overlap, because [everything is checked first](import-checks.md).

## Parsing

A line's meaning depends on earlier lines: the inferred date order, the last time layout, decimal commas, warnings given once, and quoted line ends. Merging such state across chunks would be a second implementation of each rule. Instead a chunk counts only if it had no error, no warning and no change of state, and the file's reader ended a record exactly at its start. State changes a few times per file. A file with a bad line in every chunk, or with carriage returns alone, is parsed at the old speed; the test uses the latter as its reference. The sequential part is 2% of the importer's CPU time.

## Sorting

Six runs are sorted at once. On 10 million shuffled rows, key comparisons were a quarter of the importer's CPU, mostly cache misses. Comparing the 16 bytes after the run's common prefix, together with a reused request buffer, took it from 50-54 to 38 CPU seconds (a loaded machine). A run's index has only offsets, 4 bytes per 32 KiB, and a seek reads keys from the file: an index of keys would grow with the input.

The parser emits cells in column order, because sorting each row took a tenth of the importer's CPU. That was dropped once, as the error for a repeated key then named the alphabetically first column, not the time that the key lacks. It now names all that differ.

The temporary file is compressed with S2, in frames of 4 KiB. For 10 million rows it has 330 MB sorted and 353 MB shuffled, instead of 905 MB, for 2 to 3 more seconds of user time. A merge holds one frame of each run, so the 16 merges of a billion shuffled rows need about 400 MB.

## Splits and resuming

Without a target, the coordinator moves a region to a holder of its files, so eight new regions landed on three of six servers. The importer now names the targets.

A checkpoint cannot be atomic with a commit. So it records each upload before its commit, and the next run asks the region for its [receipt](ingestion.md#order-and-retries). The first design repeated such a file with its original timestamp. That hid no later put, but undid a deletion, and needed a grace period after signals; 92a3a6c replaced it. The commit's request id would work only within the retry window. Inferring the commit from a stored cell could mistake another write for it, and skip rows. Starting over when the first written row of each range was gone also undid later writes; now all written ranges must be empty. The checkpoint's name has the cluster, the table and a digest of the staged rows, so pipes resume too.

## Measurements

An idle machine with 32 AMD EPYC vCPUs ran the importer and all nodes. Rows have a meter, a date and four short values.

| Plain import of 2 million sorted rows, one region, three alternating runs | Seconds |
| --- | --- |
| 0.2.0, which wrote while it parsed | 7.59 to 8.51 |
| 9f1350b, which checks first | 6.94 to 7.37 |

`go test ./internal/testing/integration -run '^$' -bench BulkImport -benchtime 1x` imports 20 million rows into six servers three times. The last import goes to a table that serves about 1,000 gets a second.

| Commit | Sorted, rows/s | Shuffled, rows/s | Beside reads, rows/s | Calm get p99 | Get p99 while ingesting |
| --- | --- | --- | --- | --- | --- |
| 9f1350b, one run on a fresh virtual machine | 1.68 million | 2.89 million | 1.24 million | 0.50 ms | 7.5 ms |
| 92a3a6c, run 1, on a fresh virtual machine | 1.57 million | 2.49 million | 1.20 million | 0.66 ms | 3.05 ms |
| 140dae7, run 1 | 3.74 million | 3.29 million | 1.33 million | 0.55 ms | 2.10 ms |
| 92a3a6c, run 2 | 3.94 million | 3.22 million | 1.36 million | 0.48 ms | 2.09 ms |
| 140dae7, run 2 | 3.49 million | 3.12 million | 1.14 million | 0.56 ms | 2.05 ms |
| 92a3a6c, run 3 | 3.59 million | 2.99 million | 1.16 million | 0.61 ms | 2.30 ms |
| 140dae7, run 3, on a contended host | 2.59 million | 2.31 million | 1.13 million | 0.65 ms | 2.79 ms |

The ranges of those two commits overlap, so [the changes for reads beside an ingestion](ingestion.md#reads-beside-an-ingestion) show no gain on this machine. Both miss twice the calm p99. In the same runs, an export of 2 million rows rose from 0.77, 0.75 and 0.67 million rows a second to 1.42, 1.40 and 1.43 as CSV, and from 0.62, 0.59 and 0.51 to 2.20, 2.08 and 2.17 as `.jsonl.gz`.

With the servers and the reader on 12 cores of their own and data in memory, on a shared machine, each second's p99 was 0.8 ms calm, 1.0 to 1.4 ms during uploads, and 2.3 to 3.6 ms while the files were finished and compacted. It followed the rate of garbage collections, each of which took 3 to 7 ms on a server's two processors. With upload payloads and file chunks reused (1794192), a server collected 3 times in that ingestion instead of about 10. That run was noisier: 0.9 to 2.3 ms calm, and 1.6 to 3.2 ms while ingesting. The idle machine's 7.5 ms is not explained. There the importer's 2 GB temporary file shared the servers' disk.
