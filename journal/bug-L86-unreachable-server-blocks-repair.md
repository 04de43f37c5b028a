# L86: an unreachable server without copies blocked repair

Status: fixed.

- **Found by:** a test of an independent model tester's lead, that repair keeps trying an unreachable rack.
- **Symptom:** The second rack's only server joined with an unreachable peer port while a table was empty. After another server died, that table's files stayed at two copies.
- **Cause:** A region without files takes a server into its replica set without a call. The inventory asked only servers with copies, so that one counted as available whenever its suspicion of 10 s had expired. Repair then failed to copy to it, which started its grace period of 30 s again, in which no copy is rebuilt.
- **Fix:** The inventory also asks a process that was unavailable in the previous one. It stays unavailable until it answers.
- **Test:** `TestUnreachableSecondRackBlocksNoFlush` now requires the repair.
- **Cost:** One empty call to each such server per inventory, which a silent one delays by 2 s.
