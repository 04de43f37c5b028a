# H137: slow ingestions keep others from beginning

Status: open. `TestSlowIngestionsDelayNoOtherIngestion` is expected to fail.

- **Found by:** an independent model tester; confirmed on real processes by a model developer.
- **Symptom:** Two `Ingest` calls sent 100 KiB/s each to a server with 128 MiB. A third, of one row, got `region is overloaded` until its deadline of 60 s. Beside one it took 20 ms. Twelve had that effect with 512 MiB, and 0.4.0 has it too. A put succeeded meanwhile. `import --bulk` waits without a deadline.
- **Cause:** An open upload holds 4 MiB of buffers until its commit, at any rate. No other begins above 60% of the ingestions' memory, but uploads are asked to commit only above 80%.
- **Rejected on paper:** Admitting more uploads exceeds the memory budget. Asking an old upload to commit when another is refused does not suffice: its client begins the next file at once, while the refused one is in its backoff. That needs a queue of waiting uploads in the server, and gives each bulk import into a small server more and smaller files.
