# Fewer wake-ups per request

**Decision.** No request makes an ordinary blocking system call unless it needs the disk for a read. The journal writes with `O_DIRECT` and `RWF_DSYNC` through Linux AIO, submitted by a thread of its own. The sender and the journal wait in the network poller. A get reads a block that is in the page cache on its connection. A calm server keeps two processors.

The goal of 2.8 cores for `kobalt-tenth.json` is **missed**. The variants that come closer let a disk stall reads, or slow writes down.

## Problem

In 0.2.0 a write cost 414 µs of server CPU and 8 context switches, and the mix 137 µs, against an estimated floor of 60. On a lightly loaded virtual machine, waking a thread costs more than serving a get. Each ordinary system call wakes the runtime's monitor thread, which then polls every 20 µs; that alone was 23 µs of the 137. Each channel send, condition signal or runtime timer also wakes an idle thread.

## Against 0.2.0

`kobalt-tenth.json --no-faults` on an idle virtual machine with 32 AMD EPYC cores, all data cached, three alternating runs. Rate scale 1 ran for 8 s after 10 s of warm-up, and 10 for 5 s after 4. Each commit used its own generator, so the read latencies at rate scale 1 do not compare the servers.

| Rate scale | Commit | Server cores | Get p99, ms | Append p99, ms | Send lag p99, ms |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.2.0 | 5.17, 5.05, 4.96 | 1.25, 1.22, 1.25 | 4.5, 4.5, 4.4 | 0.62, 0.60, 0.62 |
| 1 | 22e6c48, with standbys | 3.51, 3.20, 3.61 | 1.11, 1.01, 0.84 | 8.9, 8.6, 4.2 | 0.45, 0.49, 0.13 |
| 1 | The same on one processor | 3.28, 3.13, 2.84 | 1.22, 1.42, 1.27 | 5.0, 9.1, 9.0 | 0.15, 0.54, 0.50 |
| 1 | 22e6c48, `--echo` for 4 s | 1.74, 1.70, 1.74 | 0.47, 0.48, 0.52 | | 0.07, 0.06, 0.14 |
| 10 | 0.2.0 | 12.5, 12.8, 12.9 | 24, 11, 11 | 69, 35, 23 | 9.4, 3.9, 7.3 |
| 10 | 22e6c48, with standbys | 12.4, 12.8, 12.9 | 15, 12, 7.7 | 58, 60, 27 | 5.1, 4.1, 2.5 |

At rate scale 10 **no gain is shown**, and the goal of 10 cores and 5 ms is missed: busy threads had few wake-ups to save.

The four runs with an append p99 near 9 ms had half the kernel worker time, so their server cores are probably too low as well. The probable cause: the worker that completes an AIO write is bound to the CPU of the disk's interrupt, which on a machine of that type is the last, and a generator was spinning there without yielding. The generator now avoids that CPU and yields again; that was not measured on the idle machine. If this is the cause, any busy thread on that CPU can delay the journal, and `pwritev2` on the thread would avoid it.

## Each change by itself

`kobalt-tenth.json --no-faults --warmup 3s --duration 4s --generators 1` at fb7a729, with standbys, on an idle virtual machine with 32 AMD EPYC cores; three alternating runs. The 9.3 million rows were in the page cache, and the block cache was still filling. `REGIONDB_VARIANT` selects a row there; d2139fd removes it. Kernel workers complete AIO writes, and their time is not in any process's.

| Variant | Server cores | Kernel workers, cores | Context switches, thousands a second | Append p50, ms | Append p99, ms |
| --- | --- | --- | --- | --- | --- |
| None of the changes (`cached,runtime,queued`) | 5.22–5.48 | 0.19–0.21 | 91–93 | 2.5–2.6 | 4.3–4.5 |
| **All of them** | 3.79–4.07 | 0.38–0.41 | 47–48 | 2.3–2.4 | 4.0–4.9 |
| Page-cache reads from the queue (`queued`) | 4.38–4.65 | 0.38–0.44 | 64 | 2.4–2.5 | 4.0–4.7 |
| The thread calls `pwritev2`, as without AIO (`thread`) | 4.09–4.46 | 0.17–0.19 | 63–66 | 2.4–2.6 | 4.1–4.8 |
| Channels and runtime timers (`runtime`) | 3.92–4.20 | 0.34–0.37 | 48–51 | 2.4–2.6 | 4.2–4.6 |
| `io_submit` on the goroutine (`inline`) | 3.58–3.75 | 0.37–0.42 | 39–41 | 2.2–2.3 | 3.8–4.2 |
| Batches every 3 ms (`long`) | 3.37–3.66 | 0.26–0.33 | 43–44 | 2.8–2.9 | 4.9–5.2 |
| One processor (`single`) | 3.04–3.12 | 0.34–0.43 | 35–36 | 2.2 | 4.3, 4.4, 60 |
| Huge pages for the heap (`huge`) | 3.79–3.94 | 0.37–0.41 | 48–49 | 2.4 | 4.2, 4.5, 77 |
| Reno instead of BBR (`reno`) | 3.78–3.91 | 0.37–0.41 | 48–49 | 2.3–2.4 | 4.0, 4.3, 87 |

