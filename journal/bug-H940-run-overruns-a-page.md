# H940: a run of rows overruns the memory of a scan's page

Status: fixed.

- **Found by:** a model reviewer, who ran the server's tests in the invariants build. That mixes row blocks and columnar blocks.
- **Symptom:** While other requests held the memory for replies over 256 KiB, a scan of 1 KiB rows stopped at one key until its timeout. It should have continued with shorter pages.
- **Cause:** A page reserved memory for twice its largest step. Row blocks are copied in steps of about 4 KiB, and a memtable or a columnar block in runs of 32 KiB. The charge for the first run was refused, which discarded the page, and its retry waited for the exhausted size class.
- **Fix:** A page also reserves for a run of up to its own size. Below 32 KiB, its retry fits the small class. A page of small steps holds up to 64 KiB more.
- **Test:** `TestScanEndsItsPageBeforeARunWhileMemoryIsExhausted` in internal/server.
- **Limit:** A row far larger than those before it still discards its page, whose retry then waits for memory.
