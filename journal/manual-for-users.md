# What the manual leaves out

**Decision.** The manual says what a user does and sees. Thresholds and rules that no user acts on are in the code and below, as they stood in release 0.6.0. A limit that no fix can remove is a row of [Availability](../docs/guarantees.md#availability), not a known issue.

## The problem

Each fix had added a clause to the manual, and each limit on its size had then compressed the sentences. The README had 2,266 words, and `docs/` 24,406 without the formats. Pages such as "Resends" and "Clocks" were exact, but used terms that only the code defines, and seldom said what to do. Eight of the README's 15 open bugs were limits whose fix would lose writes or give wrong answers, or cost more than the wait, so their tests could never pass.

| Option | Assessment |
| --- | --- |
| Compress further | It caused the problem. |
| Delete the details | They hold, and a developer needs them to tell a bug from a rule. |
| Put them into the formats | Chosen for [resends](../docs/formats/resends.md) and the [benchmark's report](../docs/formats/bench-report.md), which other programs depend on |
| Put them here | Chosen for the rest |

The tests of H42, H53, H102, H104, H105, K15, K19 and B99 keep their faults, and now assert the wait or refusal, and its end. That of H42 showed that the README was wrong: the regions wait for all three servers whose processes have ended, not for one.

## Memory

`--memory-mib` is the budget of a server process, at least 128 MiB. The default is half of the container's limit (the lower of `memory.max` and `memory.high`) or of the machine's memory, and at most `GOMEMLIMIT`. A budget above either limit is refused. Give all servers the same budget.

Requests get a quarter of it, at most 64 MiB plus an eighth. The engine gets two thirds of what exceeds 64 MiB: up to 45% of that for memtables and [standbys](../docs/architecture.md#standbys), and whatever [its accounts](../internal/storage/region/memory_ledger.go) leave for the block cache. The cache gives up 12 KiB for each connection and 8 KiB for each poll, down to an eighth of the engine's memory. It also gives up 1.5 kB for each file of a region or standby; nothing limits those, so 1,000 regions of 88 files need about 400 MiB. If transparent huge pages are in `madvise` mode, the heap gets them, up to 256 MiB below the budget or else the engine's share, and up to an eighth more, at most 128 MiB, is resident ahead of its use.

Reads and compactions hold all column deletions of a row in memory. When those in one file exceed 1/64 of the engine's memory, or 32 MiB, the whole region is compacted. So a row that is used as a queue is expensive in a large region.

Requests reserve memory in three size classes, so large ones do not delay small ones. Small reads have a further reserve that writes cannot fill. A write that is unanswered for 3 s, as with two live servers, moves to a reserve as large as its size class, which the block cache gives up. Replies that a slow link takes over 1 s to receive move to a reserve of a third of the requests' share, which the block cache gives up; once that is full, they move to unlinked files in the data directory. So does a slow upload for whose memory another request waits. Replies for whose memory another request waits move after 100 ms, or at once if their link was slow in the last minute. Those files take at most 512 MiB, or 1/32 of the disk. Beyond that, or on a full or failed disk, slow transfers delay other requests of their size. A client has one connection per server: use a separate client for values of many megabytes.

| Condition | Result |
| --- | --- |
| A request has waited 1 s for memory, or a read 2 s | `Overloaded`; the client retries |
| A scan page with 4 KiB, or one that has read a wide row, finds no memory for its next rows | It ends early |
| One short scan page per 4 MiB of the requests' share is in progress beside the long ones | Further ones wait; a long queue gives `Overloaded` |
| A batch of 64 KiB or more has waited 2 s for the log to acknowledge earlier ones | `Overloaded` |
| Memtables fill faster than they are flushed | `Overloaded`, first for the tables that write most |
| A connection has over 4 MiB of unread replies | Its reads wait |
| The transfer of a frame falls 5 s behind 26 KiB/s | It is closed |
| One connection per 8 KiB of the requests' share is open, at least 8,192 | New ones wait |

## Background work

| Work | When |
| --- | --- |
| Flush | A memtable reaches 64 MiB or a tenth of the engine's memory, or all reach a fifth. Otherwise once an hour, or per 256 MiB of the server's log. With more than 256 regions that is 1 MiB for each, up to 40% of that memory, 128 MiB a core or 2 GiB. |
| Compaction | Four or more adjacent files of a [window](../docs/background-work.md#time-windows) sum to 3 to 3.5 times the largest, or merging them has cost reads more than compacting them would. |
| Split | A window exceeds 0.75 to 1 GiB, or a region 8 times that or 1/64 of the median disk, or it is too busy for any server, and then into many parts. |
| Merge | A region has lost all its rows for about 20 s, has under 100 requests a second, and the balancer runs. One that never had a row keeps its bounds. To reload a table with its splits, create it again. |

`region compact` continues after a timeout, a move or a failover; `region list` shows what remains. Ingestions wait while a region has 80 files beyond one for each earlier window.

- A file belongs to the window of its newest cell, but never to an earlier one than the file before it. To give imported history its windows, import it period by period, oldest first.
- Windows below 1 MiB join, and all are merged once a quarter of the bytes overwrite older rows.
- `region compact`, `purge-deleted`, a change of a family's limits other than a lower TTL, and a restore into an existing table merge a region's windows. That needs up to 8 GiB, which a disk's [reserve](../docs/operations.md#full-disks) has unless the disk is smaller than the cluster's median. With a TTL they form again as the cells expire.
- Under both a TTL and `min_versions`, a new version of an old row counts as a deletion. If that row has over 4 KiB, all windows are merged.

| Work | Weight |
| --- | --- |
| Repair of a last copy, which raises the floor to 64 MiB/s | 256 |
| Other repair, which always gets the rate that rebuilds a server like this one in two hours; flushes | 16 each |
| Moves, with 256 KiB for each returning region or flush after a failover; backups, ingestions, and requested or urgent compactions | 4 each |
| Other compactions; scrubbing | 1 each, and at most 8 MiB/s, or 2 per busy core |

Compactions are urgent once 1 GiB awaits them, a region has 14 files beyond one for each earlier window, or disks are full.

| Obsolete data | Removed |
| --- | --- |
| Deleted, an eighth of a region | Within 10 s |
| Less | After up to 5 s per kB of the region and a minute per region of its server, at most six days |
| Expired | After half of its TTL, at most six days |
| A deleted cell in the stored result of an append or increment | After six days, under any deadline |
| Log records | Within 3 hours of their write, or of a later restart |

| A server is unavailable, and | Its copies are rebuilt after |
| --- | --- |
| two copies remain | 1 s per MiB that the owner has on it; 30 s to 5 minutes |
| one copy remains | 5 s |
| it is being removed, or was declared gone | No delay |

## Failure detection

A recovery must seal one replica of each open log segment. So a server may answer while all other replicas of any one segment grant its lease, which it requests at least five times per silence timeout, in [datagrams](../docs/formats/heartbeats.md). While no segment grants, as at a start or with fewer than three machines, a majority of the coordinators does. A request that meets a lapse waits one round trip.

1. A coordinator suspects the server when two replicas, in two racks if there are two, hear nothing for the silence timeout.
2. When a majority suspects it, the leader fences it. If half of the machines fail at once, other than in one rack, it first waits a second.
3. One replica of each open segment is sealed, and answers once its last grant has expired or the server has surrendered. So do the coordinators. The log's unacknowledged tail gets three copies.
4. One small transaction makes the log final, and [activates](../docs/formats/metastore.md#activations) the successors that answer the leader (`coordinator/takeover.go`). They promote their [standbys](../docs/architecture.md#standbys) meanwhile. Other regions get new routes in batches, as do all at cluster version 3.
5. Each client's poll returns the new routes. A second server answers if the failed one held that poll.

A server that was only stalled learns of the seal and surrenders. It then gets its regions back. The leader also evicts a [slow server](../docs/operations.md#slow-machines), and drains an impaired one, such as one that cannot open a region for 8 s. If half of the machines are impaired, it first waits 10 s.

It is 50 ms plus four times the server's largest recent delay, at most 1.5 s. It is 450 ms at a start, and for two minutes after a failover that a short stall caused. For a second after a server has taken regions over, it is at least 250 ms. If `regiondb_silence_timeout_milliseconds` stays above 300 on idle machines, check that UDP passes between the servers' peer ports.

On Linux, a server starts the process `regiondb-lease`, which takes 32 MB and 1% of a core. When the serving process dies, or is stopped for 200 ms while a majority of the coordinators answers, it revokes and surrenders the lease, so no seal waits. Its loss costs only time.

## Clocks

**What expires at `clock confirm` cannot be recovered**, so check the printed time first. The command needs most coordinators' clocks within 2 s of their median. A table that was dropped under a late cluster time keeps its 24 hours. Until the confirmation, regions with a TTL may refuse to merge, unless one is empty and the table retains no changes.

The coordinators record the last 1,000 steps of over 100 ms backwards or 1 s forwards. A restore to an instant refuses a time that a step has skipped, or that is within 2 s of one that was passed twice. Take the time from `regiondb status`. The latest state of a continuous backup has every stored write, whatever the steps.

Until the repair, its cells expire no later than by cluster time. Repair a [copy](../docs/replication.md) only after its promotion. A copy freezes its own expiry while its clock is ahead.

- A server's clock error of up to 11 ms delays its writes to tables with a change retention by as much.

## Availability

| Condition | Effect |
| --- | --- |
| A server is [dead or silent](../docs/failure-detection.md), cannot write to its disk, or its log lags by 5 s | Its regions move; see the [measured times](../docs/performance.md#failover). |
| Some links have failed, in one or both directions | Other nodes relay, usually after about 5 s; finding the only relay among 1,000 servers takes up to about 20 s [on a simulated network](bug-K15-relay-search.md). Links among the coordinators must be direct, and so must one from a starting server to a coordinator. |
| A minority of the coordinators is down | None on reads and writes. |
| A majority is down or unreachable | Reads go on while one segment of the owner's log keeps its three processes, and so do writes until memory or disk is full. Expiry and rights follow the last known time and catalog. Failover, flushes, administration, restarting servers and regions in transition wait, as do writes to a region whose ingestion was committing. |
| Fewer than three server machines are live | Writes are refused. Reads go on, except of the rows that a dead server was writing in about its last 15 ms; a scan waits at such a row. |
| A region can neither log nor commit its clock, as with two servers and no coordinator majority | A read that selects a cell whose TTL has ended meanwhile waits, and a scan waits at its row. With a majority, that holds only for the row of a pending increment, append or conditional write. |
| Every process of one open segment of a failed server's log has ended. That includes its spare segments, which it may have just begun to use. | Its regions wait until all three servers are back, two of them on their original disks. |
| A server and all replicas of one of its log segments are cut off together | They go on serving its regions, and their writes are kept. The failover, a drop of those tables and any change of rights wait until one is reachable, or all are declared gone. |

## Operations

`regiondb audit` lists the latest 5,000 administrative actions and 5,000 summaries of range deletions, with the caller's certificate. An action is recorded before it runs; its outcome is `ok`, `refused` or `unknown`. It omits row writes, imports, denied requests, `declare-gone` of coordinators, and the range deletions of a server's last 2 s before it ends. Without a leader, a server keeps the summaries on its disk, and they appear with the time at which it reports them. A gateway's plaintext callers appear as the gateway.

**Remove a server.** Run `regiondb node remove NAME`, also if it is down. It is refused if writes need that server, as beside a full or failed disk. The process deletes its files and exits with status 3. Disable its service, or it joins again. `node drain` moves only the regions, and needs another active server with a writable disk. If no active server is usable later, drained ones take regions and new tables until one is.

Run `regiondb node check-stop NAME --wait`. It needs four server machines and three coordinators, and counts none whose disk is full, fails, or has hung for 5 s.

Start it, for an upgrade with the new binary, and wait for its `/healthz`. Its regions return within seconds, once clients have connected; later if they need repair, delay reads, or follow repeated restarts, and not while the balancer is paused. The next `check-stop` waits for them.

A disk is full when only its reserve is free: 1/32 of the disk (at least 2 GiB, at most 16 GiB) plus a thousandth, or a fifth if that is less. That is 18 GB of 1 TB, which is enough to rewrite the largest region. Once fewer than three machines have space, or only one of several live [racks](../docs/deployment.md#racks), writes fail with `ErrNoSpace` (Bigtable: `RESOURCE_EXHAUSTED`). Reads and deletions go on, unless another program fills the reserve. Deletions then fail too, and a write that is already in the log fails after about 2 s with both `ErrNoSpace` and `ErrOutcomeUnknown` (Bigtable: `UNKNOWN`): it may apply when space is freed. Flushes and snapshots wait, and so does a move that needs a flush. So does `table alter` on a table with a change retention, because it ends with a snapshot.

The excess waits in the Go client. Single rows pass bulk work, clients take turns, and a scan or batch that has begun precedes new ones. A burst that fits its deadlines fails nothing. Once calls keep waiting for half their timeout, or until its last 5 s, those that have waited 0.5 s get `ErrOverloaded`, so that the others finish.

A server is evicted if it is four times slower than its peers, with responses over 16 ms for 1 s or syncs over 20 ms for 2 s, unless its load explains that. It is [fenced](slow-machines.md#the-fence-again), and its regions' standbys take over. They return after 20 s of normal speed under a test load. Each relapse within ten minutes lengthens that up to fourfold, to at most 90 minutes. At most two machines, or a tenth, are evicted, and three must remain. Keep all servers equally near the coordinators: a distant one counts as slow.

| Situation | The cluster |
| --- | --- |
| A minority of the coordinators is absent, and another restarts after SIGTERM | Recovers |
| The same, but it crashes | Recovers if that was a second after the absent process ended. After a silent machine it must be about 4 s, and the restart within 15 s. |
| A coordinator returns as another crashes or is cut off | Recovers after about 22 s if the first was paused or silently cut off. Otherwise it waits for the second. |
| All coordinators restart, and only a bare majority returns | Waits |
| Two coordinators have empty or [damaged](../docs/formats/metastore.md#checksums) disks, and no leader runs | Waits |
| A coordinator has the directory of another cluster | Treats it as absent, until it has its own or an empty one |
| All servers lose power, and one does not return | Waits, for the regions with a log on it |
| One or two servers of a log return on empty disks | Recovers, unless all three have stopped. It then waits if one original disk remains, or two with [torn](bug-H131-torn-write-beside-replaced-disks.md) or damaged journals. |
| All three do, such as with a wrong `--data-dir` or without their mounts | Waits for two of their original directories |

- With the flag it drops the data that no other server has, including that of servers declared gone before. It then also takes a live server whose disk was replaced. It does not cover disks that are replaced later.

## Deployment

For 10 s after a full handshake, the Go client resumes that session with servers that have the same `tls.key`; tickets last two minutes. Those connections use P-256, not Go's post-quantum default, unless `Config.TLS` sets `CurvePreferences` or `SessionTicketsDisabled`.

While two racks are live, no new data is stored in only one. A third rack is left out if its servers are full or slow. The second is not: if it is full, writes fail with `ErrNoSpace`, and if it is slow, they are slow. A rack counts as down while its disks all fail writes, or have completed none for 5 s. It is also left out while neither the writer nor, for 8 s, the coordinator leader reaches its servers.

## Data model

- **The highest timestamp is the newest version.** If that is in the future, a write without a timestamp gets the next one, and expires accordingly. Such writes read their row while the region has a future cell.
- Cells expire up to a second late. Beyond that, a read waits until its region has stored the time. A wrong clock can [freeze expiry](../docs/clocks.md).
- In a table with Bigtable's granularity `MILLIS`, server timestamps are whole milliseconds in every API, and finer explicit ones are refused. While the region's clock is ahead of cluster time, writes get distinct ones if they are 1.25 ms apart. The Bigtable API [rounds its own](../docs/bigtable.md#differences-from-bigtable) in every table.
- A timestamp over 100 years ahead is refused. So is an expired one, except with `min_versions`, `Mutation.AllowExpiredCells` or the Bigtable API; `import` refuses it only if it is in 1970.

The native client keeps a mutation's id across retries. A region applies an id at most once to a row, and answers a duplicate with the original result, also after a move or failover. It remembers ids for 75 s, or 10 s while they take over a tenth of the engine's memory. A later retry gets `outcome unknown`, as can that of an append whose result exceeds 8 KiB. So does a caller's id that is over 10 minutes ahead of cluster time, or 10 s during that shorter window; the client corrects its own.

## Go client

A write applies [at most once](../docs/data-model.md#retries). For your own retries, supply its id with `WithRequestID`. Different rows may share an id. A new table knows no ids of an earlier one with its name. An administrative change applies at most once too, and is not retried beyond an hour or two. To derive a change from a table's definition, use `AlterAtomically`, which reverts no concurrent change.

- `Set` uses the time at which the file was first begun, also if its upload is repeated. A write during the upload therefore stays the newest version, unless the ingested mutation deletes its column or row, or the column has a [future cell](../docs/data-model.md#timestamps). A `clock repair` of its region ends the run with `ErrInvalid`. So does a repetition after cluster time has caught up with a [region's clock](../docs/clocks.md) that was in the future.

## Commands

Errors go to standard error, with exit status 1. A write whose message says `outcome unknown` may have applied. An empty flag value, as from an unset variable, is refused, except in the key range of a read, `--certs`, `--http-listen` and `--postgres-listen` of `gateway`, `--key` of `region`, and `--null` and `--columns` of `import`. So is a value that looks like a flag, which an unquoted variable leaves; write it as `--start=--key`. So is a repeated flag that takes one value. Put `--` before a key that begins with a hyphen, and pass binary data with `--hex`.

Before `table alter` drops a family or tightens a limit, it searches 10 s for a cell that this would remove within three hours. Unless it shows that there is none, it asks on a terminal, and elsewhere needs `--yes`.

`--deletion-protection` refuses, through every API: a drop of the table or a family, a shorter TTL or change retention, a lower `--min-versions` or `--max-versions`, a deletion or restore of a range that covers every row, also together with concurrent deletions or restores, and an ingestion that deletes ranges. It allows deleting rows and other ranges.

## Bigtable API

- `DropRowRange`, a range restore, a clock repair or a dropped family ends the stream with `FailedPrecondition`. The error names the rows and the token that continues, and abbreviates keys that would exceed 7 KiB.

Every filter works. The owner applies column selections, literal prefixes, column expressions with at most 64 matches such as `kwh|volts`, timestamp ranges, cell limits and `strip_value`; the gateway evaluates the rest. Put selection first in a chain: nothing moves ahead of a sink, a condition, a per-row limit or offset, or an interleave of anything but columns. A missing family gives `NotFound`, except among alternatives. A slow read reports its position every second, so a retry continues there.

- Granularity: Tables of this API default to `MILLIS`, native ones to `MICROS`. In both, a server timestamp of this API is a whole millisecond. In `MICROS` it is finer, for the whole mutation, if one of its columns has a later version, or if it would replace a version that the family keeps; a conditional write waits for the next millisecond instead.

- Native writes in `MICROS`: Once a region has seen a current timestamp of this API, a native write takes until the end of its millisecond, so it hides no later `Set(bigtable.Now())`. If an earlier native write of the last 10 s would hide a cell of the same millisecond, the mutation gets `InvalidArgument`; repeat it with the current time.

## Import

Without `--key`, the key is that of the table's [schema](../docs/schemas.md), or the column `key`, `row_key` or `id`. A schema also checks each type, and converts binary columns, local times and a CSV's `bytea` such as `\x00ff`. Column names in `--key` ignore case, spaces, `_` and `-`, and `{"hh:mm"}` quotes one. Each other column becomes a cell, with its value as written. An empty CSV field, a null or a `--null TEXT` writes nothing. Lines of one key are merged. An [aggregate family](../docs/data-model.md#families) takes 8 bytes as an export has them, and no text.

A directory or a zip archive is a data set of all files below it. Markers such as `_SUCCESS` and `_temporary`, checksums, documents and images are skipped. A subdirectory such as `meter=42` adds that column; one in the argument itself serves only the key and the timestamp. Spreadsheet files, copies such as `a.csv.bak`, and Delta, Hudi and Iceberg tables are refused.

After an interruption, run the same command. It writes only the remaining rows, with the timestamp of the interrupted run, so later writes and deletions stay. The checkpoint `import-CLUSTER-TABLE-DIGEST.json` in `--checkpoint-dir` has the remaining keys and the uploads of each key range; remove it to start over. The import refuses to resume if:

- written cells are gone or have other values, and a restore may be the cause (`--keep-deletions` continues);
- the interrupted run's timestamp is older than the TTL of a remaining cell;
- the table was undropped or restored as a new table since;
- the checkpoint is damaged, or is an older release's for other rows;
- a region has ingested 16 further files since an unanswered commit.

## Changes

A cursor survives moves and failovers, and `Clip` divides it among consumers. One unavailable region delays its other ranges. A cursor expires with the retention, but the first one of a feed from time 0 only when its changes are [discarded](../docs/changes.md#cost). Start again from a snapshot after `ErrChangesExpired`, or after `ErrDiscontinuity`, which follows an accepted data loss or an undrop. After a plain `declare-gone`, only a cursor or `Until` between a region's last recovered record and its recovery gets that error, and that region does not merge for 1.5 times the retention.

It replays the changes on a clone of the last snapshot before `TIME`; the cluster takes four per retention. The clone, `restoring-ID`, expires a minute after a killed command. It holds the cells that had not expired at `TIME`. From then on the restored table's TTL applies, or none with `--no-ttl`, and a warning counts the cells that have expired since.

It refuses a `TIME` that is:

- outside the retention, after cluster time, before an undrop, or during a change of families;
- in an interval that cluster time has [skipped or stepped back over](../docs/clocks.md#steps) since the table was created. After a backward step no changes are discarded until cluster time has caught up; after a step of months, restore a snapshot as a new table;
- in a [freeze of expiry](../docs/clocks.md) that has no snapshot, if `--no-ttl`, a higher TTL or a current freeze would keep a cell whose TTL had ended by `TIME`. The cluster takes one within seconds, and keeps those of two freezes per retention;
- for a new table, between a change of attributes and the next snapshot, unless that change is among the table's last 1,000 and last 32 KiB (less if its definition exceeds 224 KiB);
- between a region's last recovered record and a `declare-gone` that it awaited;
- before the first snapshot of cluster version 3: for a new table, or if a cell whose TTL had ended would stay under a raised TTL or a freeze;
- not preceded by a snapshot since the last accepted data loss, so create one then.

A retention keeps three compressed copies of 1.5 to 2 times its length of changes, [deleted data](../docs/operations.md#erasure) and ingested rows included, and up to seven [snapshots](../docs/snapshots.md#space). After it is shortened, up to half of the former length stays for 1.5 times the new one. `status` warns if these snapshots of all tables reach 1 GiB of manifests, which ends further restores to an instant. Unflushed changes count as memtable bytes. A followed idle region logs two records a second.

## Snapshots

A snapshot is the whole table at one instant during the command; it may hold part of a running batch, range delete or import. It outlives its table, and stays until it is dropped or [expires](../docs/bigtable.md#backups). A cluster holds up to 1,000 snapshots. One is refused once their manifests take 1 GiB of metadata (110 bytes for each file of each region, more with long keys), or 1 GiB of a coordinator's memory (470 bytes for each distinct file). The [bases of restores to an instant](../docs/changes.md#cost) have another 1 GiB of metadata.

A restore copies no data, unless a range's limits differ, a region would have over 64 files, or its TTL clock precedes a freeze of expiry. One that needs a lost file is refused before any change. A range restore first reads its rows, and refuses damaged ones; give a large one a longer `--timeout`. A table's range restores run one at a time; an interrupted one delays the next by 10 s.

Cells go on expiring, and a warning counts those that have since the snapshot. While [expiry is frozen](../docs/clocks.md), those of an earlier snapshot expire up to a minute after the coordinators stopped, and a snapshot of that freeze keeps all its cells. `--no-ttl` copies the data into families without TTLs; for a range, first raise the table's TTL, or remove it, which `--no-ttl` requires.

## Backups

Failures, stalled connections and unmounted volumes are retried for over a minute. After an interruption, the same command keeps the complete files. If an earlier backup of the table is dated after cluster time, the new one is dated by the table's change time, which never decreases. It is refused without a change retention, or if that time is not later either.

`--follow` stores the table's [changes](../docs/changes.md) every 3 s. It takes a backup every `--interval`, after a change of families, when [expiry freezes](../docs/clocks.md), and if the newest one is lost or damaged. At its start and periodically, it copies lost or damaged changes since that backup again. A restore replays the changes since the last backup, [about 200,000 a second](change-consumers.md#figures). The change retention must outlast the first backup and every interruption. The same command resumes, on any machine, and waits through outages. `backups list` shows the covered times, and the cluster shows the [lag](../docs/changes.md#lag).

- `--dry-run` names every missing or damaged file.
- `--at` refuses an instant during a change of families. The latest state completes such a change.
- An instant or latest state in a freeze of expiry that has no backup [can be refused](../docs/changes.md#restoring-to-an-instant). So can a backup of 0.4.0 that is dated into a freeze, if it could be from an earlier one; `--backup ID --no-ttl` restores it.
- If the source's time is over 10 s ahead of cluster time, a restore is refused while it could revive expired cells: one that replays a raised TTL, or whose instant has an expired cell.
- `--no-ttl --accept-expired-cells` restores the latest state in both cases, with every stored write, and perhaps cells that have expired since the backup.
- Cells go on expiring unless you pass `--no-ttl`. A replay onto a backup of 0.4.0, or one of 0.5.0 from another cluster, is refused if the table would keep a cell whose TTL had ended; `--backup ID` replays nothing.
- Grants apply only with `--grants`. The latest state has the grants and attributes that `--follow` saw last. `--at` gives those of its instant. If they are unknown, it refuses a new table or `--grants`: between two changes while `--follow` was stopped, and in segments of 0.5.0. The history of a table that its cluster still has supplies the attributes then.
- A backup whose clock, or a replayed server timestamp, is over 10 s ahead restores only to a new table, which then needs a [clock repair](../docs/clocks.md).
- A backup of 0.1.0 or 0.2.0 restores only from a directory to a new table. After an interruption, drop that table and start again.

`backups prune` keeps the newest `N` backups of each table of each cluster, and every covered instant since. A table that was created again, restored, or undropped before 0.5.0 is another table, so the last backups of the dropped one stay until you remove them.

## A second site

A protected copy stops the command before a range deletion or restore that covered every row of the source, and follows all others. The source records for each one what its own protection decided, or would have; a range without a row passes. If that takes over 250 ms, as during an outage, the copy decides by its own rows at that time. A restore first waits until it knows whether its range has a row. To follow a refused deletion, remove the copy's protection and run the command again.

The command also stops before a deletion without such a record: one that release 0.4.0 logged, or an ingestion with several `DeletedRanges` or from a client before 0.5.0. A copy passes a restore on as writes of rows, so a protected copy of a copy refuses every change from a time at which that source was unprotected. Let it catch up before you promote such a source.

A restored snapshot of a copy, or an undrop, is an ordinary table. Promotion does not need the first site, and cannot stop it. If that site returns within its retention, run the printed command there. Its time is a position in the feed: after a backward step of cluster time, a missing write can be dated before it. Nothing merges the writes of two sites. Server timestamps come from each cluster's own [time](../docs/clocks.md). Promotion advances the copy's clocks past those that it has received; if the first site's time was ahead, `status` then asks for a clock repair. A failed promotion can have ended `replicate`. A table that is restored from a copy gets those clocks too.

- An ingestion, a range restore and a clock repair arrive row by row. For the last two the command scans the keys of that range in the copy.
- The command holds each changed row in memory.
- After a TTL is raised, the command scans the source for the cells that the copy has expired meanwhile. The lag grows during that scan. The copy raises the TTL only once its cluster time has reached that of the change.
- One unavailable region of either cluster delays the whole table.

## Checks

Faults hit processes, disks, links, racks, clocks and gateways; [the catalogue](../internal/testing/fault/catalogue.go) has their names for `--faults`. Half are followed by another during the recovery, and a quarter last until the table is available again. If a log then awaits the two disks of a destroyed rack, `verify` accepts their loss, and still requires every write.

- `availability`: No call or region operation waits 30 s, each kind succeeds, only a recent fault causes `ErrNoSpace` or `ErrOverloaded`, the latter only at the call's deadline, and three copies are back within 90 s of a fault. With much data, [repair](../docs/background-work.md#repair) begins later than that.

If a log may [await replaced disks](bug-H131-torn-write-beside-replaced-disks.md), the simulation brings them back. Its last check accepts their loss instead.
