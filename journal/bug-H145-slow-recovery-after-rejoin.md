# H145: a leader's crash during a rejoin may take over 30 s to recover from

Status: not reproduced. It follows from the journal, and was not run.

- **Found by:** a model review of the journal.
- **Suspicion:** [H52](bug-H52-crash-during-rejoin.md): if the learner already has a verified database, it blocks for a new lease. The recovery then takes up to 32 s instead of 22 s.
