# B2803: with coordinators over 50 ms away, a silent machine was noticed only after 5 s

Status: fixed.

- **Found by:** a model that tested the fix of H2201 on processes. By reading, 0.6.0 has it too.
- **Symptom:** All coordinators had a round trip of 200 ms to the servers. A crashed machine's region served after 7 s, although [silence is noticed](../docs/failure-detection.md) within 1.5 s.
- **Cause:** A server reports a silent peer only after a prompt reply of the coordinator, so that servers which were cut off together do not accuse all others. Prompt meant within the silence timeout, which measures the links between servers. No reply was ever prompt.
- **Fix:** A reply is late only if it exceeds the link's own round trip by that timeout. The estimate falls at once, and rises by at most 20 ms a reply.
- **Cost:** After a link has become longer, the estimate needs a second for each 40 ms.
- **Test:** `TestDistantCoordinatorsLearnOfASilentMachineFromItsReplicas`, with a mutant.
