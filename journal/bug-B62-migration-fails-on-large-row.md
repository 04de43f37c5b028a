# B62: the HBase migration failed on a row above 32 MiB

Status: fixed.

**Found by** an independent model tester, clients.

**Symptom.** `InitialCopy` and `CatchUp` failed on a row of 35,040 cells of 1,000 bytes.

**Cause.** They divided a row only by its number of cells.

**Fix.** Both divide it into puts of at most 8 MiB too.

**Tests.** `MigrationTest.dividesRowAboveTheByteLimit`. `peers/hbase/check-migration` copies such a row with each job.

**Cost.** A row above 8 MiB is not copied atomically.
