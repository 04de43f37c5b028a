# One earlier release

**Decision.** Only 0.5.0 at cluster version 3 runs beside 0.6.0. A stopped older cluster is raised to version 3 at its first start, and a running one is refused with the upgrade step. This narrows [rolling upgrades](rolling-upgrade.md).

## Problem

Release 0.5.0 ran beside 0.3.0 and 0.4.0, at three cluster versions. About 100 files had a branch, a fallback or a comment for that, and each new format or rule would have had to work in four modes. [B23](bug-B23-old-server-accepts-expired-cell.md) had no complete fix while a server of 0.3.0 could answer.

## How a node recognizes an older cluster

| Option | Result |
| --- | --- |
| The handshake refuses versions 1 and 2 | Not possible. A node of 0.5.0 announces version 1 until it has read the metastore, so a mixed cluster at version 3 could not start. |
| Nodes announce at least version 3 | Chosen. Releases 0.3.0 and 0.4.0 then close every connection, so no message needs their rules. By itself it gives the new node only "connection closed". |
| A node reads `cluster/id` from each coordinator of an earlier release, with a client's handshake | Chosen for the message. The first byte is the cluster version in every release. A coordinator reads it before the start gate, which would replace its directory; an unreachable peer delays its start by 250 ms. |
| A node exits when any coordinator has an old release | Rejected. One forgotten process of 0.4.0 would keep the coordinators of an upgraded cluster from restarting. It is a warning. |

## The raise

A coordinator that loads a version below 3 also probes each registered server, and exits if the registered process answers. Without that, replacing only the coordinators would raise the version under running servers, with no way back. No leader acts, no server registers, and `/healthz` fails until the version is 3.

The probes prevent a mistake; safety does not depend on them. A node of 0.5.0 that they miss sees an ordinary finalization, and an older one cannot connect. The raise does not fence or rewrite an incarnation: a recovery follows the lease rule in its record, as before.

A wrong guess: that exiting suffices. The coordinators were healthy for a moment before it, so `cluster up` went on to wait two minutes for the servers instead of printing the refusal.

The Go client refuses routes from a cluster below version 3. One comparison there replaces its own check of expired cells, its confirmation of a change retention and its probe of a server's cluster, each of which covered a field that an old server ignored.

## What stays

- Readers of stored data, among them the lease rule of version 1 and the limit on failback to [outdated preferred owners](bug-B20-upgrade-concentrates-regions.md).
- Encodings that clients of 0.5.0 send or read, even where they are padding, and `RouteUpdate.cluster_version`.
- The first server's choice of a version that the coordinators support. It was deleted at first, and a server of 0.6.0 then stored version 4 under new coordinators of 0.5.0, which exited.
- [H142](bug-H142-sentinels-after-a-rollback.md), as a limit of stored data.

## Cost

A rolling upgrade cannot skip 0.5.0.
