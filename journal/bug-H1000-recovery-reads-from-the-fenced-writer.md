# H1000: a recovery waited for records that only the fenced writer had

Status: fixed. The fix has not run on those machines.

- **Found by:** the logs of 60 machines with 8,000 regions of 40 MB and 4,000 clients, at db6ba24d. Their hosts withheld 40 to 80% of some machines' time.
- **Symptom:** When a rack was cut off, eight servers were recovered in 55 to 230 ms, and one in 3,727 ms.
- **Cause:** Inferred, since a recovery does not log its calls. The cut reached that server's peers 107 ms before it learned of its fence, so it had unacknowledged records that no peer had, and could still answer its seal. Recovery then read those records from their only holder, which was cut off by then. Such a read ends with the connection, after 3 s without an acknowledgment.
- **Fix:** If each open segment has an authoritative replica on a live server, the log ends where the live servers' copies end. No later record was acknowledged; a full disk already shortened a log by that rule.
- **Test:** `TestRecoveryDoesNotWaitForRecordsThatOnlyTheFencedWriterHolds`, where the recovery took 10 s before, and a mutant.
- **Second fix:** A sole holder that was cut off between its seal and the read caused the same wait. That read now fails at the holder's fence, and recovery decides again without it (`TestReadFromASoleHolderFailsAtItsFence`, and a mutant). Holders that are marked as slow are asked last.
- **Remainder:** Another recovery of the same rack took 606 ms. Both of its open segments had a replica whose host withheld half of its time, and the write of a recovery's copy is not hedged; that is a guess, and was not reproduced.
