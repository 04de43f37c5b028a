# B75: changes of attributes made instants within the retention unrestorable

Status: fixed.

- **Found by:** independent model tester, backups.
- **Symptom:** Almost two retentions after five changes of attributes, `snapshot restore --at` refused instants within the retention: "changes are not retained".
- **Cause:** W74's fix deleted bases with their predecessor's attributes first, whatever gap that left. Those were all the periodic ones, and the changes since the remaining base were discarded.
- **Fix:** Of over seven bases, the leader first deletes those that no instant needs. It prefers one with its predecessor's attributes only if the stored changes span the gap.
- **Test:** `TestAttributeChangesKeepEveryInstantOfTheRetention`.
- **Cost:** Beside the periodic bases, fewer changes of attributes suffice for W78.
