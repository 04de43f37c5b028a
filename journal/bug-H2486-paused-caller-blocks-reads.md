# H2486: one paused caller stopped every other caller's reads

Status: fixed.

- **Found by:** a model that tested the fix of H2003.
- **Symptom:** A Go client with 5,000 concurrent gets of 30 kB was paused. No get of another client succeeded for about 20 s.
- **Cause:** Once the connection had exceeded its share of unsent replies, each of its admitted reads queued its reply and kept its reservation. Those filled their size class.
- **Fix:** A read checks that share before its first message. Beyond it, the read drops its rows and gets `Unavailable`, which clients retry. Any other small reply is charged to its connection.
- **Rejected:** Checking only before the read takes memory, which misses the reads that already wait for it.
- **Cost:** A caller that reads more slowly than it asks gets such refusals instead of waits, after the rows were fetched.
- **Test:** `TestAdmittedReadsOfAStoppedCallerDelayNoOtherRead`.
