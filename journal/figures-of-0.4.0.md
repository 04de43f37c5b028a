# The measurements of releases 0.4.0 and 0.5.0

regiondb is built for one main job: 250,000 reads, 80,000 writes and 130 scans a second, over 4 TB in 8,000 regions on 60 servers. [One comparison](#against-release-040) is of release 0.5.0. The other figures are of 0.4.0, and those of [the last section](#measured-on-release-030) of 0.3.0. The linked journal entries list the runs, and [one entry](targets-of-0.4.0.md) compares the figures with their targets.

## Method

Unless stated, all servers, three coordinators and the load generators run on one otherwise idle virtual machine with 32 AMD EPYC cores, which means one disk and no network delay. Settings are the defaults. Every reply of a workload was checked. None was wrong, and no request of a completed run failed. A range is the lowest and highest of three runs, unless stated.

- A *read* returns one row. It is *slow* if it takes over 10 ms, counted from its scheduled time.
- *p99* is the latency that 99% of the requests stay within. *Calm* percentiles leave out the 5 s after a failure.
- A *crash* is a SIGKILL of the serving process, which its supervisor reports. A *silent machine* is a SIGSTOP of all the server's processes. Like a power loss or a network partition, only a timeout detects it.
- An *echo* takes a read's path, but does no database work.

| Workload | File | Servers | Operations a second | Data |
| --- | --- | --- | --- | --- |
| Young | `kobalt-tenth.json` | 6 | 33,000 | 9 million rows (1 GB) in 800 regions, all in memory |
| Aged | `kobalt-aged.json` | 6 | 33,000 | 450 million rows (45 GB) in 800 regions; 250 MiB of unflushed log a server |
| Deep | `kobalt-deep.json` | 6 | 33,000 | 480 million rows (48 GB) in 96 regions; eight times the memory |
| Racks | `kobalt-zone.json` | 12 in 3 racks | 66,000 | 180 million rows in 1,600 regions, aged |
| Maintenance | `kobalt-maintenance.json` | 12 in 3 racks | 66,000 | The same |
| Dense | `kobalt-dense.json` | 6 | 165,000 | 180 million rows in 4,000 regions, aged; 2,000 clients |

To repeat a run: `regiondb bench --workload workloads/FILE`. [Benchmarking](../docs/benchmarking.md) describes the command.

## Against release 0.4.0

The young workload ran three times on each release, alternately, with `--api native` and `--api bigtable`. The figures of 0.5.0 are of commit 70d3f5ff; [a native comparison with its later fixes](cost-of-0.5.0.md) was too noisy to replace them, and its whole runs took 5% longer than with 0.4.0. The generators dial their gateways on loopback, which omits [two writes of each call](../docs/bigtable.md#resends).

| | Native, 0.4.0 | Native, 0.5.0 | Bigtable, 0.4.0 | Bigtable, 0.5.0 |
| --- | --- | --- | --- | --- |
| Calm read p99, ms | 0.90–1.04 | 1.00–1.05 | 3.4–4.4 | 4.9–6.3 |
| Calm append median, ms | 2.1–2.2 | 2.2 | 3.2–3.3 | 5.0–5.3 |
| Calm append p99, ms | 4.5–5.9 | 4.7–5.0 | 7.0–9.0 | 11.1–13.4 |
| Longest read at the crash, ms | 27–31 | 29–31 | 30 | 32–67 |
| Cores of all servers and coordinators | 3.55–3.76 | 3.70–3.74 | 3.85–3.95 | 3.92–4.01 |
| Cores of the gateways | | | 7.16–7.33 | 8.22–8.55 |

## The main job on 60 machines

[One run](sixty-servers.md#the-release-candidate-of-040) of `kobalt-terabyte.json` put the whole load, from 4,000 clients with TLS, on 10 billion rows (1 TB) for 1,290 s. The 60 aged four-core servers were virtual machines in six racks, on an overlay network with a round trip of at least 2 ms. The final scan read 1 in 20 meters.

The servers used 44 cores. Over the whole run, the read median was 4.7 ms and the p99 45 ms, against 4.6 and 43 for echoes.

| Event | Longest read; write, ms | Worst second's get p99, ms |
| --- | --- | --- |
| None, and no region moves | 324; 322 | 79 |
| A crash | 522; 524 | 156 |
| A silent machine | 270; 301 | 39 |
| Either server returns | 1,098–1,188; 1,122–1,204 | 95 |
| A rack is cut off, 3 s after a slow server's eviction | 4,325; 4,391 | 651 |
| Two of three coordinators are paused for 20 s | 270; 274 | 55 |
| Upgrade from 0.3.0, in 743 s | 6,521; 7,635 | 2,392 |
| Rolling restart; only 11 servers in its 365 s | 2,245; 2,228 | 111 |

In both stalls of over 4 s, one server had taken over so many regions that it held about 300, against a mean of 133. Release 0.3.0 had spread a server's regions over as few as two peers, and an upgrade keeps that placement. Returning regions can stall under 1% of the requests for 1 to 2 s, for an unknown cause. `check-stop` waited for up to two minutes. Five servers were evicted as slow, 19 times in all, while their hosts withheld 8 to 45% of their time.

## 1,000 machines

[One run](thousand-servers.md#the-release-candidate-of-040) of `thousand.json` had 959 one-core servers and five eight-core coordinators on that network, with TLS, 130,000 regions, 40 million rows and 33,000 operations a second. The calm read p99 was 33 ms, and the leader never changed.

| Event | Longest read; write, ms |
| --- | --- |
| A crash | 375; 389 |
| A silent machine, three times | 365–610; 524–684 |
| Twenty at once | 1,901; 1,958 |
| Six takeovers without a fault, in 70 s | Up to 1,012; 836 |

## Failover

A range is [three faults in one run](failover-traces.md#figures), with a final scan of 1 in 100 meters; for the young workload, three runs of 14 s. No healthy server was fenced.

| Fault | Workload | Longest read; write, ms | Slow reads of its regions | Other regions' p99, ms |
| --- | --- | --- | --- | --- |
| A crash | Young | 27–34; 30–31 | 65–96 | 0.8–1.0 |
| A crash, once | Aged | 35; 35 | 144 | 1.1 |
| A crash, once | Deep | 31; 32 | 80 | 0.9 |
| A silent machine | Aged | 86–105; 87–106 | 351–403 | 1.0–1.7 |
| A silent machine | Deep | 74–81; 74–84 | 248–290 | 1.0–1.1 |
| A silent rack | Racks | 158–208; 167–207 | 2,321–4,014 | 1.6–5.7 |
| A silent rack with the coordinators' leader | Racks | 429–459; 439–766 | 6,769–7,073 | 7.6–9.3 |
| Two of three coordinators, for 20 s | Racks | 8–15; 14–21 | | 0.9–1.1 |
| The same for 10 minutes, once | 8 cores, 15,800 operations a second | 38; 49.9 | | 3.0 |
| A silent server among 300, three times \* | 6,600 operations a second | 244–409; 283–431 | 6–21 | 47–53 |

\* Before several fixes of the recovery.

During a rack's repair the read p99 is 3.3 to 5.7 ms. The first second after a return from 20 s of silence has 15 to 20 ms.

With 4,000 clients on a small table, a silent rack cost 1.3 catalog requests a client, and one that was cut off 1.5. The longest reads took 368 and 834 ms.

### On 12 machines

[One run](machine-faults.md#racks-and-leases-from-replicas) had 12 three-core servers and three coordinators in three racks, with TLS and a round trip of 3 ms. 300 clients sent 13,200 operations a second to 18.6 million rows in 1,600 regions. The calm read p99 was 13.4 ms.

| Fault | Longest read, ms | Longest write, ms |
| --- | --- | --- |
| A server is cut off, twice | 178–181 | 183–205 |
| A server loses power | 222 | 218 |
| A rack without the leader is cut off, twice | 281–293 | 307–360 |
| That rack returns | 105–153 | 178–342 |
| Two of three coordinators are cut off for 20 s | 47 | 72 |

### False failovers

No healthy server was fenced in [an hour under each condition](replica-leases.md#an-hour-each), with six servers. Each figure is one run, and the two versions had different machines.

| Condition | Reads | Slow reads | With 0.3.0 |
| --- | --- | --- | --- |
| All nodes on two cores, with up to 100 busy loops | 2.7 million | 2,186 | 4,399 |
| All nodes on one core, with bursts that overload it | 13.2 million | 7.64 million | 7.45 million |
| Separate machines with 1% loss and 20 ms of jitter | 5.4 million | 38,576 | 31,092 |

[On one machine](failover-traces.md#loss-and-jitter) with such loss and jitter, none of 660,000 reads waited for a lease, so the last row probably compares the machines. Twenty stalls of 20 to 500 ms made 14,917 and 21,115 slow reads in two runs, against 10,991 and 24,651 with 0.3.0.

## Planned work

[The maintenance workload](rolling-restart.md#results) restarts all 15 nodes in turn, and then adds three servers. The upgrade has two runs, of which one ended after 88 s.

| Measure | Restart | Upgrade from 0.3.0 |
| --- | --- | --- |
| All nodes, s | 46–50 | 36–37 |
| Longest read; write, ms | 47–53; 45–57 | 52–83; 71–87 |
| Slow reads of 7.5 million | 812–1,937 | 3,752, and 3,510 in 88 s |
| Most regions on a server; the mean is 133 | 174 | 206–209 |
| Copied by the restart | Under 4 KiB | 1.1–1.5% of the table |
| Until added servers have 80% of the mean region count, s | 15–19 | 18 |

A restart's slow reads come mostly while regions return to a server that has just started. In the upgrade, the stopping servers run 0.3.0, which hands all regions over at once. Those seconds have 67 to 75% of the slow reads, and the longest write.

[After a rack returns empty](background-budget.md#repair-after-a-racks-loss), 1.9 GiB has three copies again 16 to 29 s after the crash, under 66,000 operations a second. The read p99 meanwhile is 6.3 to 17.5 ms. The highest figures are from a run in which the host withheld five cores.

## Latency and CPU

[Aged and deep](scan-cost.md#on-aged-and-deep-servers) are one run each of 78 s, with four failures and a final scan of 1 in 100 meters. [The young runs](dense-servers.md#the-young-workload-in-full) have a crash, and precede a change that [shortened long scans](scan-cost.md#the-longest-scans).

| | Young | Aged | Deep |
| --- | --- | --- | --- |
| Calm read p99, ms | 0.98–1.11 | 1.14 | 0.93 |
| Gets' p99 over their echoes' | | 1.13 | 1.20 |
| Calm scan p99, ms | 10.1–11.8 | 11.2 | 10.1 |
| Cores of all servers and coordinators | 3.71–3.95 | 4.89 | 4.43 |
| Slow reads of 1.5 million | 128–328 | | |
| Peak memory of a server, MiB | 523–565 | 6,573 | 971 |

**[The dense workload](dense-request-cost.md#results) with `--tls` is slower**, so twelve servers are not shown to do the main job at this latency. Requests wait for a processor, in the generators too. Twice that load does not fit the machine.

| Three runs with a crash | Dense |
| --- | --- |
| Calm read p50; p99, ms | 0.42–0.46; 5.4–5.5 |
| Calm write p99, ms | 14.7–19.3 |
| Slow reads of 7.5 million | 26,469–37,429 |
| Longest read after the crash, ms | 190–232 |
| Server; generator cores | 12.3–12.7; 8.7–8.8 |
| Peak memory of a server, MiB | 6,250–6,634 |

### Clients that compete

| Work | Conditions | Result |
| --- | --- | --- |
| [A cold start of 4,000 TLS clients](cold-start.md#the-handshakes-stack) | Dense rates, 4 million rows | Get p99 of the first second: 1.7–2.4 s; of the fourth: 12–40 ms |
| Connected clients during such a start | One server on 4 cores, on two machines | p99 8–17 and [39–93 ms](cold-start.md#the-handshakes-stack); 0.5–1.3 when calm |
| [A scan of 96 rows beside 200 concurrent counts](fair-clients.md#results) | 3.84 million rows, three servers on 8 cores | Median 0.32–0.35 ms, p99 8.1–9.1; 0.4 and 0.7 when calm |
| The same beside `import --bulk` | | Median 0.37–0.42 ms, p99 6.9–8.4 |

## The Bigtable API

Plan a gateway core per [4,000 requests a second](#against-release-040). On release 0.4.0, [at 33,000 a second](gateway-speed.md#the-runs-with-the-stubs) through four gateways, from Go's gRPC stubs, the read p99 is 3.3 to 3.7 ms against 0.8 natively. An empty gRPC call has a p99 of 2.3 to 2.8 ms. The median scan takes 23 to 27 ms against 3, mostly in the caller. A crash delays reads no longer than natively, and a silent machine 106 to 112 ms against 88 to 99.

## Changes and a second site

All at 80,000 new rows a second, with one consumer process and no delay between the sites.

| Consumer | Conditions | Lag p99 |
| --- | --- | --- |
| [Change feed](change-log.md#figures) | 8,000 regions on four servers, 8 cores, one run of 90 s | 0.30–0.47 s |
| [`replicate`](change-consumers.md#figures) | 200 regions, both clusters on 32 shared cores | 0.32–0.37 s; 1.6–5.8 on 8 saturated cores |
| `backup --follow` | The same | 1.9–2.3 s; 10.1 on 8 saturated cores |

With only writes, a change retention and its follower cost the nodes 22% more CPU (one run). On a small aged workload the cost was below the noise, which exceeded 10%. A restore replays 180,000 to 265,000 changes a second.

In [one drill](machine-faults.md#the-loss-of-a-site), all 15 machines of a site were destroyed under 20,000 writes a second. Of 1,360,000 acknowledged rows, the second site lacked 4,000 and the continuous backup 5,949.

## Against Cassandra and HBase

`peers/compare` runs six servers of each, with 8 GiB and three copies, on 4 million rows at 8,250 operations a second, which all three hold. One server is silent for 10 s, and later one crashes. [Cassandra 5.0.9](../peers/cassandra/README.md) and [HBase 2.6.4](../peers/hbase/README.md#settings) are tuned and sync their logs. Of [three alternating rounds](cassandra-comparison.md#results), HBase's first is left out: the host withheld 14 cores. One request failed in its second.

| | regiondb | Cassandra | HBase |
| --- | --- | --- | --- |
| Silent machine: longest read; write, ms | 67–82; 67–78 | **11–14; 27–43** | 20,800–24,000; 16,100–20,400 |
| Slow reads until the crash, its return included | 94–119 | 35–311 | 59,000–65,400 |
| Crash: longest read; write, ms | 43–45; 42–45 | **10–15; 24–26** | 5,300–9,800; the same |
| Get p99 before the faults, ms | **0.62–0.66** | 2.6–2.7 | 1.7–1.8 |
| Server cores before the faults | **1.7** | 8.2–8.9; 6.4–6.8 if tuned for that | 5.3–5.6 |

Cassandra wins both faults, because a read asks another replica and needs no takeover; only the silent node's return cost it up to 56 ms. It acknowledges a write after two synced copies, its rows are not linearizable, and its scans are not ordered across partitions.

## Measured on release 0.3.0

That release took 420 to 490 ms for a silent machine, and its block cache held fewer rows. [The journal](figures-of-0.3.0.md) has all its figures with their conditions.

### The main job on 4 TB

`kobalt-4tb.json` ran on the overlay network for 100 s, with 40 billion rows on 160 two-core servers of 4 GiB each. Loading took 669 s, and the servers used 67 cores. The read median was 3.9 ms and the p99 56 ms, against 3.8 and 53 for echoes. The longest read took 274 ms after a crash, and 827 ms with a silent machine. Two cores leave little reserve: the p99 was 4 to 5 s while all clients connected.

### Queries and backlogs

On 2 million compacted rows in memory, a count takes 57 to 65 ns of server CPU a row, and a grouped aggregate 89 to 103 ns. From disk both take 230 to 290 ns. To repeat: `go test ./internal/frontend/bigtable -run '^$' -bench Queries`.

With 32 extra files in the busiest 500 MB regions (`backlog-deep.json`), the p99 of reads rises by 8 to 18%, and that of a scan of 20,000 rows by 46 to 106%.

### Import and export

Rows have four short values. To repeat the first row: `go test ./internal/testing/integration -run '^$' -bench BulkImport -benchtime 1x`.

| Work | Conditions | Million rows a second |
| --- | --- | --- |
| `import --bulk` of CSV | 20 million rows | 2.6–3.7 sorted, 2.3–3.3 shuffled, and 1.1–1.3 beside 1,000 gets a second, whose p99 rises fourfold |
| Plain `import` | 2 million sorted CSV rows, one region | 0.27–0.29 |
| `import --bulk` of other formats | 3 million rows, 12 shared cores, one run each | 1.3 from Parquet columns, 0.9 from exported JSON Lines, 0.56 from exported Parquet |
| `export` | The same | 2.8 as `.jsonl.gz`, 1.9 as CSV, 1.7 as Parquet |

### Backups

A backup of 20 million rows (376 MiB) to a directory takes 42 to 48 million rows a second, and its restore 14.5 to 17.6 million, or 5.6 to 6.4 million beside 1,000 gets a second. A snapshot of 8,000 small regions on 12 servers takes 3 s, and delays a write by up to 23 ms. To repeat: `go test ./internal/testing/integration -run '^$' -bench 'Backup|Snapshot' -benchtime 1x`.
