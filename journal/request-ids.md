# Request ids that need no correct clock

## Problem

A region must forget request ids, and must refuse an id that it may have forgotten. The usual rule compares the id's
issue time with the server's wall clock. Then a client that is two minutes behind can never write, and a server whose
clock steps forward raises a floor that is persisted and refuses everybody.

Bulk loads are the second problem. At 1 million rows a second, 75 seconds of 16-byte ids are 1.2 GB before any hash
table overhead, and random bytes do not compress in the files.

## Options

Compared by reasoning; only the last of each group was built.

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

## Decision

Ids from the future are never refused. A client with a fast clock therefore raises the floor of the regions it writes to
after one window. Each other client is refused once, adopts the time in the refusal and goes on with a new id. Only a
retry that is in flight across that jump ends as "outcome unknown".

A duplicate does not record which pending write is its original. It waits for all pending writes of the region, which
costs nothing in the common case and at most one log round trip otherwise.
