# B2822: back pressure starved single writers

Status: fixed

- **Found by:** a model that tested 0.6.0, as a lead.
- **Symptom:** With 32 writers of 1 MiB at 512 MiB, the mean write took 1 s, and the longest grew with the run: 16 s of 19.
- **Cause:** A refusal was random, and the client's backoff grows to 2 s. New writes retry within milliseconds, so they took the memory that each flush freed.
- **Fix:** A write whose request id is over 2 s old is admitted up to 42% of the engine, where others stop at 40%. The refusals of light tables begin at 42% instead of 40%. The longest of 731 such writes took 4.1 s instead of 10.1, in one run each.
- **Rejected:** Refusing new writes while an old one is known to wait leaves the memory idle until that one retries. A shorter backoff sends each large value many more times.
- **Cost:** Memtables can be 5% larger. If most writes wait over 2 s, they compete at random, but at equal intervals.
- **Test:** `TestMemoryIsKeptForWritesThatHaveBeenRefusedForSeconds`.
