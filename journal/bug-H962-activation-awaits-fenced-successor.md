# H962: an activation waited for a successor that was fenced

Status: fixed. No release had it.

- **Found by:** a model review.
- **Symptom:** A second server failed during a takeover. The regions of all other successors waited for its reply: 60 ms for 400 regions, and by that formula 500 ms from 4,800.
- **Cause:** The wait for a late successor ended only with its reply or the timeout.
- **Fix:** It also ends with that successor's fence.
- **Test:** `TestActivationDoesNotWaitForAFencedSuccessor`.
