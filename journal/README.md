# Journal

One entry for each key decision. It opens with the decision or result that stands, and then has the problem, every option tried with its numbers, and the reason for the choice. Those parts describe the code as it was; [the docs](../README.md#documentation) describe it as it is.

Commits are named by their hashes on `main`. Release 0.2.0 is e5c712c. Commands have the package paths of their commit: f1e074f moved the packages into [their groups](../docs/architecture.md#packages).

## Bugs

Each `bug-ID-NAME.md` records one bug: who found it, its symptom, cause, fix, test and cost, and the attempts that failed. The id's letter is its class.

| Class | Meaning |
| --- | --- |
| L | Lost data |
| V | A vulnerability |
| W | A wrong answer |
| H | A crash, hang or outage |
| B | Another broken promise |
| K | Known from the journal or the history before it had a reproduction |
| T | A test that was weakened, or that missed a bug |

The `Status:` line says `fixed`, `open` with what remains, `limit` for a wait or refusal that must stay and that the manual states, `unfixable` with its proof, `not reproduced` with what was tried, or `cannot happen`. The README lists the [open and suspected bugs](../README.md#known-issues). [Checks that were weakened or missing](restored-checks.md) has most of class T.

## Engine

- [Memtable: folded versions, a skiplist and a hash index](memtable.md)
- [The cost of a write in the engine](write-path.md)
- [Gets: filters, complete rows and pinned partitions](get-filters.md)
- [Indexes and filters: one partition per key range](index-memory.md)
- [A get that misses the cache](disk-reads.md)
- [Scans: packed rows, runs and the order of cursors](scan-merge.md)
- [Short scans over many files](short-scans.md)
- [Wide rows and long histories](wide-rows.md)
- [Stored bytes: transposed blocks](stored-bytes.md)
- [Columnar blocks and key runs](columnar-blocks.md)
- [Runs, patches and time ranges in the merge](runs-and-patches.md)
- [The speed of reads from columnar files](read-speed.md)
- [The speed of columnar blocks](speed-of-columnar-blocks.md)
- [The targets of sorted file 4 and time windows](targets-of-sorted-file-4.md)
- [Block cache: segments that the collector frees](block-cache.md)
- [Choosing compactions](compaction-policy.md)
- [Reads over a backlog of files](merged-backlog.md)
- [One budget for background work](background-budget.md)
- [Time windows, and the limits of a small machine](time-windows.md)
- [Pacing flushes and compactions](background-pacing.md)
- [Spreading flushes, compactions and splits](background-spreading.md)
- [Reclaiming deleted and expired data](reclaiming-space.md)
- [The read point is a logged timestamp](region-clock.md)
- [A region's clock and its duplicate detection are types of their own](region-clock-and-dedup-types.md)
- [Timestamps that hid writes, and restores that showed expired cells](hidden-writes.md)
- [Refusing writes that a server timestamp would hide](timestamp-origin.md)
- [Cluster time](cluster-time.md)
- [Cluster time still steps back](monotonic-time.md)
- [Request ids that need no correct clock](request-ids.md)
- [Raising a limit without restoring cells](schema-changes.md)

## Replication

- [The log is one byte stream; segments are only metadata](log-segments-and-recovery.md)
- [A log tail with fewer than three copies stays undecided](undecided-tail.md)
- [An unknown outcome ends its row in a batch](batch-order.md)
- [One journal per store, and paced batches](log-group-commit.md)
- [The latency of a write on a slow network](write-latency.md)
- [Fewer wake-ups per request](asynchronous-journal.md)
- [When a write with `RWF_DSYNC` counts as durable](durable-appends.md)
- [Large records in a shared log](large-records.md)
- [Replicating and collecting files](file-store.md)
- [A removal ignored files that were synced and not yet committed](removal-and-uncommitted-files.md)
- [Full disks and lost blocks](full-disks.md)
- [No write on a disk that may be a missing mount](provisional-disks.md)
- [The known losses and wrong answers of 0.6.0](known-losses-of-0.6.0.md)
- [The rate of repair](repair-rate.md)
- [Replica sets from a ring of copysets](copysets.md)
- [Keeping copies in distinct racks](rack-placement.md)

## Coordination

- [The metastore's start gate](start-gate.md)
- [Restarts with a coordinator absent](absent-coordinator.md)
- [Metastore writes with unknown outcomes](unknown-outcomes.md)
- [Leases and failure detection](leases.md)
- [Certificates: reload and renewal](certificates.md)
- [The supervisor](supervisor.md)
- [Datagram heartbeats](datagram-heartbeats.md)
- [Leases from the log's replicas](replica-leases.md)
- [Partial partitions](partial-partitions.md)
- [The order of recovery](recovery-order.md)
- [Tracing the failovers that missed their targets](failover-traces.md)
- [A takeover in one small transaction](constant-time-takeover.md)
- [Why a crash slowed the survivors' regions](crash-herd.md)
- [A failure at peak load](failover-at-peak-load.md)
- [Slow machines](slow-machines.md)
- [Slow coordinators](slow-coordinators.md)
- [Slowness by waiting time](slowness-by-waiting-time.md)
- [The silence timeout on hosts that withhold time](silence-timeout.md)
- [A rack's failure beside evictions](overlapping-failures.md)
- [One health state and one decision](server-health.md)
- [One client's scans and the others](fair-clients.md)
- [Opening regions without a command](opening-regions.md)
- [Standbys](standbys.md)
- [Admission of replays](replay-admission.md)
- [A cold cache after a failover](cold-failover.md)
- [When the balancer acts](balancer.md)
- [Full and hot servers hand regions to their holders](moves-without-copies.md)
- [What reads wait for in a return or a clean stop](stalls-of-moves.md)
- [Regions return to a preferred owner](preferred-owners.md)
- [Retrying administrative requests](admin-retries.md)
- [Rolling upgrades](rolling-upgrade.md)
- [One earlier release](one-earlier-release.md)
- [A restart that clients do not notice](rolling-restart.md)
- [Clients connect before a server's regions return](returning-servers.md)

## Network and clients

- [Control messages use frames, not gRPC](control-over-frames.md)
- [Rows belong to the caller](row-ownership.md)
- [The cost of one unbatched request](rpc-read-path.md)
- [An event loop for client connections](event-loops.md)
- [A server's CPU at ten times the load](request-cpu.md)
- [Every part of an operation's CPU time, and its floor](request-cpu-floor.md)
- [An independent check of the event loop](event-loop-check.md)
- [How many processors a node uses](processor-share.md)
- [The CPU time of an idle node](idle-cost.md)
- [Overload](overload.md)
- [Goodput under overload](goodput.md)
- [The targets for overload, hot spots and returning servers](overload-targets.md)
- [Refusing reads before gRPC parses them](gateway-shedding.md)
- [Admission by memory](admission.md)
- [The memory ledger](memory-ledger.md)
- [The catalog's range map](catalog-range-map.md)
- [When a client's catalog poll returns](client-catalog-polling.md)
- [One client of the coordinators, one suspect table and one backoff](peers-and-retries.md)
- [The client declares its own types](client-api.md)
- [How the client hands out rows](client-row-decoding.md)
- [The client's share of a scan](client-scans.md)
- [Long scans in the Go client](long-scans.md)
- [The other slowdowns of 0.6.0](short-reads-and-exports.md)
- [Compact scan pages](compact-pages.md)
- [A cold start of 4,000 TLS clients](cold-start.md)
- [Client calls that the workloads do not stress](client-paths.md)
- [The client's cost of a request, and of a late one](client-cost.md)
- [The calm tail at ten times the load](calm-stalls.md)
- [Garbage collections beside requests](collections.md)
- [Aggregates and many ranges reuse the scan](queries.md)
- [Schemas, and the servers' part of a query](typed-queries.md)
- [Keys that do not fit the schema](other-keys.md)
- [The client sends a zone's rules](zone-rules.md)
- [Authorizing a call before its handler](authorizing-first.md)

## Front ends

- [The SQL engine: its parser, its plans and its comparison with PostgreSQL](sql-engine.md)
- [A statement's tree must account for its tokens](sql-token-accounting.md)
- [A query that does not fit starts again with a slower plan](sql-fallback-plans.md)
- [SQL's speed beside PostgreSQL, DuckDB and the main job](sql-speed.md)
- [PostgreSQL's protocol and catalog in the gateway](postgres-port.md)
- [The Bigtable adapter](bigtable-adapter.md)
- [Aggregate families](aggregate-families.md)
- [The gateway and resends](gateway.md)
- [The operator declares the path to a gateway](declared-paths.md)
- [Cookies identify Bigtable calls](bigtable-cookies.md)
- [The main workload through gateways](gateway-speed.md)
- [Filters on a row above the reply limit](wide-row-filters.md)
- [Memory of Bigtable calls](bigtable-memory.md)
- [A change stream's token is a clamped cursor](change-streams.md)
- [Import: sorted runs instead of hash shards](bulk-import.md)
- [Import checks everything before it writes](import-checks.md)
- [Import refuses instead of guessing](import-refusals.md)
- [Import parses speculatively, and checks and ingests by key range](parallel-import.md)
- [How an import maps its columns to a schema](import-column-mapping.md)
- [What a resumed import knows before its first write](resumed-imports.md)
- [Export scans on one goroutine and encodes on many](export.md)
- [Ingestion: the owner writes the file from a stream of mutations](ingestion.md)
- [Snapshots are manifests without an owner, cut under a short hold of writes](snapshots.md)
- [A backup exports a snapshot, and a restore imports one](backups.md)
- [The change log is ordered by change time, and restores start from periodic snapshots](change-log.md)
- [Which snapshots precede cluster version 3](replay-base-version.md)
- [A continuous backup is a tree of segments, and a second site applies repeatable rounds](change-consumers.md)
- [Reading a row above one reply atomically](pinned-rows.md)
- [Guards on destructive commands](destructive-commands.md)
- [The console's health line, traffic and refresh](console.md)
- [The audit log](audit-log.md)
- [An alert is identified by its cause](alerts.md)

## Correctness checks

- [Checking the promises from outside](promise-checking.md)
- [Checking that safety rules have tests](safety-mutants.md)
- [The seeded simulation](simulation.md)
- [One fault catalogue, and the faults that the checks missed](fault-catalogue.md)
- [Checks of racks, copies on the disks, and invariants](copy-audit.md)
- [An independent check of the promises](promise-check.md)
- [The checks of release 0.6.1](checks-of-0.6.1.md)
- [The caveats of the manual](caveats.md)
- [What the manual leaves out](manual-for-users.md)
- [Late and repeated messages between servers](late-messages.md)
- [Faults on separate machines](machine-faults.md)
- [Which test covers which rule](test-coverage.md)
- [Cutting a local node off without privileges](local-partitions.md)

## Code

- [Package boundaries and the size of the tree](package-boundaries.md)
- [What the control plane did twice](control-plane-size.md)
- [One mechanism for each job in the data plane](data-plane-mechanisms.md)

## Measurements

- [The load generator](load-generator.md)
- [The baseline](baseline.md)
- [The whole workloads at production depth](production-depth.md)
- [Load per server core](server-capacity.md)
- [Five times the load and the regions per server](dense-servers.md)
- [What a request costs on a dense server](dense-request-cost.md)
- [Data ten times the memory budget](larger-than-memory.md)
- [Scanned rows per server core](scan-cost.md)
- [The engine against Pebble](pebble-comparison.md)
- [A fair HBase to compare with](hbase-comparison.md)
- [A fair Cassandra to compare with](cassandra-comparison.md)
- [The main job on 60 machines](sixty-servers.md)
- [Four terabytes](four-terabytes.md)
- [Four terabytes on sixty servers](four-terabytes-on-sixty.md)
- [Where the time goes](where-the-time-goes.md)
- [The tail on sixty servers](tail-on-sixty-servers.md)
- [The tail at ten times the load](tail-of-the-slice.md)
- [The national target](national-target.md)
- [A thousand machines](thousand-servers.md)
- [A review of the fixes of 0.6.0](review-of-0.6.0-fixes.md)
- [A review of the storage engine of 0.6.0](review-of-0.6.0-storage.md)
- [A review of the last changes to failover in 0.6.0](review-of-0.6.0-failover.md)
- [A review of the last changes to columnar blocks and SQL in 0.6.0](review-of-0.6.0-blocks-and-sql.md)
- [The main job on the way to 0.6.0](main-job-towards-0.6.0.md)
- [The time of every feature, against 0.5.0](feature-times.md)
- [The cost of the fixes after 0.6.0](cost-of-fixes-after-0.6.0.md)
- [The last comparison of 0.5.0 with 0.4.0](cost-of-0.5.0.md)
- [Failing simulation seeds of 0.5.0](failing-seeds-of-0.5.0.md)
- [Failing simulation seeds of 0.6.0](failing-seeds-of-0.6.0.md)
- [Intermittent failures of the metastore's tests](intermittent-metastore-tests.md)
- [The measurements of releases 0.4.0 and 0.5.0](figures-of-0.4.0.md)
- [The targets of release 0.4.0](targets-of-0.4.0.md)
- [The measurements of release 0.3.0](figures-of-0.3.0.md)
- [The measurements of releases 0.1.0 and 0.2.0](final-measurements.md)
- [The tail of unaffected reads in a herd](herd.md)
