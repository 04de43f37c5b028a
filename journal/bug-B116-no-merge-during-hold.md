# B116: emptied regions do not merge during a hold of expiry

Status: open. `TestEmptiedRegionWithATTLMergesDuringAHoldOfExpiry` is expected to fail. No fix was tried.

- **Found by:** a model review of the journal, with a Go test.
- **Symptom:** A region of a table with a TTL lost all rows during a hold. It merged only after `clock confirm`. Release 0.4.0 promises that merge after about 20 s.
- **Cause:** The fix of [L109](bug-L109-merge-expires-cells-during-hold.md) refuses each such merge, because the later of the two TTL clocks can expire the other region's cells.
