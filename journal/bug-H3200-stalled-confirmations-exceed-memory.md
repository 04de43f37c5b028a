# H3200: with thousands of clients, stalled confirmations take the smallest server beyond its budget

Status: open. It is the remainder of [H3141](bug-H3141-held-replies-exceed-memory.md), which the fix of K25 caused.

- **Found by:** the model that fixed H3141.
- **Symptom:** 7,000 clients read rows of 30 kB while one of three servers is dead and two coordinators pause. A server of 128 MiB took 172 to 191 MiB in three runs, against a limit of 160. With 256 MiB it stayed within its budget.
- **Cause:** Not traced. The connections alone are charged 82 MiB.
- **Attempt:** Refusing reads at the limit of held replies, instead of queueing them, gave 167 MiB.
- **Why K25's fix stays:** A stale read is worse, and this needs two faults, the smallest budget and nearly the most connections.
- **Test:** The script `records/stalled-confirmations-exceed-memory`, which is expected to fail. On six cores it did in two of four runs, with 152 to 178 MiB.
