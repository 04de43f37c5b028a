# B3063: with 30 to 70 MiB free, a coordinator exits at its start

Status: open.

- **Found by:** a model that tried to break the fix of B2951. Release 0.6.0 has it too.
- **Symptom:** `cluster up` failed in 10 of 12 restarts with that much free space, with etcd's "failed to read WAL, cannot be repaired: no space left on device". No data is lost. A second attempt usually succeeded. In one run it timed out instead, because the coordinator was left with under 64 MiB, and so failed `/healthz`.
- **Cause:** From etcd's source: when it opens a log, it releases and preallocates the last 64 MB file, while another goroutine preallocates the next one. If there is room for only one of them and the second wins, etcd ends the process.
- **Not tried:** Smaller log files, which change how often every coordinator syncs a new file, and only narrow the range. A check of the free space before the start would refuse the starts that succeed now.
- **Test:** The script `failover/restart-on-nearly-full-disk`, which is expected to fail.
