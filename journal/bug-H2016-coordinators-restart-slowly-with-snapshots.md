# H2016: with 100 snapshots of 8,000 regions, a failover after the coordinators' restart takes 30 to 38 s

Status: open. No fix has been tried.

- **Found by:** a model that tested 0.6.0.
- **Symptom:** With 100 snapshots of 8,000 regions, restarted coordinators have no leader for 36 s, and a crashed server's regions wait 38 s.
- **Cause,** in that model's words, with the line numbers of 0.6.0: the start is linear in the number of snapshot parts, and a failover waits for all of it. By the logs, with a metastore of 198 MB: 18 s until the members serve (internal/cluster/metastore/etcd/gate.go verifies the database, seeds a new group and sends the whole database to the others), then 19 s until "is the leader". By reading, that second step is internal/cluster/metastore/mirror.go:49, which lists and decodes every record, the 800,000 parts included, and internal/coordinator/coordinator.go:220 waits for it. The failover itself took 2 s. Not profiled. With 65 snapshots it took about 29 s, and with one 2 s. The three coordinators shared four cores with the servers, which had little load; docs/deployment.md gives each two, so the limit may be reached at somewhat more snapshots there.
- **Test:** The script `control/coordinators-restart-slowly-with-snapshots`, which is expected to fail.
