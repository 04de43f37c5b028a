# B2002: one server in a crash loop stops the balancer for the whole cluster

Status: open. No fix has been tried.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** One server is in a crash loop, and the balancer does nothing for the whole cluster: no hot range is spread, and a new server gets no region.
- **Cause,** in that model's words, with the line numbers of 0.6.0: internal/coordinator/balancer.go:70 skips every pass within 2 s (`membershipDelay`) of `lastMembershipChange`, which internal/coordinator/index.go:114 sets at any change of any server's record. Nothing bounds the skipped time, so each registration and fence of the looping server, which owns no region, postpones the pass. Read, and it matches the runs: after 60 s, a range with 15,000 gets a second was on one server and the new server had 0 of 20 regions; without the loop both were done in 6 s. The same passes make the splits by size, the merges and the moves off fuller disks (OPS-10), so those stop too (read, not run). Any other record that changes that often has the same effect, such as a server that is fenced and registers once a second.
- **Test:** The script `control/crash-loop-stops-balancer`, which is expected to fail.
