# H2202: a coordinator leader with slow links to the servers keeps its role, and recovers no log

Status: open. No fix has been tried.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** A coordinator leader with slow links to the servers keeps its role, and recovers no log.
- **Cause,** in that model's words, with the line numbers of 0.6.0: each seal has a fixed timeout of 2 s, which no retry lengthens (internal/replication/wal/copies.go:22, :67). The overlay seeks a relay only while no byte arrives (internal/network/overlay/link.go, `recordAnswer` and `hasAnswered` in `selectRoute`), and late replies to other calls keep arriving. The leader hands over only for its links to other coordinators, or for its disk (internal/cluster/metastore/etcd/links.go:39-58), not when every server misses its report. In the runs that passed, the overlay presumably found a gap between replies, and changed to relays (seen in `status` at 1.6 s).
- **Test:** The script `failover/slow-links-stop-failover` with `CASE=leader`, which is expected to fail.
