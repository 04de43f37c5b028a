# The caveats of the manual

**Decision.** A caveat that allows a wrong result or lost data with default settings is a fault. For 0.4.0 every caveat of the manual, the client's godoc and the commands' help was read again, and the procedures were followed on a local cluster. This entry has those that were fixed, and why the others stay.

## Late administrative requests

The records that make a request apply once are deleted after one to two hours. A server that is paused for longer then forwards a drop that has long completed, and drops a new table of that name.

| Option | Assessment |
| --- | --- |
| Keep the records forever, or the last N | Unbounded growth in etcd, or the same fault under many requests |
| The receiving server adds the time | A paused server has the request in its socket buffer, and adds the time after the pause. |
| The client adds its time | It needs a correct clock, or the corrections of [request ids](request-ids.md). |
| The client first gets a metastore revision from the leader | Chosen. No clock, and one more round trip for each change. |

An attempt without a revision changes nothing, so every record of a request has a higher revision than the request. The leader stores the revision up to which it will delete, five minutes before it does, and refuses the requests that began earlier. Flushes, compactions and purges are exempt: they can run for hours, and a repetition changes no row. A client of 0.3.0 sends no revision, and is served as before.

## A second site

**A raised TTL.** The copy applies the raise later than the source, and expires cells meanwhile. No change describes them, so they were lost for good, with a warning.

| Option | Assessment |
| --- | --- |
| Fail, and ask for a new copy | A table in steady use always has such cells, so each raise would cost a full copy. |
| A longer TTL in the copy | Its readers would see cells that the source has expired. |
| Scan the source for the old cells, and write them | A cell that was overwritten since then would arrive early, and go back when its changes follow. |
| The same, without the cells that the feed shows as written later | Chosen. What remains was in the source at the copy's position. |

The earlier TTLs are stored before the families change, so a repeated round scans again.

**A data loss in the second cluster.** The progress is one row, and usually survives the loss of other regions, so the copy went on as if it were complete. A region notices a loss only if it has a change log. So the leader marks every copy before it applies a declaration that can lose writes, and a marked copy refuses its writer. That can end a copy which has lost nothing; a declaration that is known to be lossless marks none. A rolled-back metastore cannot mark itself, so the manual keeps that case.

**Large writes.** A change was divided at 8 MiB, for no gain: each part but the last exceeded that. It is now divided only beyond the limits of one mutation. What remains cannot be one write: a larger row, and a range restore or clock repair, which the feed delivers as a deletion and any number of rows. The manual had not said that a promotion in between leaves the range empty. Holding such a write back would need staging of unbounded size, so `promote` names the keys instead.

## Parquet page headers

Every bit of every page header was flipped in five small files with page checksums: both page versions, with and without zstd, and one of pyarrow. Six of the 16,312 flips imported other values. Four changed an encoding, as did the one in [the earlier trial](import-checks.md). Encodings are now compared with the footer, by its page statistics if it has them. Sixteen files of pyarrow, DuckDB, Polars and fastparquet still pass.

The other two gave a length to the levels of an uncompressed version 2 page that has none. The library skips such levels on purpose, so that is not refused. No reader can be complete here: the format protects neither headers nor the footer, whose column names and decimal scales are as exposed as every byte of a CSV file.

## Erasure

`purge-deleted` said that snapshots and backups hold the data if they precede the deletion. They copy files, so those up to the purge do too. An operator who believed it kept the data.

## What stays

| Caveat | Why |
| --- | --- |
| A Bigtable resend through another gateway or a proxy, or after the gateway's power loss | An unmarked resend equals a deliberate second write in every byte, so only the process that saw the reply go unconfirmed can tell them apart. By default the gateway listens on loopback: its callers have no other gateway, and lose power with it. A sync before each write would close the last case for remote callers, at a disk's latency. |
| A request id over 10 minutes ahead applies again | It needs that wrong clock and a retry at least 9 minutes later; the default timeout is one minute. |
| An `idempotency` token without `start_time` applies again after the retry window | It has no age, and no server can keep every token. |
| A lower timestamp does not replace a value; importing again restores deleted cells | They follow from the data model: both are new writes, and do what they say. |
| `changes --cursor` repeats changes after a crash | Standard output and a file cannot be committed together. Each change has a position, and the Go API is exact. |
| A virtual machine that resumes with a frozen clock; copies that fail together without `--rack` | The process cannot observe either. |
| HBase timestamps above 9.2 × 10<sup>15</sup> lose versions | No longer true: the adapter sends its maximum for them, which is refused as over 100 years ahead. |
