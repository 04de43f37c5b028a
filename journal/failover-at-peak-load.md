# A failure at peak load

**Result.** The servers' part of a takeover is a few milliseconds shorter. **A silent machine still costs over 150 ms on `national-slice.json`, against a target of 100 and a limit of about 85.** Most of the excess passes after the regions are open, in generators that each stand for 143 clients on one thread. The only step that could be cut by over 10 ms, the silence timeout, [would have caused false failovers](#a-shorter-timeout).

## Method

*Scaled* is five cores of a busy virtual machine: two of the slice's 14 generators at their full rates, each on a core, and four servers with 532 regions and three coordinators on the other three. A temporary build recorded 25 functions and each slow read on one clock. Its calls wait for cores, so it shows the order of the steps and their CPU time, and resolves no gain of a few milliseconds. *Idle* is 32 AMD EPYC cores without other work.

## The timeline

Scaled, before any change. Each figure is the median of three faults, in ms after the fault. The limit assumes 0.1 ms for a round trip and 1.5 for a sync.

| Step | Crash | Its limit | Silence | Its limit | Why |
| --- | --- | --- | --- | --- | --- |
| A majority suspects the server | 0.8 | 0.5 | 72 | 62 | The timeout is 58 to 67 ms under load. |
| The fence is committed | 7.7 | 2 | 74 | 64 | One sync |
| The seals have answered | 5.4 | 0.6 | 79 | 64 | The lease ends with the timeout, so nothing waits for it. |
| The tail is read | 11 | 0.7 | 82 | 64 | |
| It has three copies | 22 | 2.3 | 86 | 66 | One sync, beside the fence's after a crash |
| The activation is committed | 32 | 4 | 88 | 67 | One sync |
| The servers have the routes | 35 | 4.5 | 91 | 68 | |
| The last region is open | 49 | 4.5 | 108 | 68 | The promotions overlap the activation. |
| The clients have the routes: median; last | 44; 54 | 6; 8 | 103; 125 | 76; 85 | 25 µs for each answer, and the resends of the clients before it |
| Longest read | 58 | 9 | 126 | 85 | |
| Slow reads; those sent over 5 ms late | 343; 69 | | 935; 281 | | |

A silence of 68 ms leaves a generator 270 requests to send again, at 49 µs each. The successors' caches were not examined: the tables of these runs fit in memory.

The generators took 154 µs a client more in the 100 ms after a crash, and 265 µs in the 170 ms after a silence. In the first, applying 133 routes took 34 µs, the poll's goroutine 13, the resends 13, growing stacks 11, and closing the connection 8. No part of the rest exceeded a tenth. With 265 µs, a generator has 38 ms of added work and a quarter of its time to spare.

## Changes

| Change | Commit | By itself, scaled |
| --- | --- | --- |
| The last 4 MiB of the journal stay in memory, for the reads of a sealed log within a second or two. | 86e5357b | A takeover's reads took a median of 0.25 ms and up to 11, then 0.07 and up to 0.2. The tail's, which nothing overlaps, had taken 3. Direct reads instead took as long as before. |
| Loaded regions open on the goroutine that has seen the routes. Their own goroutines had queued behind the answers to all polls. | ecb3f759, [be1517b8](bug-H1230-undecided-regions-open-serially.md) | 0.7 to 1.1 ms for a server whose promotions have ended. The others still take 7 to 17. |
| The inventory of files follows a fence after 200 ms. | ecb3f759 | It was 7 of the servers' 50 ms of added CPU time, with three files a region. |
| A coordinator applies an activation without visiting the files. | e2fde4c3 | 1.8 to 2.2 ms, then 0.9 to 1.1 |
| A rerouted callback write is resent without a goroutine. | 28a8a9fc | 200 fewer goroutines for 286 clients; not timed |
| A client whose poll is on the silent server probes its watcher, and leaves the poll there. | 5aec11a5 | 120 clients sent the live servers 120 probes instead of 173 and 179, and no new poll (simulated time). |

The buffer is used only with direct writes, where it stands for the page cache. Like that, it can hide a damaged copy of the last second from a recovery, which then counts that copy; before, the one copy that was read was verified. On every file system it failed three tests that damage a disk and recover at once. The simulated disk has no direct writes, so only tests on real disks cover it.

Idle, three alternating runs with all but the last change, and with the shorter timeout. The slice had TLS, ten readings a meter and a warm-up of only 14 s, so its calm p99 was 4.5 to 7.5 ms. One server was paused for 2 s, and killed 6 s after its return. `kobalt-tenth.json` had two crashes a run. In the runs marked *, the host was contended.

| ms | 4ac09cb6 | 9bd54528 |
| --- | --- | --- |
| Slice, silence: longest read | 390*; 180; 174 | 183; 170; 155 |
| From the fence to the last open region | 71*; 56; 43 | 29; 47; 42 |
| Slice, crash: longest read | 318*; 171; 125 | 239; 149; 68 |
| From the fence to the last open region | 298*; 130; 25 | 225; 141; 19 |
| Tenth: longest read | 29*, 38*; 15, 13; 29, 17 | 16, 16; 23, 15; 29, 12 |
| From the fence to the last open region | 13*, 10*; 10, 9; 11, 10 | 11, 8; 9, 8; 8, 7 |

Only the last row shows a gain beyond the spread. The crashes of over 100 ms were not traced. They fit regions [without a standby](bug-H1005-regions-without-standbys.md) so soon after a return, and three such crashes at 7efc61a0 had none (scaled).

## A shorter timeout

A loaded server's own scheduling delays of 2 to 4 ms add 8 to 17 ms to its timeout. d5b9f9b1 ignored delays below 10 ms, and the suspicion came after 52 to 55 ms instead of 72 (scaled). I expected no cost, since a host that withholds time causes longer delays anyway. Ten runs with [14 and 50% withheld](slow-machines.md#the-fence-again) had no false failover.

But those milliseconds are a margin for the first long stall of a nearly calm machine. A model had 600,000 stalls for each row, at random times, with lognormal durations around 2 ms:

| Withheld | False failovers an hour at σ = 1: before; after | At σ = 1.5 |
| --- | --- | --- |
| 0.5% | 1.5; 2.9 | 28; 35 |
| 4% | 5.1; 7.8 | 78; 81 |
| 14% | 5.9; 5.9 | 88; 88 |
| 50% | 3.6; 3.6 | 50; 50 |

Only the ratios mean anything. Real hosts have withheld 4% of the median machine's time, so 7efc61a0 removed the change.

## Not built

| Option | Why |
| --- | --- |
| Tell the clients the plan before its commit | It overlaps about 8 ms of their 38, and needs routes that may never be stored. |
| Announce the plan before the tail's copy | It gains one sync for the promotions, which end [about when](crash-herd.md#a-second-timeline) the median client has its routes. |
| Seal a silent server's log during its fence | It gains one sync. If the fence then fails, a healthy server has lost its log. |
| Answer only the polls of clients that have a stalled request | The others would learn of the failure by a stall of 20 ms, since a killed process keeps its sockets while its memory is freed. |
