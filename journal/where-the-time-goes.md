# Where the time goes

**Result.** At the brief's size, a read takes 1.02 times as long as an echo, at the median and at the p99. The rest is the network and the machines' hosts. A write takes 1.6 times its limit. The long stalls come from machines that slow down by themselves, not from the injected faults.

## The question

[The first run at the brief's size](four-terabytes-on-sixty.md) did not record what its machines spent their time on, and none of its five fixes had run on real machines. So: **how far is each phase of the main job from this hardware's limit, what do the last machines wait for, and at what load do 60 servers fail?** Stragglers and the churn of slow machines appear only among many machines, so it needs the exact size.

## Method

One run at 011cbb5e: 40 billion rows in 8,000 regions, 60 servers, three coordinators, and 4,000 TLS clients on 54 generators. Each is a virtual machine with four cores and 16 GiB. Their network is a tunnel, and the journals' volume a program, both on each machine's own cores. The workload is `kobalt-4tb.json`, cut to 420 s. A local patch of `bench` then ran 15 s at each higher rate. No reply was wrong and no request failed.

The leader prints when the generators finish each step. The shares of time come from `run-host sample`, which reads the kernel's counters, and are means over the machines. They cover whole phases, of which the tails are 0 to 18%. Times inside a server come from its `request_duration_seconds`, in the 29 s before the crash. The disk's 342 MB/s and its sync of 0.8 ms were measured earlier, on two machines of this kind.

## The table

*Computing* is the regiondb process in user mode. *Sending* is its system calls, which are mostly sends and receives, and after the plus sign everything outside the process: the tunnel, interrupts and the journals' volume. *Withheld* is time that the host gave to others. *Disk* is idle time with a disk request pending, and *waiting* the other idle time.

| Phase | Took | The limit, and how it is counted | Half; 90%; the last | Servers: computing; sending; disk; withheld; waiting, % | Generators, the same | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| Load, in nine steps | 1,014 s | 49 s to write a server's 16.6 GB. This code's CPU time, on all four cores, needs 600 s | 920; 968; 986 s | 27; 6 + 23; 1; 5; 38 | 20; 4 + 9; 0; 5; 61 | Slower machines: of the last three generators of the six long steps, 13 of 18 lost 12 to 40% of their time, against 3 to 4% for the median |
| Aging, 150 million writes | 57 s | 8 s to write a server's 2.9 GB. This code's CPU time needs 35 s | 56.4; 56.7; 56.8 s | 23; 9 + 25; 3; 6; 34 | 11; 2 + 9; 0; 5; 74 | No tail. Every batch goes to all servers, so all probably waited for the one that lost 45% of its time |
| Filling the caches, in 32 steps | 124 s | 65 s of the generators' CPU time, which check every row | 92; 101; 123 s | 8; 7 + 12; 0; 6; 66 | 37; 2 + 10; 0; 5; 46 | Slower machines: two generators were among the last three in over 20 steps |
| **The main job** | 60 s, by its schedule | 60 s. For single requests see below | | 8; 6 + 36; 2; 7; 40 | 12; 8 + 21; 0; 10; 50 | |
| Its reads: median; p99 | 2.94; 59.4 ms | 2.90; 58.2 ms: echoes on the same connections | A second's stall of a server: 8; 12; 16 ms. Of a generator: 8; 13; 153 ms | 0.03 ms in the server on average, and under 0.6 at the p99 | | A slower machine: the last generator lost 50% of its time |
| Its writes: median; p99 | 10.4; 73 ms | 6.6 ms: two echoes and a sync | | 8.1 ms in the server on average, which waits for the slowest of three copies | | The same |
| Its scans: median; p99 | 6.9; 67 ms | 4.2 ms: an echo, and the 1.3 ms in the server | | | | The same |
| Its slow reads | 954,286 of 15 million | 931,800, at the echoes' share of 6.2% | | | | |
| Its crash | A stall of 111 ms | About 15 ms, estimated as five round trips | | | | Without a fault, the longest stall of 30 s was 101 ms |

The latencies are those of the median second. While a machine waits in the main job, it waits for the next request, because the schedule is fixed. In the other phases a generator waits for its servers' replies; what an idle server waits for then was not traced.

**So in the main job the machines are neither busy with regiondb nor waiting for each other.** The process takes 14% of a server, or 100 µs an operation, and its packets and syncs take 36% outside it. The tail is slower machines, on both sides. A server's share of slow reads correlates with its withheld time at 0.72, and with its load at −0.06.

| A server's withheld time in a second | Under 5% | 5–10% | 10–20% | 20–40% | More |
| --- | --- | --- | --- | --- | --- |
| Such seconds | 14,954 | 3,879 | 3,341 | 2,205 | 383 |
| Its stall: median; p99, ms | 6; 41 | 8; 43 | 11; 51 | 16; 94 | 15; 599 |

## More load

| Times the brief's load | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| Completed a second, with echoes | 340,000 | 680,000 | 1,023,000 | 1,332,000 of 1,360,000 |
| Median and p99 of reads, ms | 2.5; 40 | 5.5; 64 | 14; 725 | 31; 14,549 |
| Of echoes | 2.5; 40 | 5.4; 64 | 14; 729 | 31; 12,714 |
| A server's process, cores; µs an operation | 0.58; 102 | 0.68; 60 | 0.80; 47 | 0.94; 42 |
| The rest of its machine, cores | 1.5 | 1.7 | 1.7 | 1.7 |

At three times the load the p99 is that of one generator, which fell behind. At four times, one server with 156 regions was saturated: its process took 36% of the machine, the tunnel and the volume 41%, and its host withheld 16%. Its reads and echoes waited for up to 15 s. The balancer moved one of its regions during that load, and 42 only after 55 s. No request failed, and no server was fenced.

## The hard cases

| Event | Longest stall, ms |
| --- | --- |
| Injected: two crashes; a machine cut off; a pause; a power loss; a rack | 111 and 118; 164; 114; 173; 354 |
| An eviction by handovers | Up to 420; 1,319 beside a clean stop |
| A server is fenced while its host withholds its time, registers again, and gets its regions back within a second | 764, for 3 s |
| The same for a server that also had an evicted one's regions, 1.7 s after another's clean stop | 3,640 |

`check-stop` allowed 11 restarts in 133 s, so [H1004](bug-H1004-check-stop-waits-for-evictions.md) is fixed on real machines. 97 to 100% of the regions had a standby, and 91% around the rack's failure.

## The second question

Those cases led to three changes: an eviction is a fence again, a server that was silent must prove its speed before its regions return, and standbys survive changes of their holders. **Do they remove the stalls of over a second, and does the whole of `kobalt-4tb.json` now run by its documented procedure?** One machine does not have slow hosts that change by the minute, so this needs the same cluster.
