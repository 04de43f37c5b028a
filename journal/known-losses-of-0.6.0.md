# The known losses and wrong answers of 0.6.0

**Decision.** Each loss or wrong answer that the manual or the journal of 0.6.0 assumed away was read again. It is fixed, or has a proof and a test that is expected to fail, or breaks no promise. All of this is a model's work.

## No fix exists

Each proof gives two runs in which the nodes see the same, and need opposite decisions. A rule for one run breaks a promise in the other, which is the ordinary one.

| Loss or wrong answer | What preventing it would cost in the ordinary run |
| --- | --- |
| [Two older disks beside a lost one](bug-L88-damaged-last-entry.md) | Nothing prevents it; a warning would be in every declaration |
| [Guests of one host, or an unnamed rack](bug-L271-containers-count-as-machines.md) | No cluster of virtual machines starts |
| [A forward step of most clocks](bug-L42-minority-clock-at-restart.md) | Expired cells are returned after each correction of slow clocks; this was built |
| [Writes while one of two racks is down](bug-H79-failed-disk-in-second-rack.md) | No writes during any outage of a rack |
| [Damaged Parquet without checksums](bug-K11-damaged-parquet.md) | The default output of common writers is refused |
| [A resend after its record has ended](bug-L76-proxy-close-frees-unread-records.md) | Every repeated batch of Python fails |
| [A clone that backs up first](bug-L2240-cloned-cluster-shares-backup-identity.md) | A prune keeps erased data after each full restart |

## Fixed

Besides the bugs with ids from 2001 on, these are [L2580](bug-L2580-hbase-snapshot-expires.md), [L2581](bug-L2581-catch-up-of-unlogged-table.md), and the limit of [B42](bug-B42-protected-copy-judges-each-region.md).

## The others

These were judged by reading, and have no new test.

| Case | Why it stays |
| --- | --- |
| Nodes, gateways and clients of earlier releases keep their bugs, also during an upgrade (L420, L1, L14, K2, L39) | A released binary cannot change. |
| An ingested deletion removes a write of its upload ([B47](bug-B47-ingested-deletion.md)) | The calls overlap, and the result is linearizable. |
| Importing again overwrites corrections; a stray file with the key's columns is imported (W51); `17,5` is stored as text, with a warning | Each stores the input as the command says. |
| A failed or promoted range restore is partial (K9); a migration's target shows part of a wide row during a job (B25) | No promise spans rows or a failed job, and the error or the promotion says so. |
| `changes --cursor` repeats changes after a crash | Standard output and a file [cannot commit together](caveats.md#what-stays), and each change has a position. |
| A new write that equals one with a lost reply gets `Unknown` (B51) | That outcome is true. |
| A coordinator with a wrong clock starts up to one delay off (W96); two forced starts that no disk knows of are ordered by the wall clock (L68) | No measurement or stored state differs from the correct case. |
| A restore during a freeze omits cells that were due within a minute after the stop (W4) | The time of a stop is known only to its last checkpoint. The restore counts them, and `--no-ttl` keeps them. |
| Expiry is up to 1 s late, or frozen (K10); `--accept-expired-cells` | Those are the promise, and the flag's purpose. |
