# B95: an alteration timed out without naming the full disk

Status: fixed.

- **Found by:** an independent model tester, from a developer's lead.
- **Symptom:** Another program had exhausted the reserve of the second rack's only disk. `table alter` reported only its deadline, with or without a change retention.
- **Cause:** An alteration waits for flushes, which need both racks. Nothing told the client why.
- **Fix:** While disks are full, the forwarding server ends each attempt after 3 s with that cause. The client repeats the request, and adds the cause to its final error. A refusal would be wrong: a shorter TTL is what frees the space.
- **Test:** `TestAlterationNamesTheFullDiskAtItsDeadline`.
- **Cost:** Those repetitions. A deadline under 3 s still names no cause.
