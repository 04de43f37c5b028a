# H2204: regions with over 64 MiB of manifests in one batch never opened

Status: fixed

- **Found by:** a model that tested 0.6.0.
- **Symptom:** After a crash, 264 of 270 regions with 100 files and bounds of 4 KB stayed unreadable, and nothing was logged.
- **Cause:** Manifests were read in batches by count. The reply exceeded the frame limit, and the metastore's client repeated the read for ever.
- **Fix:** An oversized reply to a read is a definite error, at which `GetRegions` and `GetParts` halve their batch. A snapshot halves a batch of parts that exceeds one transaction. The regions now serve after 2 s.
- **Rejected:** Partial replies from the coordinator, which coordinators of earlier releases would not send.
- **Cost:** A coordinator reads such a batch again for each halving.
- **Test:** `TestReadOfManifestsBeyondOneReplyIsDivided`. The halving of a snapshot's batch has no test.
