# An alert is identified by its cause

**Decision.** The cluster's alerts have no `instance` label, and `NodeDown` uses Prometheus's `up` only while the coordinator leader reports no node as down. So a node that only Prometheus cannot reach has no alert while another node is down.

## Evaluation

Prometheus 2.42 scraped five servers and three coordinators over TLS every 5 s, under a light load. A server was isolated for over five minutes, then four servers were killed, and then two coordinators.

- All 13 rules loaded, and each of the dashboard's 23 queries returned series. Grafana itself was not run.
- `NodeDown` fired for the isolated server, and ended when the cut did. `NetworkCut`, `RegionsUnavailable` and `NoCoordinatorLeader` fired, and `ServerImpaired` did in one of two runs. The other eight were not made to fire.
- With the first rules, each killed server had two `NodeDown` alerts: by name and by address. The cluster's alerts had the leader's `instance`, so an election would have restarted the 30 minutes of `UnderReplicated`. A second run confirmed the labels of the present rules.
