# W104: a backup of release 0.4.0 counts as part of a later hold

Status: open. `TestBackupOfAnEarlierReleaseThatIsDatedIntoALaterHoldRevivesNoCell` is expected to fail.

- **Found by:** independent model tester, from a lead of the developer of [W101](bug-W101-backup-of-an-earlier-release-in-a-hold.md).
- **Symptom:** Release 0.4.0 took a backup and a snapshot in a hold of expiry whose clocks were two hours ahead. They were corrected, and a cell expired. After the upgrade, a stop of three hours began another hold, in which both restores had that cell.
- **Cause:** The fixes of [W97](bug-W97-snapshot-of-an-earlier-release-in-a-hold.md) and W101 take a part without a recorded hold for one of the hold that contains its date. It then keeps its TTL clock.
- **Rejected, by reading the code:** That release records neither the first hold nor its correction. The part's TTL clock is no evidence, because an idle region's can precede its own hold too ([L91](bug-L91-start-of-a-hold-is-approximate.md)). Undoing those fixes would omit live cells after any upgrade during a hold, which is worse and needs no wrong clock.
