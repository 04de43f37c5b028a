# H137: slow ingestions keep others from beginning

Status: fixed.

- **Found by:** an independent model tester; confirmed on real processes by a model developer.
- **Symptom:** Two `Ingest` calls sent 100 KiB/s each to a server with 128 MiB. A third, of one row, got `region is overloaded` until its deadline of 60 s. Beside one it took 20 ms. Twelve had that effect with 512 MiB, and 0.4.0 has it too. A put succeeded meanwhile. `import --bulk` waits without a deadline.
- **Cause:** An open upload holds 4 MiB of buffers until its commit, at any rate. No other begins above 60% of the ingestions' memory, but uploads are asked to commit only above 80%.
- **Rejected on paper:** Admitting more uploads exceeds the memory budget. Charging a slow upload less only raises the number that block the others.
- **Fix:** Uploads wait for their buffers in the server, in arrival order, for up to 4 s an attempt. While one waits, each that has had its buffers for 5 s is asked to commit, and its client's next file queues behind the waiter.
- **Test:** `TestSlowIngestionsDelayNoOtherIngestion`.
- **Cost:** A bulk import with more uploads than a small server admits writes more and smaller files. A client commits only after two further steps of 224 KiB, so a waiter also waits for those.
