# Faults on separate machines

Killing a process keeps its page cache, so only a power loss tests that syncs are in the right places. These runs used separate virtual machines whose power loss drops unsynced writes. All used TLS.

| Commit | Load | Faults | Result |
| --- | --- | --- | --- |
| 42be8e9 | `bench`, `backlog.json` at 30% | Power loss on all 6 servers and 3 coordinators; one server cut off | 0 wrong, 0 failed; the final scan of 8.9 million rows was right |
| 5b48b02 | `verify --cluster`, 170 s, 130,543 operations | Power loss on one server, on three within 1 s, and on all machines; a partition of one coordinator and two servers; a one-way cut; a disk limited to 10 operations a second; a clock step of -90 s; a destroyed machine | 0 violations; longest wait 8.3 s |
