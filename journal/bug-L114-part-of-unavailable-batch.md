# L114: a part of an unavailable batch was not recognized as a resend

Status: fixed.

**Found by** a model developer, while fixing [L113](bug-L113-proxied-batch-applied-twice.md), from the source of Google's Go client and in a simulated cluster.

**Symptom.** Two replies let one attempt of a `MutateRows` have fewer entries than another, so that another gateway would apply them again:

- Every entry of a resend got `Unavailable`. The Go client then resends only those without a server timestamp.
- The lookup of the table's granularity timed out. The entries with a timestamp in microseconds got `Unavailable`, and the others applied under a hash of their own.

**Cause.** [Claims and fingerprints](bug-L39-resend-to-other-gateway.md) cover a whole call.

**Fix.** In both cases the whole call gets `Unavailable`, and nothing applies. Clients then resend the same entries.

**Tests.** `TestUnavailableBatchWithAServerTimestampFailsAsAWhole`, `TestFailedGranularityLookupAppliesNoPartOfABatch`.

**Cost.** The other entries of such a batch wait for the next attempt.
