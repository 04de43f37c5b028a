# W94: feeds went on silently after a plain `declare-gone` beside old disks

Status: fixed.

- **Found by:** an independent model tester, from the cost that the fix of [H102](bug-H102-plain-declaration-ends-feeds.md) admitted.
- **Symptom:** Two servers returned on older copies of their disks, and the third was declared gone. `replicate` went on with 500 rows that the source had lost, and `snapshot restore --at` omitted them from an instant at which they existed.
- **Cause:** That fix recorded nothing for a plain declaration.
- **Fix:** Recovery marks the log's end as unconfirmed. Each region then refuses a cursor or an `Until` between its last recovered record and its reopening. A cursor never passes a durable record, so one in that interval proves the loss.
- **Tests:** `TestPlainDeclarationEndsOnlyCursorsBeyondTheRecoveredLog`, `TestLossTimeOfAnEarlierReleaseCoversAllEarlierTimes`, and two mutants.
- **Cost:** What remains of H102. `LogState` and `ChangeLog` have a new field; earlier releases ignore it, and end every cursor.
- **Limit:** A consumer that had not reached the lost writes goes on without them, as the table does. All three copies were then lost or old, which is beyond the [assumptions](../docs/guarantees.md#assumptions).
