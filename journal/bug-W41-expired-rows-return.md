# W41: expired rows returned after the crash of one of three servers

Status: fixed.

**Found by** an independent model tester, core and client history.

**Symptom.** A scan found 2,007 rows expired. After the owner's crash, ten of them existed again, until a third machine was live.

**Cause.** An acknowledged record in the undecided tail had advanced the TTL clock of all rows. The new owner withheld only that record's row, and read the others at the clock before it.

**Fix.** A region with undecided records refuses a read of a cell that expires by the last of them, stores that record's TTL clock in its manifest, and then answers the retry.

**First fix.** It read at that clock at once. If the record was never acknowledged and its copies were lost, the next owner showed the cells again for a second.

**Test.** `TestCellThatAnUndecidedRecordExpiredDoesNotReturn`.
