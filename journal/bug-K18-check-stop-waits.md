# K18: `check-stop` waited for up to 121 s

Status: limit. `check-stop` waits for a return, and a return waits for repair and after repeated fences. `TestFlappingServerWaitsLongerEachTime` and `TestRollingRestartKeepsOwnersAndReplicaSets` assert the wait. A second run on 60 machines showed two causes, which are fixed: [B1003](bug-B1003-slow-server-loses-its-copies.md) and [H1004](bug-H1004-check-stop-waits-for-evictions.md).

**Found by** a model review of the journal.

**Symptom.** On 60 machines, regions returned to a restarted server at 0.6 to 4 a second. Separately, an ingestion did not finish in simulation seed 136, which was H73 and is fixed.

**Tried.** `check-stop` refuses while a region has yet to return, and `returnReadyRegions` skips a region with a file of under three copies or an unreachable replica. Repair can therefore set the rate, and that wait protects copies. The delay before a return also doubles with each restart or fence. A local rolling restart gave no measurement, because its script called the wrong command.

**Measured.** [On 18 machines](returning-servers.md#eighteen-machines) it did not wait. Four of the eight waits belonged to cluster version 1, which no longer runs. [The slow return of 8,000 regions](preferred-owners.md#thousands-of-regions) has other causes: those servers had 133 regions, which move in three streams and change a small index.
