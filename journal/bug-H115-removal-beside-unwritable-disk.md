# H115: a removal counted full and failed disks

Status: fixed.

- **Found by:** independent model testers, operator tools and core.
- **Symptom:** `node remove` of one of four servers never ended beside a full or read-only disk. If the server and the full disk were the second rack, every write then failed with `ErrNoSpace`.
- **Cause:** The check counted live machines, whatever their disks and racks.
- **Fix:** A removal is refused if new data has a valid placement with the server, and none without it. The error names the disks.
- **Test:** `TestRemovalOfAServerThatWritesNeedIsRefused`.
- **Cost:** Repeat the command after the repair.
- **Limit:** A removal that takes no writable server away, or that starts while writes already fail, is accepted and waits for space.
