# H864: SQL could exceed a gateway's memory, and one client could take all of it

Status: fixed.

- **Found by:** independent model reviewer, by reading.
- **Symptom:** Bigtable calls could reserve 3/4 of the budget and SQL another 5/8. A scan also held up to 32 pages of 2 MiB that nothing counted: one open cursor kept 27 MB and was charged 1 MiB. One client could use every connection and all statement memory, and a caller that stopped reading kept its memory.
- **Fix:** See [Memory](postgres-port.md#memory).
- **Test:** `memory_test.go` in `internal/frontend/postgres`.
