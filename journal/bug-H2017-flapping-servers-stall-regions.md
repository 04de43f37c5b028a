# H2017: throttled servers are fenced each second and keep getting regions; gets wait over 30 s

Status: open. No fix has been tried.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** Several servers are throttled at saturation, after a crash. They are fenced and register again about once a second, and gets wait over 30 s.
- **Cause,** in that model's words, with the line numbers of 0.6.0: only read. The supervisor surrenders after each stop of 200 ms (internal/cluster/lease, `stopTimeout`), so the server keeps leaving the live set, and regions whose files or logs it holds cannot open ("no replica is readable", "server is not live"). Only a fence for silence marks a process unproven (internal/coordinator/health_monitor.go:109), and recovery ignores that mark anyway (internal/coordinator/loads.go, `newPlanner`; planning/recovery.go, `selectRecoveryOwner`). So a flapping server keeps receiving regions.
- **Test:** The script `limits/flapping-servers-stall-regions`, which is expected to fail. It depends on a race: it also passes at times on 0.6.0, and passed its one run on f6f0c3e4.
