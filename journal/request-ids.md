# Request ids that need no correct clock

**Decision.** A region accepts an id from any future time, and its floor stays one retry window behind [cluster time](cluster-time.md).
So no id makes it refuse that of a client with a correct clock.

## Problem

A region must forget request ids, and must refuse an id that it may have forgotten. The usual rule compares the id's
issue time with the server's wall clock. Then a client that is two minutes behind can never write, and a server whose
clock steps forward raises a floor that is persisted and refuses everybody.

Bulk loads are the second problem. At 1 million rows a second, 75 seconds of 16-byte ids are 1.2 GB before any hash
table overhead, and random bytes do not compress in the files.

## Options

Compared by reasoning; the last of each group was built for release 0.1.0.

- Refuse ids too far from the server's clock and return that clock. A stepped server makes clients keep one offset per
  region, and a step during a retry turns into "outcome unknown".
- Forget the lowest bucket of issue times once it is idle. A client that is an hour behind keeps the lowest bucket
  busy, so an hour of everybody's ids stays in memory.
- Forget every bucket up to the highest one that has been idle for the window, counted in scheduler ticks. The floor
  is then in the clients' time, and the server's wall clock is not used.

For size:

- One map entry per id.
- Clients number the mutations of a batch consecutively, and one entry holds a bitmap of 64 neighbours. A file then
  spends 25 bytes on up to 64 rows of a batch, and 25 bytes on a single write instead of 16.

## Ids from the future

A floor in the clients' time was wrong. One id issued at 2^62 µs made a region refuse every write from 90 s later on, and
each client that adopted the time in the refusal then failed on every table.

| Option | Outcome |
| --- | --- |
| Refuse such ids | A 0.2.0 client moves its id clock only forward, so one with a fast clock could never write. |
| Keep them until cluster time passes them | Unbounded memory for a client that is a year ahead. |
| Keep those up to 10 minutes ahead; record the others as at most 8 forgotten ranges | Chosen. |

A range must lapse before correct clocks reach it, and does so a minute earlier. The price is that an id which was over
10 minutes ahead applies again if it is resent once it is within a minute of cluster time: at least 10 minutes after its first use.

A stored floor that is over 10 minutes ahead is lowered to the present. On real processes, a region that 0.2.0 had
disabled took its first write after the upgrade. Two 0.2.0 clients then appended for 100 s to a region that had seen
an id at 2^62: one a day ahead, and one that sent each of its own ids twice. All 969 and 967 appends applied once.

## Duplicates

A duplicate does not record which pending write is its original. It waits for all pending writes of the region, which
costs nothing in the common case and at most one log round trip otherwise.
