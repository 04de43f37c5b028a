# The checks of release 0.6.1

[The promises](promise-check.md#the-last-check-of-061), [the speed](cost-of-fixes-after-0.6.0.md#the-release) and [240 and 960 servers](bug-K14-coordinators-at-thousand-servers.md#with-eight-cores) have their own entries.

## Two hours of steady load

Five TLS servers of 256 MiB took a twelfth of `kobalt-tenth` for 7,500 s, with a change retention of an hour, on a machine that other work kept busy. The commit was 00a941ca, which has no confirmed reads. In the last 25 minutes a server was restarted, one was paused for 90 s, and the leader was restarted.

No request failed, no reply was wrong, and the final scan had all 5,410,680 rows. There was no false failover, and the longest get took 77 ms.

| Minute | 4 | 30 | 60 | 90 | 124 |
| --- | --- | --- | --- | --- | --- |
| One server's resident MiB | 172 | 252 | 254 | 250 | 248 |
| Its descriptors | 474 | 773 | 1,174 | 1,449 | 1,516 |
| One coordinator's resident MiB | 99 | 105 | 106 | 110 | 130 |

The descriptors probably follow the change files, which are discarded from minute 90 on. The run is too short to show that they level off.

## The earlier bugs' scripts

At 070ab62f, all 163 scripts for the bugs of 0.6.0 passed, which covers 91 bugs; B2010 has no script. Only the fix of [W3220](bug-W3220-minus-zero-offset.md) changed the code after that.

At b802cd41, 210 of the 221 scripts for the bugs of 0.4.0 passed.

| Scripts | Result | On 0.6.0 |
| --- | --- | --- |
| H42, and two of H53 | They show the waits that the [guarantees](../docs/guarantees.md#availability) list. | The same |
| H39 | It fails when its four failed servers hold every copy of a file: two of three runs. | One of two runs |
| L21, L22 | The import ends before its interruption. With an earlier trigger, both passed at 6047ebe5. | The same |
| One of L8 | Inconclusive, because recovery needs two original disks | The same |
| L32 | Inconclusive, because it expects an earlier text of `status`; it passed with the new text at an earlier commit. | Passes |
| One of H54, one of H55 | Inconclusive: the restore ended too soon, and the script needs release 0.3.0. | Not run |
| B28 | Inconclusive, without a message | The same |

## The simulation

Seeds 240001 to 241000 passed at 2f62ee1b. They had not been used before.

## Leads that nobody followed

- `import --bulk` took 650 to 770 MiB with 16 threads on three cores, against the manual's 500 MB.
- A gateway at twice its capacity, on 64 connections, completed 30% of what it can.
- With three servers, one at a round trip of 20 ms raised another's median get from 0.5 to 8 ms.
- A memory snapshot of a server that is restored after a drain may answer stale reads, because an incarnation without regions is not sealed. That is from reading; no process could be restored.
- After a late mount, etcd's snapshots and defragmentation may still write by path. A damaged checkpoint discards `v1-position`.
- A restore from a damaged last segment may miss a clock step that only that segment records.
- A backup during a bulk import restores its record of an unfinished import.
- No test fails if `cluster up` asks `/healthz` of a server with a full disk.
- Objects above 5 GiB, which S3 takes in parts, and an upgrade of a running gateway with TLS were not tried.
