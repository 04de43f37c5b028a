# Slowness by waiting time

**Decision.** A server is slow if a probe is late during a third of the time. Three probes over 100 ms need no further confirmation. At the limit of a tenth, a much slower server displaces the fastest evicted one.

This replaces the figure of a round in [the earlier design](slow-machines.md), which missed [long pauses](bug-B2001-stalling-server-is-not-evicted.md).
