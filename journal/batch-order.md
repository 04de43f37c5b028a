# An unknown outcome ends its row in a batch

**Decision.** Once a mutation of a batch fails with an unknown outcome, the client sends no further mutation of that row from the batch. They fail with an error that callers and Bigtable clients do not retry.

## Problem

A first attempt was delayed in the network. Its retry was refused for a missing family, so the mutation ended as "outcome unknown", and the next one of its row was sent alone and acknowledged. The family was then added, and the first attempt arrived and overwrote the acknowledged value. `TestDelayedAttemptOverwritesNoLaterMutationOfItsBatch` reproduces it.

## Options

- Have the region remember the refusal under the request id. That costs a log record per refusal, and misses the refusals that never reach a region, such as a missing right.
- Have the later mutation carry the ids that it supersedes. The later one could then succeed, at the price of a new field in the protocol and in the log record, for a case that needs a lost reply and a permanent error together.
- **Stop the row in the client.** It covers every cause of the refusal. Programs built from 0.2.0 keep the fault until they are rebuilt.

## A second way

An id without an issue time applies again once the region has forgotten it. If its outcome is unknown while its successor in the same frame is acknowledged, it is in the log already, and a late retry could apply it after the successor. The client ends its retries there.
