# Standbys

**Decision.** Each region has a standby on one of the two other servers that hold its files. Every 250 ms the owner sends each such successor one call with the new durable records, changed manifests and a sample of keys. A takeover promotes the standby and reads only the end of the log. A lost standby is rebuilt by a flush. A server that stops cleanly hands its regions to the successors itself.

## Problem

A server's unflushed log is a sawtooth of up to 256 MiB. Release 0.2.0 took 0.6 to 1.4 s to replay 240 MiB, and 0.2 s to load the indexes and filters of each 570 MB region. It then flushed all inherited regions at once, for 3.2 CPU-seconds, while the waiting requests drained. The lease wait hid part of that, and a supervisor now removes that wait.

## Results

The aged run is `kobalt-aged.json` with 30 readings per meter and 1,150,000 aging writes per server: 133 regions and about 213 MiB of unflushed log on each. It moves ten regions, kills a server, and stops another cleanly 6 s later. The deep run is `kobalt-deep.json` cut to four servers of 256 MiB with one region of five million rows each, at 40% of the rate. The whole workloads were not run.

Three alternating runs at 22e6c48 on a 32-vCPU AMD EPYC machine with no other user. The control is the parent commit with feeds and handovers switched off. No request failed and no reply was wrong.

| | Control | Standbys |
| --- | --- | --- |
| Aged kill: first load begun to last region loaded, ms | 383, 340, 671 | 23, 24, 13 |
| Longest read, ms | 406, 353, 710 | 42, 43, 44 |
| Slow reads of its regions | 1,608, 1,354, 2,235 | 134, 129, 634 |
| Read p99 of other regions in the next 5 s, ms | 2.9, 2.7, 8.6 | 5.0, 3.2, 27.0 |
| Aged clean stop: longest get in that second, ms | 1,008, 506, 770 | 38, 29, 46 |
| Aged moves: longest read; write, ms | 10–12; 13–18 | 7–11; 12–16 |
| Slow reads in the whole aged run | 7,117, 3,500, 7,168 | 388, 425, 3,679 |
| Resident memory before the kill, MiB | 546–583 | 958–1,060 |
| Deep kill: region loaded, ms | 28, 18, 23 | 3, 3, 3 |
| Longest read, ms | 49, 36, 42 | 22, 23, 20 |

Every region was promoted, also at the second failure. The host withheld 1 to 2 cores in the third pair.

