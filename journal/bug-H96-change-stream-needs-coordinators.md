# H96: change streams and `DropRowRange` needed a coordinator leader

Status: fixed.

**Found by** an independent model tester, clients.

**Symptom.** Without a coordinator majority, a stream could not start or resume, and `DropRowRange` gave `Unavailable`. Their native forms worked. After a first fix, such a stream still waited at its first row deletion.

**Cause.** The gateway first read the table's current definition. A row deletion must name every family, and the last known definition may lack one.

**Fix.** Both use the last known one. The servers check the right and the deletion protection again. Before its first row deletion, a stream reads the schema versions of its regions, and accepts any server's definition that is at least as new.

**Tests.** `TestChangeStreamAndDropRowRangeNeedNoCoordinator`, `TestChangeStreamPassesARowDeletionWithoutCoordinators`.

**Cost.** One more round of requests before a stream's first row deletion.
