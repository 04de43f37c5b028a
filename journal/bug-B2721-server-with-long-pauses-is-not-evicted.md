# B2721: a server that pauses for 600 of every 1,300 ms is never evicted

Status: fixed before its release.

- **Found by:** a model that tested the fix of [B2001](bug-B2001-stalling-server-is-not-evicted.md).
- **Symptom:** A server paused for up to half of the time, with a period of over a second. It got its regions back after a minute, and kept them.
- **Cause:** A comparison removed its longest late probe, but not the gap before it. Two late probes then needed half of the time instead of a third, and the comparison ended before a third probe.
- **Fix:** The longest late probe counts as much as the second longest.
- **Rejected:** A longer comparison, which occupies one of the six slots for longer.
- **Cost:** None measured.
- **Test:** `TestServerIsEvictedWhateverTheLengthOfItsDelays`, with pauses of 600 ms and 1 s.
