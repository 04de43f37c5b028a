# A review of the last changes to failover in 0.6.0

A model reviewer who wrote none of them read the standbys that survive a return or lie outside the replica set, and the shorter takeover.

## Found

| Finding | Outcome |
| --- | --- |
| Regions with an undecided tail were replayed one after another. | Fixed: [H1230](bug-H1230-undecided-regions-open-serially.md). |
| The exemption of [B1070](bug-B1070-verify-expects-resend-in-feed.md) covered callers whose writes a gateway never matches by content. | Narrowed. |
| A server that came back slow from a silence could not be evicted for a minute. | Fixed: [H1231](bug-H1231-silent-server-is-not-evicted.md). |
