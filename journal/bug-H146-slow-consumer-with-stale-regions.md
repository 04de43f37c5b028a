# H146: a slow consumer's partition split too late

Status: fixed.

- **Found by:** a model review of the journal, as the limit of [H138](bug-H138-slow-consumer-gets-no-split.md).
- **Symptom:** A table had split into 65 regions since the gateway cached it. A slow consumer's partition split only after 19 responses, into three, of which the last had 49 regions. With hundreds of regions, the last ones would wait as many batches while their token aged.
- **Cause:** The parts of a split stay on their server, so no redirect corrects the cache. A feed then found one boundary in each round.
- **Fix:** A feed reloads the routes when a page ends at a boundary that the cache lacks. That partition now splits into nine after two responses.
- **Test:** `TestPartitionOfUncachedRegionsSplitsAtOnceForASlowConsumer`.
- **Cost:** One catalog request after each split that a feed meets.
