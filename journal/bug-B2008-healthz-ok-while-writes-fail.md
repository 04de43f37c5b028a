# B2008: `/healthz` is 200 while writes are refused

Status: open. No fix has been tried.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** Full disks refuse every write, and `/healthz` is 200 on every server.
- **Cause,** in that model's words, with the line numbers of 0.6.0: `Server.CheckHealth` (internal/server/server.go:199) tests the lease, the log and the impairments, but neither `checkSpace`, as report.go:54 does for `status`, nor the server's own `DISK_STATE_FULL`. Read, and consistent with the runs: `status` says "8 of 8 regions cannot be written" at the same time. A full `--journal-dir` does give 503. If 200 is intended, so that a balancer keeps sending reads, the manual is wrong.
- **Test:** The script `operations/healthz-ok-while-writes-fail`, which is expected to fail.
