# H105: a read of an expired cell waits during an outage

Status: limit. `TestExpiredCellOfAPendingAppendIsUnreadableUntilTheLogResumes` asserts the wait and its end.

**Found by** an independent model reviewer, comparison of the guarantees with those of 0.4.0.

**Symptom.** While a region's log takes no record, a read of a cell that has expired meanwhile can wait, in the cases that [K10](bug-K10-expired-cells-during-outage.md) lists. 0.4.0 promises that reads go on, and returns the expired cell.

**Cause.** A read omits a cell only once the region has stored a time after its expiry.

**Why it stays.** Returning the cell breaks its TTL. Omitting it is wrong if it can return: a pending append has its value in a record that may already be durable, and without a coordinator majority nothing keeps the next owner from starting with an earlier clock. K10 records an attempt to omit it regardless, after which the cell did return. [H99](bug-H99-unfinished-write-blocks-expiry.md) limited the first case to that row.

**Attempt.** A row took the region's clock again once the pending write's result had expired too, because both outcomes then give an empty cell. A read 70 s after the append then succeeded. But with a TTL of 60 s, the reads of 40 to 60 s after the append were still refused, and a real TTL outlasts an outage. It is also wrong for a conditional write of another family. It was dropped.

**Not implemented.** Between the two expiries, every answer is wrong for one outcome of the record, so the region would have to decide that outcome without its log. A manifest could void the record, but replay, standbys and the change feed would all need that rule. It would not cover the loss of the majority.
