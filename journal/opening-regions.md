# Opening regions without a command

**Decision.** A server opens each route of its catalog replica that names its incarnation, after a linearizable read of the manifest. There is no command to open a region. A clean stop no longer relies on recovery: the server [hands its regions over](standbys.md#clean-stops-and-moves).

## Problem

A region gets a new owner in five ways: creation, move, split, merge and recovery. If the coordinator tells the owner to open it, each of the five has a window in which the assignment is stored and the command is lost, late, or repeated by a former leader.

## Options

1. **An open command with retries.** Needs a per-region state machine on the leader, and a rule for a command that arrives after the region has moved on. Not built.
2. **The server follows the catalog.** Every server already keeps a catalog replica for its clients. It opens each route that names its incarnation, after a linearizable read of the manifest. The replica can be stale in both directions, so it only says which manifests to read.

Option 2 is one code path for all five cases. Its cost is the delay from the commit to the open: the etcd watch, the long poll and one read.

A split could install its children directly from the transaction's result and skip that delay. It does not, because a second way to open a region would need its own race analysis against the first.

## What it needed

- An incarnation must never reopen a region at the same epoch: its own log is live and cannot be replayed, so the region would come back without its unflushed writes. A manifest conflict on a region that the metastore still assigns to the incarnation therefore ends the incarnation.
- Log truncation takes the minimum over the open regions. When an incarnation ends, its regions close unflushed and that minimum jumps forward, so the truncation loop checks for the end after it has computed the position.
- Replay during the lease wait is a hint, not an assignment. The replayed region is kept for five seconds, or [up to 30](bug-H2930-slow-voter-delays-many-regions.md) while it has no new owner, and is used only if the assigned manifest has the same files, flushed sequence number and inherited logs.

## Clean stops use recovery

A drain before each stop would move about 133 regions, and has nowhere to move them when the whole cluster stops. Instead a stopping server makes its log final and surrenders its lease. The coordinators run the ordinary recovery with no detection time and no lease wait, and clients retry through it. Since [standbys](standbys.md#clean-stops-and-moves), that applies only to the regions that the server could not hand over itself.
