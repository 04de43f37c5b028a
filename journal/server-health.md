# One health state and one decision

**Decision.** Each server has one state, derived from all evidence. `serverhealth.Decide` maps the states to drain, fence or evict, without I/O, under one limit: the healthy machines are the majority, or all failing ones are in one rack.

## Problem

Release 0.3.0 had three loops that fenced, each with a limit that did not know the others: three silent servers and one more every 5 s, one impaired server every 5 s, and a tenth of the machines as slow. When 10 of 60 machines were cut off, the first limit delayed seven fences by 1 s. Meanwhile the third evicted servers that were slow because they repaired.

## Options for the limit

| Option | Result |
| --- | --- |
| No limit for silence | Rejected by reasoning. A stall of the network then fences nearly every server, and each recovery needs the others. |
| A tenth or a third of the machines, for all evidence | Rejected by reasoning. A tenth delays 10 of 60 machines without `--rack`. A third never replaces three failed disks of seven, which the availability rule requires. |
| The majority, for all evidence | It would demote 29 of 60 machines on the weakest evidence. |
| **The majority; a tenth for slowness, counted over all failing machines** | Chosen. |

A server counts against the limit for 5 s after its fence, even if it is back. That replaces both rate limits, and stops a cascade of needless takeovers at half of the cluster. A server that has been down for longer counts for neither side; otherwise two dead servers of six would keep a third, impaired one in service for ever.

A healthy server counts for the majority against an impaired one only if it has reported since that impairment began. That replaced a poll of all servers before each step.

## A wrong first version

The fence came 4 s after the first report of an impairment. With three servers cut off from three others and one of them dead, the limit held the drain back for 5 s, so two servers were fenced without an attempt to move their regions. The 3 s now count from the start of the drain.
