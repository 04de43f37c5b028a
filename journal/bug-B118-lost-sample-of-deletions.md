# B118: deleted large rows may stay until they are rewritten by age

Status: not reproduced. It follows from the journal, and was not run.

- **Found by:** a model review of the journal.
- **Suspicion:** [H128](bug-H128-measurement-ignores-cancellation.md): two canceled measurements in a row lose a sample of deletions. Its large rows may then stay for days, although they are over an eighth of their region.