In the three runs with a p99 of 60 ms or more, the generator's lag p99 was 37 to 60 ms; the cause is unknown. In all others the get p99 was 1.0 to 1.3 ms.

- **AIO against `pwritev2`** mostly moves work to kernel workers. With those counted, the ranges overlap.
- **The poller's wake-ups** show no gain in CPU: the ranges overlap. They save about 0.1 ms of a write's median.
- **Inline `io_submit`** was the first design (610ea97, replaced in f5bd5d9). I assumed that `RWF_NOWAIT` makes the call non-blocking. On a file system frozen for 2 s it blocked, kept its processor, and a garbage collection stopped the whole process for 1.9 s. From the thread, that collection takes 1.5 ms. ext4 also does not refuse a write that changes the modification time, which may wait for its journal.
- **One processor** saves a fifth. But nothing then polls the network during a flush, a compaction or a blocking call, until the monitor intervenes after up to 20 ms. These runs had hardly any such work, and a server with 67 GB always has. `GOMAXPROCS=1` selects it.
- **Longer batches** break the goal for the write p99.
- **io_uring was not built.** It completes a request on the submitting thread, which by then may run another goroutine's `fdatasync`, and containers commonly forbid it.

Not timed by itself: a connection now reads a second time only while an unanswered call watches for its end. Before, one queued request set that for good.

## What remains

A profile of 9e65c62 on a shared machine: sending 25%, scheduler and poller 17%, gets in the engine 13%, the journal 11%, applying writes 7%, receiving 5%, scans 3%, standbys 2%. The monitor thread fell to 1%. The overlay's wrapper, admission and clock reads were too small to be worth a change; in an earlier profile, all clock reads together had 0.4%. A server gets a request every 180 µs, so most still wake a thread and find its caches cold.

With 8,000 writes a second alone, on six virtual machines of two cores, a write took 4.9 context switches and 17.3 system calls (one sample of 3 s). The figures of 0.2.0, 8.0 and 15.2, are from a single machine. The added calls are non-blocking ones on event descriptors.

## After the changes for overload

Three alternating runs on an idle virtual machine with 32 AMD EPYC cores, with 9 million cached rows. [Turns for all connections](overload.md#a-second-collapse-on-one-core) show neither a gain nor a cost.

| `kobalt-tenth.json` | | 6380a83 | 626bea8 |
| --- | --- | --- | --- |
| 8 s, with a clean stop in the last second | Server cores | 4.30, 3.96, 3.82 | 4.17, 4.01, 4.11 |
| | Read p99, ms | 1.61, 0.95, 0.92 | 1.09, 0.97, 1.03 |
| | Longest get of that second, ms | 23, 17, 14 | 24, 11, 17 |
| | Longest append of that second, ms | 37, 27, 31 | 32, 30, 32 |
| `--rate-scale 10` for 5 s | Server cores | 13.4, 13.1, 13.0 | 12.9, 13.1, 12.9 |
| | Read p99, ms | 22.9, 9.0, 11.6 | 15.7, 11.3, 9.4 |
| | Send lag p99, ms | 9.3, 3.1, 4.1 | 7.0, 3.6, 3.6 |
| The whole file, with its crash | Server cores | | 3.71, 3.58, 3.53 |
| | Calm read p99, ms | | 0.98, 0.89, 0.86 |
| | Longest read after the crash, ms | | 29, 32, 32 |
| | Slow reads of its regions; of the run | | 85, 93, 89; 222, 211, 343 |

A new profile at rate scale 1 had no hot spot: sending 24%, the scheduler and poller 25%, reads 15%, applying writes 8%, receiving 5%. System calls are 55% of all. The one large saving left is the second thread's wake-ups. An event loop for client connections on one goroutine might avoid them and keep two processors; it was not built.

## Costs

- A replay or a scrub reads the journal from the disk, not from the page cache. This was not timed.
- A read that fails verification is repeated without the page cache before it counts as damage.
- Reading from the page cache on the connection needs `cachestat`, since Linux 6.5. A get that reads the disk through the page cache still wakes the monitor; with `--bypass-page-cache` it uses AIO.

## Durability

A virtual machine's power loss usually keeps direct writes whether or not they were flushed, so [those runs](machine-faults.md) cannot show the flush. It was counted instead, on ext4 on a private loop device with a write-back cache. The device's count of completed flushes rose during each of 5,000 appends, by 5,014 in all. Without `RWF_DSYNC` it stayed at 0. On six servers under load, 3 s had 17,429 journal writes and 17,579 flushes.

The appender's tests passed on ext4 with and without a journal, on tmpfs, on ramfs (no `O_DIRECT`, so `fdatasync`) and with AIO disabled. XFS, Btrfs and macOS were not run.
