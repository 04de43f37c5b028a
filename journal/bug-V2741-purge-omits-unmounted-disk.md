# V2741: `purge-deleted` succeeded while an unmounted server's disk had the data

Status: fixed.

- **Found by:** two models, which tested the core and the operator's tools (also as B2785).
- **Symptom:** The command said that the data had left every server. It was still in a file and the journal on the disk that the cluster awaited.
- **Cause:** Only a server that was down counted as absent.
- **Fix:** A [provisional](provisional-disks.md) server counts too, so the command fails and names it.
- **Test:** `TestPurgeNamesAnUnmountedServer`.
