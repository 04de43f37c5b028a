# B85: unknown attributes prevented the restore of a key range

Status: fixed.

- **Found by:** independent model tester, restores.
- **Symptom:** After twelve changes of an 8 KiB attribute, `snapshot restore --at` refused a key range at half of the instants between them.
- **Cause:** The fix of [W78](bug-W78-attributes-of-a-deleted-base.md) required the attributes of the instant, which a restore into an existing table does not apply.
- **Fix:** Such a restore does not request them. The refusal for a new table names that alternative.
- **Test:** `TestRowsOfAnInstantBeyondTheAttributeHistoryAreRestored`.
- **Cost:** The table's timestamp granularity is compared with that of the base, as in 0.4.0.
