# The tail of unaffected reads in a herd

**Result.** With 60 servers and 4,000 clients on one machine, the goal of 10 ms for unaffected reads was missed in release 0.2.0, mostly in the generators and the kernel. No server setting was changed for it. Herds are now measured [on separate machines](sixty-servers.md), and [cold starts](cold-start.md) are cheaper.

## Problem

`herd.json` meets its counts of catalog requests, but reads of unaffected regions had a p99 of 74, 12 and 840 ms after the kill, the pause and the cold start. The goal is 10 ms. All figures below are local, one run each, with a shortened workload.

## Calm

Before any fault, the read p99 is already 14 to 27 ms. The 60 servers use 13 to 16 cores for 49,000 operations a second, with 400,000 context switches a second.

Each server has 130 writes a second, so nearly every write is a batch by itself: two round trips and three syncs, 24,000 syncs a second on one disk. Replication is about 40% of the servers' CPU, and the scheduler and its monitor thread are 28%. Their threads wait 23 to 78 seconds a second for a core, while 8 to 17 cores are idle.

| Variant | Server cores | Calm get p99, ms |
| --- | --- | --- |
| Four processors a server | 13.4, 15.3 | 14, 16 |
| Two | 13.9 | 24 |
| One | 13.7 | 115 |
| Four, with time slices of 0.1 ms | 12.9 | 12 |

I expected fewer processors to save a third of the CPU. They save nothing here, because the cost is in the kernel: waking a halted virtual core, and the disk. Short slices were within the noise and were not kept. Longer log batches would help only if they lasted tens of milliseconds, which every write would then wait.

## The kill

When the routes arrive, each generator applies them for 150 clients, at 200 µs each, and sends about 600 waiting requests, all on one thread. That stalls its other requests for 50 to 100 ms, which is over 1% of the 5 s window. Real clients would each have their own core.

Every request for the dead server dials it once more, which costs 1.1 core-seconds over the outage. It is spread evenly and does not cause the stall, so a delay between dials was not built: it would also delay requests after a partition heals.

## The cold start

No read is unaffected: each needs a new connection, and each client's first one needs the catalog. Within seconds 240,000 connections close and as many open, and the machine has no idle time. Dialing is 22% of the generators' CPU, closing 13%, handshakes 6% and the catalog 10%. The catalog's part was [reduced](catalog-range-map.md#the-first-load); the rest is the kernel's.

The goal stays missed on one machine. [final-measurements.md](final-measurements.md) has the last runs.
