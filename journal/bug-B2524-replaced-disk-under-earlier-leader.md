# B2524: under a 0.6.0 leader, a replaced data disk beside two dead servers stops writes, and `status` does not name it

Status: open. No fix has been tried.

- **Found by:** a model that tried to break the fix of L2360.
- **Symptom:** Under a 0.6.0 leader, a replaced data disk beside two dead servers stops writes, and `status` does not name it.
- **Cause,** in that model's words: `acceptOwnDisks` (internal/server/earlier_leader.go) counts every dead server, and logs nothing when it declines. The old leader cannot see the provisional state.
- **Test:** The script `disks/replaced-disk-under-earlier-leader`, which is expected to fail.
