# Checking that safety rules have tests

**Decision.** `internal/testing/mutants` lists each safety rule as a source edit and the test that must then fail. Its script applies each edit through a compiler overlay. Plain `go test` only checks that every edit still matches the source.

## Problem

Five safety rules of 0.2.0 could be removed together without failing a test. Earlier rules had been removed once in a scratch copy, and nothing repeated that.

## Choices

- A mutant counts as detected only if the named tests pass with the rule and print a failed test without it. A mutant that does not compile would otherwise count.
- The full run takes about 5 s of a busy machine per rule. It was in CI at first and was taken out, because it does not fit CI's time on two cores.
- Two of the five rules close races of a few instructions, which no seed had hit. Each got a function boundary (`tryPinSources`, `trimLog`), so that a test can resume the operation at the critical point.
- A compaction's timestamp mark matters only when the log is lost, because the log holds the same time. Its test therefore drops the log.

## Found on the way

Two engine tests failed about once in 150 runs. The cause was in the product: the scheduler took the frozen memtable of a running flush for that of a failed one, and started a second flush. After the fix, 800 runs passed on eight threads, where each of three earlier series of 800 had failed.

Under `testing/synctest` with several threads, the race detector of Go 1.26 crashed in the log's tests. CI runs it on one thread.
