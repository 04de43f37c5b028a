# H3141: held replies have no bound for the whole server

Status: fixed

**Found by** a model that tried to break the fix of [K25](bug-K25-suspend.md), which caused it. No release had it.

**Symptom.** One of three servers is dead, and two coordinators pause for 900 ms. 3,000 clients each get three rows of 30 kB. The server's anonymous memory reaches 275 to 333 MiB, with a budget of 128 and a limit of 160.

**Cause.** A reply that waits for the lease's confirmation was charged, which shrinks the cache but refuses nothing. Each connection could hold 64 KiB and one more reply.

**Fix.** The server counts its held replies. While they take an eighth of its budget, and at least 16 MiB, reads start in the request queue. There they reserve memory, or get `Overloaded`, which clients retry. Nothing waits for the count, and each held reply is released within about a second. The check precedes the read, because repeating a successful one could pin a row twice. The peak is now 88 to 90 MiB in four runs, without a failed get.

**Rejected.**

- Refusing at once gave 89 MiB too, but would refuse small reads for which the queue has room.
- Pausing every connection, which was not built, would stop writes and probes too.
- A sixteenth of the budget failed 305 gets in the second row below, far within the memory limit.

**Cost.** One atomic load for each read, and two additions for each batch. Above the limit, memory bounds the rate of large reads. The table has one run each of the same load, on six cores of a busy host, with about 45,000 gets for 3,000 clients:

| Clients, fault and budget | Peak before, MiB | Failed gets before | Peak after, MiB | Failed gets after |
| --- | --- | --- | --- | --- |
| 3,000, round trip of 200 ms, 128 MiB | 136 | 0 | 90 | 5,112 |
| The same, 512 MiB | | | 282 | 39 |
| 3,000, no fault, 128 MiB | 89 | 0 | 91 | 0 |
| 5,000, pauses, 128 MiB | | | 124 | 343 |
| 7,000, pauses, 256 MiB | | | 214 | 836 |
| 7,000, pauses, 128 MiB | 477 | 6,615 | 172 and 191 | 16,512 and 16,277 |
| The same, rows of 100 bytes | | | 91 | 0 |

**Remaining excess,** which is [H3200](bug-H3200-stalled-confirmations-exceed-memory.md). With 7,000 clients of large rows, a server of 128 MiB still exceeds its limit of 160. Its connections alone are charged 82 MiB, and it took 108 with `--confirm-reads=false`. Refusing at once gave 167, so the queue is not the main cause. The rest was not traced.

**Test.** `TestHeldRepliesOfAllConnectionsAreBounded`.
