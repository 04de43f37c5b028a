# H53: after restarts with an absent machine, a majority waits for an operator

Status: limit. All six waits remain, because ending them can lose acknowledged writes. `TestRestartedMajorityWaitsUntilTheAbsentCoordinatorReturns` asserts one and its end, and `TestDeclarationStartsFromAMajority` the end by `declare-gone`.

**Found by** an independent model tester, coordinators.

**Symptom.** In six cases a majority of the coordinators, or all servers but one, waits until `declare-gone`. No row is lost.

**Cause.** A restarted node cannot tell that its disk is an old copy. Each case looks the same, to the nodes that answer, as a history in which going on loses acknowledged writes.

**No fix exists** among rules that use the state of the answering coordinators. A and B answer, and C is absent. Four cases have a second history within the guarantees: B's disk is copied, B and C acknowledge a write without A, and B returns on the copy. A has taken no step and B has the same bytes, so any record that a rule adds is the same in both.

| Case | How B and C write in the second history |
| --- | --- |
| B and C crash together | A is cut off. |
| All three lose power | A is down. |
| Slow reboot: C is silent, and B crashes and returns after the lease | B was only cut off, C returned, and the two went on after 22 s, as the manual promises. |
| Clean restart: C is down, and A and B stop and start | A is declared gone. The manual lets it return later, on any disk. |

`TestWaitingMajorityCannotDetectALostWrite` runs both histories of each case in [the model](absent-coordinator.md#the-model), and compares the states of A and B.

The other two cases:

- *The excluded coordinator returns as a voter crashes.* No write is missing yet. But that voter may be a witness behind a cut, and later seed a second group with an old disk: `TestExcludedSlotCannotReplaceASilentWitness`.
- *All servers lose power, and one is absent.* Two of a log's three disks may be old or empty: `TestOldAndEmptyDisksDecideNothing`.

The fix of [L124](bug-L124-coordinator-values-without-checksum.md) adds a wait with another cause: an intact database that cannot be verified, beside an empty disk.

**Attempts.**

- *A durable record of a clean stop,* written by each witness of a permanent exclusion, and deleted at its next promise or admission. In the model it ends the wait of the clean restart. Within seven further steps it loses no write without declarations (93,309 states), and one in six steps with them. Today's rules lose none with declarations (194,887 states). `TestStopRecordsLoseAWriteOnlyWithDeclarations` runs all three searches. The rule would need a weaker promise: that a coordinator which was declared gone returns only on an empty disk.
- *A proof that outlasts its lease* ends the wait of the slow reboot, and loses a write in five steps: `TestModelLosesAWriteWithoutEachRule`. Making every exclusion permanent is safe, but turns the recovery after 22 s into the wait for a silent witness above.

Five coordinators avoid all of the waits for one absent coordinator. On real etcd, `TestOldDiskWaitsForTheMissingCoordinator` and `TestIntactMajorityRestartsAfterTheLeaseOfASilentWitness` show that going on would lose writes.
