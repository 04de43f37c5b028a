# L83: logs without a cluster id counted as copies in the start gate

Status: fixed.

**Found by** an independent model tester, core.

**Symptom.** Two coordinators started on directories from a mistaken bootstrap, and the third on its own, outdated disk. That one seeded a group, whose higher term later replaced the two current disks. A table was lost without a declaration.

**Cause.** `planRestart` did not let a log without the cluster's id seed, but counted it as a copy of the metastore.

**Fix.** If any slot has an id, a log that is known to lack it counts as empty, in the plan and in the proposed declaration. The status names it.

**Tests.** `TestLogsWithoutTheClusterIDCountAsEmpty`.

**Cost.** A full restart also waits for a declaration if two of five coordinators have been absent since before the cluster got its id.

**Limit.** The rule cannot cover a coordinator that still runs release 0.4.0 or earlier. Its report has no id, so a log of a mistaken bootstrap and one that missed the latest group give the same report. Counting both as empty would stop every full restart during an upgrade. Its directory is covered once the current binary runs on it.
