# H146: a slow consumer's partition may split too late

Status: not reproduced. The test of [H138](bug-H138-slow-consumer-gets-no-split.md) passed without the read that fills the gateway's cache, with 32 regions.

- **Found by:** a model review of the journal.
- **Suspicion:** [H138](bug-H138-slow-consumer-gets-no-split.md): regions that have split since the gateway cached them are reached one per batch. With hundreds of them, a slow consumer's token could expire.
