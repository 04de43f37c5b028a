# W74: a restore to an instant had the table's former attributes

Status: fixed.

**Found by** an independent model tester, backups, as a lead.

**Symptom.** `snapshot restore --at` had the former attributes at an instant right after their change, and for up to a quarter of the retention after a change was reverted.

**Cause.** Only bases record attributes. The alteration waited for a base with its schema version alone, and any recent base with the current attributes prevented a new one.

**Fix.** Both checks compare the newest base. Of over seven bases, one with its predecessor's attributes is deleted first, within the limit of B75. If every candidate has other attributes than its predecessor, one is still deleted, and its instants get the earlier attributes (W78).

**Tests.** `TestInstantAfterAnAttributeChangeHasTheNewAttributes`, `TestInstantAfterARevertedAttributeChangeHasTheOriginalAttributes`.

**Cost.** With a change retention, a change of attributes waits for a snapshot.
