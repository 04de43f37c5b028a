# W75: a range restore expired other rows up to 10 s early

Status: fixed.

**Found by** an independent model tester, backups, as a lead.

**Symptom.** A range restore to an instant replayed a timestamp that was still seconds ahead. Cells of the same region outside the range expired that much early.

**Cause.** A replay takes such a timestamp for its source's clock, and the TTL clock follows a lead of up to 10 s.

**Fix.** The replay waits until cluster time has reached that timestamp.

**Tests.** `TestRangeRestoreOfAFutureTimestampExpiresNoOtherRow`.

**Cost.** Such a restore takes up to 10 s longer.
