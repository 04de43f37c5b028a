# L3041: coordinators on older disks overwrote the current ones

Status: fixed.

- **Found by:** a model that tried to break the fix of [L2014](bug-L2014-coordinators-on-older-disks.md).
- **Symptom:** All coordinators ran on older copies of their disks, and the servers had exited with the advice to start them on the current ones. The operator did that one coordinator at a time. Each joined the older group and deleted its own database, and no server started again. One coordinator that still lacked its mount at a common restart did the same to the others.
- **Cause:** A coordinator joined any leader of its cluster, and the highest term seeded. Neither compares histories.
- **Fix:** A serving coordinator stores its epoch and revision every second, as the servers do. A leader admits no coordinator whose stored position its history lacks. That one exits, names the cause, and keeps its disk. Seeding needs no rule: it destroys no other disk.
- **Rejected:** The end of the coordinator's log as its position: a seed that never served has an epoch that later groups rightly lack. Keeping the database aside and joining: the group would go on with the older history. Waiting instead of exiting: the process claims its lease slot in the older group meanwhile, and loses it in the current one. Preferring one history: both have acknowledged writes, and nothing tells which is the current one. Syncing the position: another writer [delays a slow disk's commits](slow-coordinators.md#the-election-timeout).
- **Cost:** One read and one unsynced write of 32 bytes a second on each coordinator. One that has served on an older copy does not join the current group either, until it gets its current disk or an empty one.
- **Limits:** The position omits the last second of writes, and after a power loss those that the kernel had not written back. Both coordinators must be newer than 0.6.0. After an accepted loss, a group admits every earlier position.
- **Test:** `TestCurrentDisksThatReturnOneAtATimeKeepTheirWrites` and `TestRefusedCoordinatorJoinsOnAnEmptyDisk`.
