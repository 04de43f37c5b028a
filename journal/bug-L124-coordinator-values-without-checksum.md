# L124: damage in a coordinator's database may go unnoticed after a crash

Status: not reproduced. It follows from the journal, and was not run.

- **Found by:** a model review of the journal.
- **Suspicion:** [L11](bug-L11-damaged-coordinator-database.md): a voter that crashes between a snapshot, or a compaction beyond its checkpoint, and the next checkpoint has no checksum for its values. Damage in that interval could spread to the other coordinators.
