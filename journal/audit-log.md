# The audit log

**Decision.** The leader stores a record in the metastore before it executes an administrative request, and adds the outcome afterwards. Servers report range deletions in the background, summarized by caller and table.

## Problem

Events lived in the leader's memory and named no caller. Only the CLI recorded a range deletion, so one by a Go or Bigtable client left no trace.

## Options

None was timed; the choice follows from failure behavior.

| Option | Assessment |
| --- | --- |
| Each client reports its deletions | Old clients do not, and a client can crash between the two calls. |
| A server records a deletion before it applies it | A write would need a coordinator leader, and clearing a table of 8,000 regions would take 8,000 metastore transactions. |
| A server reports a summary every 2 s (chosen) | The cost is bounded by callers and tables. A crash loses the summaries that were not yet sent. |
| Record an action only once it completes | A leader that dies in between leaves a change without a record. |
| Record it before and after (chosen) | Two more transactions for each action. The request id is the key, so a retry adds no record. |

Actions and deletions have separate limits, since a retention job that deletes ranges all day would otherwise displace the record of a dropped table.

## The leader's own events

Fences, reassignments and moves are not requests, so they have no audit record. The leader stores them all as one value, at most once a second, and its successor loads it. A transaction for each event would have competed with the failover that causes them. A crash loses the last second's events, which stay in that coordinator's log.
