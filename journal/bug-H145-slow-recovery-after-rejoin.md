# H145: a leader's crash during a rejoin took over 30 s to recover from

Status: fixed.

- **Found by:** a model review of the journal, as the limit of [H52](bug-H52-crash-during-rejoin.md).
- **Symptom:** A paused coordinator rejoined, and the leader failed after the learner had verified its database. With an exclusion lease of 2 s instead of 20, the other two served after 12.7 s for a crash and 13.7 s for a pause. That is 31 and 32 s with the default.
- **Cause:** The learner waited 10 s for the silent leader, and only then began the lease for which it blocks a new group.
- **Fix:** It waits 2 s if its database is verified and no answering coordinator still runs that group. The same cases take 4.5 to 4.6 and 6.6 to 7.2 s in three runs, so 23 and 25 s with the default. Only the time of the stop changes, and the lease still counts from it.
- **Test:** `TestVerifiedLearnerAndAVoterRecoverWithoutTheLeader`.
