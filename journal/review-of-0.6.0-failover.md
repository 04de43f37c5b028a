# A review of the last changes to failover in 0.6.0

A model reviewer who wrote none of them read the standbys that survive a return or lie outside the replica set, and the shorter takeover.

## Found

| Finding | Outcome |
| --- | --- |
| Regions with an undecided tail were replayed one after another. | Fixed: [H1230](bug-H1230-undecided-regions-open-serially.md). |
| The exemption of [B1070](bug-B1070-verify-expects-resend-in-feed.md) covered callers whose writes a gateway never matches by content. | Narrowed. |
| A server that came back slow from a silence could not be evicted for a minute. | Fixed: [H1231](bug-H1231-silent-server-is-not-evicted.md). |
| `TestRegionsKeepStandbysUnderChurn` had been shortened to 20 steps. Up to 8.2% of its regions then replayed in 36 runs, against a limit of 10%. | It has 40 steps again: 2.2 to 4.5% in 4 runs, for about 15 s more. That limit alone would accept the earlier design, with 8%; the limit on the share with a standby does not. |
| An owner reports its last standby's server until a new feed is followed. If every new feed is rejected after a replica move, a recovery can select a server with neither the standby nor the files. | Open, from reading alone. It would cost time and copies, not data. |

## No lost write, stale read or second owner was found by

- 498 simulation seeds from 149000 on, 250 of them with only stops, crashes, slow machines, cuts and lost standbys.
- 70 in-memory clusters of 6 to 8 servers. Three times in each, both other holders of a region were throttled, drained or killed, and then its owner was killed, stopped or isolated. Every callback increment and the read after it had the exact count, and took at most 1.5 s together. In 30 of them, an eviction was a fence.
- Seven runs of `verify` on real processes: two in the invariants build, one through a gateway, and four during an upgrade from 0.5.0. `.ci/upgrade` passed with both kinds of eviction.

The simulation has at most six servers and no direct writes. So it should seldom reach a standby outside the replica set, and never reads a log from memory.

## Tests

The check of shed calls in `verify` is stricter than before. The exemption of B1070 is weaker only for writes that change nothing; the comparison of the feed's rows with the history still covers all others. The tests of evictions assert a fence where they asserted a handover, within the same 5 s. The other changed tests follow new signatures, or assert more.
