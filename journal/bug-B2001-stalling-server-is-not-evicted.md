# B2001: a server that pauses for 400 of every 600 ms, or whose disk takes 2.5 s, is never evicted, and `status` is healthy

Status: open. No fix has been tried.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** A server runs at a third of its speed in pauses of 400 ms. It gets its regions back, is never evicted, and `status` says `healthy`.
- **Cause,** in that model's words, with the line numbers of 0.6.0: a round lasts 250 ms (internal/coordinator/speed_monitor.go:206), its probes are sequential, and its figure is the second highest latency (speed_comparison.go:63). A long pause delays one probe, which is discarded, and one good round ends the comparison (speed_monitor.go:154). The return checks use the same figure (:234). The silence timeout meanwhile grows beyond the pause. Read, and supported by the control. journal/slow-machines.md mentions a late detection, but not that there may be none.
- **Test:** The script `limits/stalling-server-is-not-evicted`, which is expected to fail.
