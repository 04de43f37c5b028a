# B1002: an eviction waited for a throttled copy, and became a fence

Status: fixed. The fix has not run on those machines.

- **Found by:** the logs of 60 machines with 8,000 regions of 40 MB and 4,000 clients, at db6ba24d. Their hosts withheld 40 to 80% of some machines' time.
- **Symptom:** Two evictions repeated "region N is moving a replica" until their 5 s were over. Of 60 clean stops, 29 ended with that conflict, and left regions to a recovery.
- **Cause:** A move excluded every other transition of its region while it copied files, at under 2 MB/s beside slow reads.
- **Fix:** The owner cancels the copies of any move for a handover, and a move of replicas for any transition. The leader leaves that decision to the owner. A server of release 0.5.0 refuses as before.
- **Tests:** `TestReplicaMoveGivesWayToAnEviction`, `TestReplicaMoveGivesWayToACleanStop` and `TestReplicaMoveGivesWayToAMove`. Before, they had a fence, three recovered regions and a wait of 24 s.
- **Cost:** The canceled copy is lost. The status shows no transition for a region while the one that replaced its move runs.
