# H81: an unreachable second rack stopped flushes

Status: fixed.

**Found by** an independent model tester, logs and racks.

**Symptom.** Rack a had four healthy servers. The first server of rack b joined with a wrong `--peer-advertise`, and a flush timed out after 35 s (AVL-1). The status named that server. Release 0.4.0 did not have this bug.

**Cause.** Since the [fix of K20](bug-K20-slow-servers-outrank-racks.md), `IsConfinedToOneRack` requires a copy in any live second rack. The server stays live through its outbound connections.

**Fix.** Unlike a [failed disk](bug-H79-failed-disk-in-second-rack.md), the server does not know of this failure. The leader sets `is_unreachable` in its record once it has missed its reports and then answered no call for 8 s, and clears it at the next answer. A writer still tries that server, and stays in one rack only if its own attempt fails or lags too.

**Tests.** `TestUnreachableSecondRackBlocksNoFlush`, `TestSecondRackCountsAgainOnceItIsReachable`, `TestFileGoesToTheSecondRackThatOnlyTheLeaderCannotReach`.

**Cost.** Flushes wait for up to about 15 s, and later ones 1 s each if the address is silent. Meanwhile new data is in one rack, as while the other is down, and the status says so.

**A flapping link** makes the rack slow, not absent. A server that answers within every 8 s still counts, so writes wait for its link, and the status is `unavailable` while one has waited 2 s. On real processes, with about 4 s down and 1 s up, one owner's slowest write took 4.5 s. In 12 simulated patterns, no write or flush took over 11.5 s; without racks, no write took over 2 ms. Leaving the rack sooner would acknowledge writes in one rack.

**Rejected.** Avoiding the server in placement: a failure of the leader's own links would then put all copies in one rack.
