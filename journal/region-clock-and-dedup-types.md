# A region's clock and its duplicate detection are types of their own

**Decision.** Package `regionclock` assigns the times of records, and package `dedup` answers whether a write has applied. `Region` calls both under its mutex, and cannot reach their fields.

## Problem

`Region` had 120 methods. It embedded its clock, so any file could assign the clock's fields, and the rule that a TTL clock is the lower of a timestamp and a limit was spelled out at each use. The lookup of a request id was spread over `Region`, `Engine` and `dedup`, and four kinds of mark hid at the end of stored results.

## What moved

| Type | Job |
| --- | --- |
| `regionclock.Clock` | The time of the next record, the granularity and the reservations of ingestions |
| `regionclock.Durable` | The read point, and the expiry time of a read |
| `region.expiryAdvancer` | Logs or commits the time of an idle or stalled region. It needs the region's log, state and manifest, so it has no package of its own. |
| `dedup.Table.FindRequest`, `dedup.ResultStore` | The lookup of an id in both forms, and large results |

`Region` has 105 methods afterwards; most of the rest belong to writes, flushes and transitions. Claims, call nonces and resend marks were deleted with [their use](bigtable-cookies.md). Deleting the fourth mark [failed](bug-B52-move-fails-rounded-write.md).

A read still has two values besides its expiry time: the time at which it refuses an overdue cell, and the rows of pending writes that lag. Both keep an expired cell from returning under a later owner while the log is stalled.

## Names

| A *hold* was | It is now |
| --- | --- |
| A TTL clock that stands still | Frozen expiry |
| A write that waits for the end of its millisecond | A millisecond wait, and its wait mark |
| A change that waits out the clock's error | `commitWait` |
| The queueing of writes for a snapshot | `writePause` |
| A file that an incarnation may still commit | A commit intent, because `FileReference` and *pin* have other meanings |
| A request that waits for its region | `regionWaitTimeout` |
