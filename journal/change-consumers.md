# A continuous backup is a tree of segments, and a second site applies repeatable rounds

Losing a site lost everything since the last backup. Both answers consume the [change feed](change-log.md), and the servers know of neither, except for one token.

## The backup

**Where the cursor lives.** A cursor object that is rewritten needs a conditional write, or a frozen process moves it back, and some S3 services limit the rate for one name. So each segment carries the cursor at its end and names its parent. A second process, or a write whose reply was lost, makes a branch. Every path holds the same changes, so nothing is locked or fenced.

**What is covered.** Cursors have a time for each key range, so comparing them would need the content of every segment. The names instead have the greatest time at the start and at the end, and the least at the end. A tree starts at one time for all keys, below its backup's cursor, and the restore skips what the backup has. One comparison then says whether a segment continues any backup, including one that another command took. `list` and `prune` read no segment.

**Prune.** Files need claims and deletion lists because a new backup may share an old file. No new backup needs an old segment, so the rule is only "ends before the oldest kept backup". A first draft also deleted the segments of a table without any backup. A listing that races with another prune can show no backup for a moment, so the rule now needs a kept one as evidence.

**Wrong guesses.**

- Restoring "the latest covered instant" looked safe. With a segment missing in the middle, it would silently return an old table. A later segment without a path is now an error.
- During a backward clock step the watermark stands still while writes go on, so the latest instant lacked all of them. That restore now applies every stored write. The same frozen watermark, ahead of each new snapshot's time, would have started a backup every second.
- A replay cannot cross the raise of a TTL: the clone applies the old TTL at today's clock. Ending the tree at each change of families would lose hours if the process was down. The tree goes on, a backup follows at once, and only the instants in between need `--no-ttl`.

## The second site

**The first copy** could scan and ingest from an earlier cursor, with the table marked incomplete. It is instead a backup piped into a restore. That has an exact cursor, keeps the regions, decodes nothing in the command, and has no incomplete state. It starts again after a crash.

**Fencing.** The token is a field of the table, not an attribute: a restore of a snapshot must not inherit it, and a user must not set it. Checking it at admission is not enough, because an admitted write can wait behind a snapshot or the bulk window while the token changes. It is checked again under the region's mutex. A process also replaces its own token after any error, since its write with an unknown outcome is as dangerous as another process's.

**Redelivery.** Three options:

| Option | Why not, or why |
| --- | --- |
| The position in each row | Deleted rows need a marker forever, and scans would show it. |
| The position in each region's log | Exact, but splits, merges, flushes and ingestion must all carry it. |
| Repeatable rounds | No stored format changes. One more write for each round. |

A round's end is stored before its first write, and a repetition reads up to exactly that cursor and writes each row once, so it writes the state that the row has or a later one. Range deletions broke this: repeating one hides a row that the same round wrote after it. They now go first, and a flag says that they are done. The progress is a row, not a table attribute, which would go through etcd and to every server five times a second.

**Left open at first**, and closed with [the caveats](caveats.md#a-second-site). A row of over 8 MiB in one round takes several mutations. The raise of a TTL reaches the copy late, and cells can expire in between; only a new copy would repair that, so the command warns.

## Tests

The simulation starts one process after another, freezes each at a random send, and kills it or lets it go on beside its successors. The copy has a change retention of its own there, so its feed shows every state of its rows, however short. 80 seeds each of a faulty source, a faulty destination and the backup passed.

## Figures

Two local clusters of three servers, 200 regions, 80,000 new rows a second with 8 values of 8 bytes, in batches every 10 ms. Twenty probe rows a second were written to the source and polled in the copy. The backup's lag is the age of the newest watermark in its directory, sampled as often. After each complete run, the source, the copy and the restored table had equal row counts.

On 8 cores, with the load generator, both clusters and both commands, one run of 40 s each:

| Version | Copy, p50 / p99 | Backup, p99 | Replay of 3.2 million changes |
| --- | --- | --- | --- |
| One batch for each round | 4.9 / 12.2 s; it applied about 65,000 rows a second | 2.4 s | 42.0 s |
| Up to 8 concurrent batches, divided by key | 0.9 / 5.2 s | 5.5 s | 26.9 s |
| Also: each key hashed once, and segments decoded in parts beside the writes | 1.6 / 5.8 s | 10.1 s | 19.5 s |

The last two rows left 4 to 6% of the machine idle, so their lags measure the competition for processors, and the last change shows a gain only in the replay. With the backup stopped, three runs gave the copy a p99 of 1.6 to 2.0 s, with 9 to 11% idle.

On 32 cores that other work shared (load average 33 to 62), three runs of 30 s gave the copy 0.32 to 0.37 s and the backup 1.9 to 2.3 s, and replayed 180,000 to 265,000 changes a second. A segment took 49 bytes for each change.

`replicate` needs about 12 µs of CPU time for each change. A quarter is garbage collection and a fifth builds mutations, because each change is decoded into cells and encoded again. Sending the stored delta itself would remove most of that, but needs a new kind of write on the servers. One processor suffices for the target rate, so that was not built.
