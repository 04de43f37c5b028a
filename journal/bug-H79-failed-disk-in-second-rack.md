# H79: one failed disk in the second rack stopped all writes

Status: unfixable for writes during the outage of one of two racks. The rest is fixed.

**Found by** an independent model tester, logs and racks.

**Symptom.** Rack a had four healthy servers. The disk of the only server of rack b became read-only, or hung, and writes and flushes failed until an operator stopped it. Release 0.4.0 did not have this bug.

**Cause.** The [fix of K20](bug-K20-slow-servers-outrank-racks.md) required a copy in any live second rack, and relied on a fence to end the wait. A fenced server takes a new incarnation at once, and no server is fenced while all are impaired.

**Fix.** A server publishes the failure of its disk probe in its record. Placement then does not count it as a rack, and gives it a new copy last. It stays live, because [its copies may be readable](bug-H43-read-only-disk.md).

**Test.** `TestSecondRackWithOnlyFailedDisksBlocksNoWrite`.

**Cost.** Meanwhile new data is in one rack, as while the other is down, and the status says so. Writes wait for the probe, which takes 5 s to report a hung disk.

## No fix exists for the rest

**Symptom.** One of two racks is down. Writes are acknowledged in the other, and that rack is destroyed before the first has returned and the repair has ended. The cluster waits, and `--accept-data-loss` drops those writes: 60 of 60 in the test.

**Proof.** While the rack is down, no copy can reach it. So a write is either acknowledged within one rack, or not until the outage ends. The second breaks the promise that every region serves within 30 s while three machines reach each other, for every outage of either rack. Two racks would then be less available than one. The first loses data only if all three copies are destroyed. Three racks keep both promises.

**Test.** `TestLossOfOneRackLosesNoWriteFromAnOutageOfTheOther` is expected to fail.
