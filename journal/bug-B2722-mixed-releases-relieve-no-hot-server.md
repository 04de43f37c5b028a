# B2722: a hot server of 0.6.0 was hardly relieved while a holder was down

Status: fixed before its release.

- **Found by:** a model that tested ab2d4de9.
- **Symptom:** With new coordinators, servers of 0.6.0 and one server down, a hot server kept 64% of the requests instead of 35%. Its moves failed with "are on 2 live machines, need 3".
- **Cause:** A [move without copies](moves-without-copies.md) named the current replica set. 0.6.0 ignores the new field, and its ordinary move refuses a set with a dead server.
- **Fix:** The request names the set of an ordinary move. A new owner reads only its first server. So the target of a relief always becomes the preferred owner, as in 0.6.0.
- **Rejected:** Planning by the owner's release, which would be a second path only for upgrades.
- **Cost:** A hot region of an absent server does not return to it. The count balancer gives that server others.
- **Test:** `TestReliefBesideADeadHolderNamesThreeLiveReplicas` checks the request, and has a mutant. The finder's script with both releases passes.
