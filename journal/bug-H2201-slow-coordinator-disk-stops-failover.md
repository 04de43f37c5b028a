# H2201: with one slow disk, or slow links, a majority of the coordinators elects no leader, and no failover runs

Status: open. No fix has been tried.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** With one slow disk, or slow links, a majority of the coordinators elects no leader, and no failover runs.
- **Cause,** in that model's words, with the line numbers of 0.6.0: the election timeout is fixed at 300 to 600 ms, with no backoff and no setting (internal/cluster/metastore/etcd/instance.go:28-30, :136). A vote needs a sync at the candidate, a round trip and a sync at the voter, so every election times out before it ends. A coordinator's disk counts as impaired only after 5 s (internal/base/diskprobe/diskprobe.go:23), so the slow follower counts for `status` and `check-stop`. The gate's poll is also fixed, at 500 ms (etcd/poll.go:16), which gives the wrong advice. Not H2008: no packet is lost, and service returns at once with the latency. K14 is about overloaded leaders at 1,000 servers.
- **Test:** The script `failover/slow-coordinator-disk-stops-failover`, which is expected to fail.