Two targets were missed. Other regions did not keep a p99 of 3 ms; the probable cause, not isolated, is that twice as many regions flush as in the control. The clean stop exceeded 20 ms, of which promotion took 22 to 29. Promotion has since moved to before the reads stop, which was [timed only on young servers](asynchronous-journal.md#after-the-changes-for-overload).

## Costs

From one server of the aged run above with 216 MiB of log, on a shared machine, without faults.

| Resource | Cost |
| --- | --- |
| Memory | 321 MiB for 133 standbys, against 320 MiB for its own memtables and request ids. The block cache gives up all of it. The indexes and filters of large files [are left on disk](index-memory.md#standbys); the runs above still loaded them. |
| CPU | 6.8% of a 20 s profile, or 0.027 cores: applying 4.2, sending 1.2, retaining 0.8, expiry and warming 0.6. Two thirds of applying is the skiplist search, which misses the processor cache. |
| Network | By construction, a third remote copy of each record and four calls a second per successor. No sync. |
| Flushes | 272 after one kill: its 134 regions, and those whose standby it had. |
| Balance | Among 60 servers, one successor gets 15 of 134 regions where the mean is 11. Assignment by load gave each 11 or 12, and avoided a busy server. |

Standbys and the server's own memtables together stay within the 45% of the engine's memory that memtables alone could take before. Above that, the larger standbys are dropped, which makes their owners flush. Unacknowledged records take at most 4%, and then their feed stops. No write ever waits for a standby.

## Options

Only the chosen ones were built. The figures of the others are derived.

| Question | Option | Assessment |
| --- | --- | --- |
| Source of the records | **The owner streams them** | Independent of where the log is. |
| | Successors that already hold the log | Saves the network copy and the 2% of sending and retaining, but not the inserts or the memory. A segment has two peers, so each would take half of a failed server's load instead of a twelfth, and would need all of its files. The log could no longer leave a lagging peer. A replica also does not know which records have three copies. |
| | A smaller log | At the control's 1.6 to 3.2 ms per MiB, 20 ms allow 6 to 12 MiB: a flush of under 100 KiB from each region, more than once a minute. A cap of 32 to 64 MiB already raised simulated write amplification to between 8 and 10. Files would still open cold. |
| | Keep the records unparsed until the takeover | Saves most of the CPU, but inserts are half of a replay. |
| Choice of the successor | **Rendezvous hashing over the replica set** | No stored state, so a new leader knows it too. A disagreement costs a replay, so the owner now [reports its choice](#under-churn). |
| | Stored in the manifest, by load | Better balance, for a manifest commit per change. |
| Starting a standby | **Flush the region** | No code that reads a live log. Inherited regions need that flush anyway. A feed that starts with its region needs none. |
| | Replay the live log | The first design. After one failure, every peer's whole log would be read again, with truncation racing against it. |
| Hot blocks | **One key in 64 requests, read on the standby** | The sample existed for splitting by load. Keys survive a compaction, and block numbers would not. Its gain in latency was not measured alone. |

A server runs these flushes one at a time, from 400 ms after the feed's start, or [two at once after 100 ms](overlapping-failures.md#replacing-standbys) while a further failure is likely. A second failure before a region's turn replays that region. The scheduler flushes inherited logs after a random 3 to 9 s, for regions without a successor.

## Safety argument

A cold open is a function of the stored manifest and the recovered logs. The claim is that a promotion computes the same function, so leases, fencing and the three copies need no change.

1. A standby is always one committed manifest plus every record from that manifest's flushed sequence number up to its own. Records are dense, and a gap discards the standby.
2. It receives only records that have three copies. Recovery never discards those. So its records are a prefix of the region's records in the final log.
3. Each update names a log position below which the feed has sent everything. The position is read before the records, and a record enters the feed under the same lock as the log.
4. A promotion adopts the manifest of the assignment, checks that the decided log reaches that position without a gap, and replays from there with the code of a cold open.
5. Nothing else reads a standby, and no truncation, repair or recovery decision counts it.

Each rule that closes a counter-example below is in the mutants or in the comparison with the reference model, which feeds and promotes standbys at random.

| Counter-example | Rule |
| --- | --- |
| A fed record is discarded by recovery | Only durable records are fed. |
| The owner flushes and truncates its log after the last update | The promotion adopts the stored manifest, and reads the request ids of every new file. |
| A flush ends inside the standby's memtable | The standby freezes at the owner's sequence number. Any other boundary discards it. |
| A standby is promoted with a frozen buffer. Its flush drops the inherited log, as the first flush always did, and a second crash loses the other buffer. | The log stays until the flushed sequence number reaches the last inherited record. |
| The owner forgets a request id that the standby never saw, and a late retry applies twice | The standby adopts the floor and the forgotten ranges. |
| Schema change, clock repair or ingestion | All three commit with an empty memtable. An update takes the manifest and the records at one instant, so the manifest arrives first, and resets the clocks as a cold open would. The id of an ingestion is only in its file. |
| A timed-out update arrives after its retry, and brings back a clock from before a repair | Updates are numbered. |
| Split or merge | The results have new region ids, so no standby matches. |
| The region has had another owner since | The standby's epoch must be that of the previous owner. |
| An operator accepts the loss of records that the standby holds | The standby is refused, because its rows would have no durable copy. |
| The standby holds records of an undecided tail. It could start, and a later cold open would skip them and apply the next log. | Refused by the same check. So a cluster with fewer than three live machines often replays. |

## Clean stops and moves

A clean stop used to be a recovery without the waits: close, finalize the log, surrender, fence, expire, assign. Now the owner finalizes the log while it still serves reads, and commits the new routes as in a move, with its log left in the manifests. The successors promote their standbys before that, so reads stop only for the transaction and its delivery. Whatever fails is left to recovery.

The first version broke the test that a restarted cluster keeps its assignment: each stopping server passed its regions to the next. A server now refuses regions for 100 ms before it offers its own, and offers none without a leader.

A single move keeps its final flush, because inheriting a live log would tie that log's truncation to another server. Its target holds a standby without a feed, so it opens only the last small file.

### Why a clean stop misses 20 ms

A write waits for five metastore calls in sequence, and a read for the last two. Log lines traced three stops under `kobalt-tenth.json` with three readings per meter, on 11 vCPUs. These are local figures: other work saturated the machine's remaining processors and its disk, so that the longest append of a calm second took 24 to 39 ms. They show the order of the steps, and are two to three times those of an idle machine.

| Step | Metastore call | Done for the last of five successors, ms |
| --- | --- | --- |
| The log closes, from 0 ms | Commit its final state | 17, 9, 23 |
| The successors prepare | Read the manifests | 23, 14, 26 |
| They promote the standbys, and fetch the log's end once per region | Read the log's state | 31, 27, 35 |
| Reads stop, and the routes change | One transaction per successor | 46, 40, 58 |
| The successors see the routes | Read the manifests again | 59, 67, 58 |
| The regions open | | 67, 77, 62 |

No step dominates. Two changes were tried in alternating runs, with no failed request or wrong reply. Their ranges overlap the control's, so neither was committed; this noise would hide a gain of a few milliseconds.

| Version | Data on disk: longest get; append, ms | On a memory file system |
| --- | --- | --- |
| Control | 61, 59, 34; 81, 91, 88 | 44, 95, 100; 73, 106, 79 |
| The owner holds writes from the closing of its log. Otherwise it refuses them until the reads stop, and a client backs off for a quarter of the time that it has waited. | 40, 33, 68; 73, 59, 101 | 49, 65, 45; 115, 84, 65 |
| The same, with one transaction for all successors | | 54, 61, 76; 65, 87, 76 |

Not built: the owner could send the manifests and the log's final state with its request to prepare, which saves two reads. The second read of the manifests is what proves ownership, so removing it needs a new safety argument.

## Under churn

Where some machines are always slow, the holders of a region change every few seconds, and [standbys were missing](bug-H1005-regions-without-standbys.md) when they were needed. `TestRegionsKeepStandbysUnderChurn` has 20 servers and 240 regions with writes. Every 1 to 5 s a machine becomes slow or a server crashes, and recovers three steps later. Each row is six seeds of 40 steps, in simulated time, and adds to the one above. Evictions were handovers then.

| | Region-seconds with a standby | Recovered regions without one, of about 1,490 | Flushes |
| --- | --- | --- | --- |
| Before | 89.4 to 91.3% | 120 | 4,616 |
| The owner reports the standby's server, keeps a usable standby, and never awaits a restart | 95.4 to 96.3% | 68 | 4,740 |
| A region without a healthy holder has its standby on any healthy server; a restart is awaited after a single failure | 98.1 to 98.6% | 52 | 5,055 |
| The owner prefers holders of most of the files, and the leader no longer checks that | 98.0 to 98.6% | 13 | 5,057 |

The test's files are so small that a holder often lacks most of their bytes, which overstates the last step. The copied bytes rose from 3.1 to 4.4 MB.

- **The report** is up to 2 s old, and a standby outlives its feed by 8 s. So the old standby is valid until the leader knows of the new one, and one feed for each region is enough. Without a report, as after an election, the leader computes the successor.
- **A usable standby stays** for 10 s after another server has become the successor, and then until the turn of its flush. That gains only 0.5 points above. It matters when the flushes take over 8 s, as for thousands of regions.
- **The wait for a restart** was first removed, but a restart of 2 s then copied files. It now applies only while no server is slow and at most one is down.
- **The flush's step of the background budget** was in the class of moves, behind a chunk of every copy and preload. It is now in that of flushes. This was not measured.
- **A clean stop** hands a region to a server outside its replica set if that has the standby, and changes the set as a recovery does.

**Real processes do not show the gain in time.** Six servers with 70 MiB of log each shared four cores; two were throttled, and a third was killed 12 s later. Its longest read was 18, 31 and 41 ms before, and 46, 39 and 43 after, in alternating runs. Two later runs, with evictions by a fence, replayed no region at the kill, although 17 went to a server without their files. But their two evictions were under 0.2 s apart, so 16 and 17 regions of the second had no standby yet, and reads took up to 594 and 743 ms.

| Not built | Reason |
| --- | --- |
| An eviction that waits for the standbys after the previous one | The slow server would delay all its reads for another second or two, to save a third of them 600 ms |
| A standby on both other holders | No gap after one failure, but another 7% of CPU time and 320 MiB, always |
| A standby that stays for good | A restarted server would keep none, and its peers up to twice their share |
| The successor in the manifest | A commit for each feed that starts without a flush |
| The leader asks the holders at the takeover | The plan would wait for the slowest of them |
| A replay that skips the flushed start of the log | The oldest of several regions needs nearly all of it. On 60 machines a replay took 250 to 400 ms. |

### The share of a successor

One server had 298 regions, 2.2 times the mean. The planner alone does not get there: after 3 to 9 of 60 servers had failed in turn, with 0 to 7 racks, the highest count was 1.15 to 1.36 times the survivors' mean in the median of 30 draws, and 1.59 at most. The likely cause is a returning server: it owned nothing, so it received the regions without a healthy holder, and then its own. The choice by load now counts the regions that are to return, the standbys of such regions are spread by hashing, and a clean stop respects the limit of 1.45 times.

A recovery [no longer applies that limit](overlapping-failures.md#the-limit-of-a-successor). It could not hold for a region with one healthy holder. If two servers of a copyset are absent, the third owns all of its regions, which are half of a share.

## Limits

- Rolling restarts do not wait for standbys. `regiondb_regions_with_standby` shows when they are back.
- A standby expires 8 s after its last update, so a recovery that waits longer replays.
- Sustained bulk writes pay for each memtable insert twice.
