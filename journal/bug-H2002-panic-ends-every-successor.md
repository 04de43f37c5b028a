# H2002: a panic in a read ended each successor

Status: fixed.

- **Found by:** a model that reviewed the design of 0.6.0.
- **Symptom:** With a defect injected into the reducer, one query ended five of five servers. No input of 0.6.0 is known to cause such a panic.
- **Cause:** Nothing recovered, and the client repeated the read on each new owner.
- **Fix:** Every read runs through `callMethod`, which logs the stack and answers `Invalid`, a code that clients of every release do not retry. The invariants build still panics. A write's panic still ends its server, because it may leave a region half changed.
- **Cost:** One deferred call for each read.
- **Test:** `TestPanicFailsOnlyItsReadWithAnErrorThatIsNotRetried`.
