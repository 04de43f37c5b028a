# B94: a large table definition could not be altered after a rollback

Status: fixed.

- **Found by:** independent model tester, upgrades.
- **Symptom:** A table had 235 KB of attributes, and eight changes of another 5 KB under a new leader. After a rollback to 0.4.0, adding a family was refused for the definition's size.
- **Cause:** The history of [W78](bug-W78-attributes-of-a-deleted-base.md) was exempt from the limit of 256 KiB. Release 0.4.0 keeps it as an unknown field, and counts it.
- **Fix:** Each alteration or grant shortens the history until the whole record is within the limit.
- **Test:** `TestAttributeHistoryStaysWithinTheTableLimit`.
- **Cost:** A definition above 224 KiB has a shorter history, so more of its instants are refused. The last change always takes up to 23 bytes of the limit.
