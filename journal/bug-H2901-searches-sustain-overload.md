# H2901: among 960 servers, the search for relays turned a stall into a lasting outage

Status: fixed for the cluster as a whole, in one run. [K13](bug-K13-overload-fences-servers.md) has what remains.

- **Found by:** a model developer, while reproducing [K14](bug-K14-coordinators-at-thousand-servers.md). The search is unchanged since 0.6.0, which was not run.
- **Symptom:** While a table of 130,000 regions was created, the coordinators began to hand over every few seconds. Each accepted over 290,000 connections in five minutes. Two ran out of their 20,000 descriptors and exited, and the third stayed saturated without any load.
- **Cause:** A link that is silent for a second gets a probe, and after that a search through twelve servers and every coordinator. Each is a new TLS connection or two. Overload makes links silent, so the searches kept it up: over half of a server's CPU time went to handshakes.

## The runs

Sixty four-core machines had 16 servers each, with TLS, beside three four-core coordinators. The network's tunnels take over a core of each machine. The load was the preload of `thousand.json` with fewer readings, which commits about 1,000 files a second. Each row adds to the previous one, and is one run, on three different sets of machines. So no change's gain is shown by itself.

| Change | Result |
| --- | --- |
| None | The outage above, from 16 s after the table's creation began |
| A relay does not dial a coordinator that is silent for it too. A node tries the coordinators as relays once in 15 s. | No coordinator ran out of descriptors. The servers saturated after 70 s, with 100,000 accepted connections on a machine. |
| A node runs one search at a time, and a link stalls after 3 s | Calm for 5.5 minutes. After a handover of the leader, the storm returned and stayed. |
| A node searches once in 15 s for peers whose machines accept connections. From here on, each coordinator was also paused for 5 s. | The storm stayed. Connections now failed, and the passes over every server were 60% of a server's CPU time. |
| A pass that found nothing is followed by ten times its duration without one | The cluster recovered from the pauses, finished a step of the load, and had no unavailable region in two samples. Four minutes after the start, one machine was saturated and its 16 servers stayed fenced. The run ended there. |

The times are those for 960 servers. The intervals are zero for up to 200, and 1,000 searches are divided among the servers, so small clusters behave as before.

A tester then saw a cut leader among 205 servers repair only 15 links a second, because of the limit on searches. A link that waits for its turn now tries, once, the relays that another has just found (`TestNodeThatReachesOnlyTheCoordinatorRepairsHundredsOfLinks`). That change has not run on the 60 machines.

- **Wrong guess:** that the coordinators were the bottleneck. They were only the first to fail.
- **Rejected:** Never searching for a peer that accepts connections: behind a proxy, its link may have failed. Limiting the direct probes too: a cut of 100 links would then take over a minute to notice.
- **Cost:** Among 1,000 servers, a failed link is noticed 2 s later. Behind proxies a node repairs one link in 15 s, and after a pass that found nothing, the next waits for two minutes.
- **Test:** `TestRelaysDoNotDialASilentCoordinator`, `TestSearchesOfALargeClusterShareTheCoordinator`, `TestIsolatedNodeOfALargeClusterRunsOneSearchAtATime` and `TestLatePeersOfALargeClusterCauseFewSearches`. In the last two, the dials fell from 74 and 198 a second to under 16.
