# H94: a gateway crashed when its btrfs was full

Status: fixed.

**Found by** a model developer, from a lead of the gateway's reviews.

**Symptom.** With `--state-dir` on a full btrfs, the next write ended the gateway with `SIGBUS`.

**Cause.** Records were stored directly in a mapped file. Its blocks were written in advance, but a copy-on-write file system needs new ones after each sync.

**Fix.** A record is in the heap, and one function copies it to the mapping and recovers from the fault. A write whose record cannot be stored gets `Unavailable`. On a real btrfs, writes resumed once there was space.

**Tests.** `TestFaultOfTheMappingRefusesWritesAndKeepsRecords`.

**Cost.** 32 bytes of heap for each record.
