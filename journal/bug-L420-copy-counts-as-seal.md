# L420: a recovery took its own copy for a replica's answer, and lost an acknowledged write

Status: fixed.

- **Found by:** seed 115515 of the cluster's simulation, at db37ffee. It was not repeated on real processes.
- **Symptom:** A server lost power, and its last acknowledged record was corrupt on one replica of its log. The log became final without that record, although the other replica had it intact. No loss was reported.
- **Cause:** The recovery began to copy before the intact replica had answered its seal. The copy created an inventory of that replica, with only the copied records. When the next record proved corrupt, the recovery decided again, and took that inventory for an authoritative answer. That code is the same in 0.5.0.
- **Fix:** An inventory records whether its server has reported it, and only such a one is an answer. The first fix, at 8ea4595b, deleted the inventories of the servers whose answers were outstanding. A reviewer saw that this missed a server whose seal had failed with a disk error, and which `discardRefusedRecords` then admitted to copies again. That path was not reproduced.
- **Test:** `TestCopyToAReplicaIsNoAnswerToItsSeal`, which lost the record in 10 of 10 runs without the fix. With the fix, the seed recovers the record and passes.
