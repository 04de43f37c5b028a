# B981: an idle SQL port halved the memory of Bigtable calls

Status: fixed before its release.

- **Found by:** an independent review.
- **Symptom:** With `--postgres-listen`, which `cluster up` always sets, and `--memory-mib 512`, a read of a million cells of a row was refused. The documented limit is 1.2 million. Half as many calls had memory at once.
- **Cause:** SQL had a fixed half of the budget for requests.
- **Fix:** SQL borrows only what it holds. A read of more cells than the rest permits gets `Unavailable`.
- **Tests:** `TestLoanShrinksTheClassesUntilItIsReturned`, `TestPagesOfAScanCountAndStopAtTheLimit`, and the limit of cells in the gateway's `memory_test.go`.
- **Cost:** Calls that were admitted before SQL grew keep their memory until they end.

Peak resident memory at `--memory-mib 512`, under 300 stalled scans, reads and writes of 2 to 12 MiB, and 12 clients whose sorts fill SQL's half; single runs of 15 s:

| Design | That load | With reads of a million cells |
| --- | --- | --- |
| Fixed halves | 516 MiB | Refused |
| Borrowing, without that `Unavailable` | 516 MiB | 572 MiB |
| **Borrowing** | 518 MiB, with TLS | 517 and 518 MiB |
| No SQL queries | | 518 MiB |
