# H2019: without coordinators a log grew to four times its cap, and a restart took 35 s

Status: fixed

- **Found by:** a model that tested 0.6.0.
- **Symptom:** With one core and 8 GiB, a server took 1,160 MB of log while the coordinators had no majority. After a crash of all nodes, its regions served after 35 s.
- **Cause:** The log's cap follows the processors, but only requests flushes, and those wait for the coordinators. Writes were refused only by memory.
- **Fix:** The thresholds of the memtables shrink alike, so that writes are refused at 2.5 times the cap for the server's processors: 320 MiB for each, from 640 MiB to 5 GiB. The same run then had 397 MB of log, and served after 15.9 s (one run).
- **Rejected:** Refusing by the log's length. One region whose flush fails keeps the log long, and would stop all writes of its server. The length also omits inherited logs, which a second restart replays too.
- **Cost:** A server with over about 1.2 GiB of budget for each processor, and over 2.4 GiB in all, takes fewer writes without coordinators: the run's three servers took 10 million rows instead of 30.
- **Test:** `TestUnflushedWritesKeepToWhatARestartCanReplay`.
