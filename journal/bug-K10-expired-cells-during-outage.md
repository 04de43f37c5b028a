# K10: expired cells are readable during and just after an outage

Status: fixed.

**Found by** the project's fault tests, and listed by an independent model reviewer of the journal.

**Symptom.** With two of three servers, a cell stayed readable beyond its TTL until the third returned.

**Cause.** The TTL clock advanced only by durable records, so that no later owner has an earlier one.

**Fix.** While its log takes no record, a region commits its clock to its manifest once a second. It first raises the clock of its next record, so no write pauses. Earlier releases read that field too. A read that would return a cell over a second after its expiry is refused as unavailable, and makes the region log or commit its clock; the client retries. A scan returns the rows before that cell.

**Tests.** `TestCellExpiresWhileTheLogRefusesWrites`, `TestOnlyReadsOfExpiredCellsAreRefusedWhileNothingCanBeStored`, `TestFirstReadAfterAnOutageReturnsNoExpiredCell`; `TestPendingAppendRestoresNoCellThatAReadOmitted` guards the other direction.

**Cost.** Up to 16 commits a second for each server whose log is stalled. A region that refuses a read adds [one a second](bug-H107-clock-commits-of-many-regions.md). Each read of a table with a TTL reads the clock. A pin that has such a cell fails with `ErrConflict`. The read of such a cell waits for as long as the log is stalled and:

- the coordinators have no majority;
- an increment, append or conditional write of its row is pending, and a cell that it read has expired ([H99](bug-H99-unfinished-write-blocks-expiry.md)); or
- the last record held expiry or was in the future, before `upgrade finalize` ([H116](bug-H116-limited-clock-blocks-reads.md)).

**Attempt.** Reads used cluster time less a second, if that was later. A cell that a read had omitted then returned after a restart under a hold of expiry; a backward step would do the same. `TestCellThatAReadOmittedWhileTheLogStalledDoesNotReturnUnderAHold` shows that, so the change was dropped.
