# Which snapshots precede cluster version 3

**Problem.** Release 0.4.0 recorded neither holds of expiry nor changes of attributes. A replay on one of its snapshots could therefore be wrong, also after the upgrade ([W93](bug-W93-attribute-of-an-earlier-leader.md), [W98](bug-W98-hold-of-an-earlier-release.md), [W104](bug-W104-date-of-an-earlier-hold.md)). The refusal looked at the current cluster version, and no snapshot stores the version that cut it.

| Option | Result |
| --- | --- |
| A new field in each snapshot | The snapshots of 0.5.0 lack it, so their replays would be refused too. |
| A field that only 0.5.0 writes, such as a file's `write_timestamp` | It shows that one server ran 0.5.0, not that the leader and the others did. |
| Compare the snapshot's id with the revision of `cluster/id` | Chosen. An id is a metastore revision, and only the cluster's creation and each increase of its version write that key. |

The increase to version 4 overwrites the revision, so a leader at version 3 copies it to `cluster/v3-revision`. If that copy is missing, the later revision applies, which only refuses more. A backup has its snapshot's id, so the rule also decides the backups of a cluster's own. Another cluster needs a mark in the backup.

**What is refused.** The earlier refusal covered every replay under a higher TTL. Now the clone keeps the TTL clock of its base, and a scan finds out whether any cell's TTL had ended by the instant. Without such a cell, no hold can change the result.
