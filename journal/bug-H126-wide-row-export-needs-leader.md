# H126: an export failed at a wide row without a coordinator leader

Status: fixed.

- **Found by:** a model developer, from a lead of an independent model tester.
- **Symptom:** The coordinators stopped during an export. It failed at the next row above 56 MiB.
- **Cause:** The fix of [W90](bug-W90-export-omits-an-added-family.md) asked the leader for the families after each pin.
- **Fix:** The reply to `PinRow` has the schema of the pinned state. Earlier clients ignore those bytes. A server's last known catalog was rejected, because it can be older than the region's schema.
- **Test:** `TestWideRowIsReadWithoutACoordinator`; `TestWideRowHasTheFamiliesAndVersionsOfItsPin` guards W90.
- **Cost:** With a server of 0.4.0 or earlier, such a row still needs the leader.
