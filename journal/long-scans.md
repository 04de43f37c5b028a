# Long scans in the Go client

**Decision.** A scan copies every row. Copies are made for a block of rows at once, straight from the page.

## Problem

Since [rows belong to the caller](row-ownership.md), a long scan took 3 to 5 times as long as in 0.5.0. A row of eight readings costs 780 bytes of new memory, 640 of them in `Cell` structures, and no decoder makes that free.
