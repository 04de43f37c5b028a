# H96: change streams and `DropRowRange` needed a coordinator leader

Status: open. Fixed, except that such a stream waits at a row deletion.

**Found by** an independent model tester, clients.

**Symptom.** Without a coordinator majority, a stream could not start or resume, and `DropRowRange` gave `Unavailable`. Their native forms worked.

**Cause.** The gateway first read the table's current definition.

**Fix.** Both use the last known one. The servers check the right and the deletion protection again.

**Tests.** `TestChangeStreamAndDropRowRangeNeedNoCoordinator`; `TestChangeStreamPassesARowDeletionWithoutCoordinators` is expected to fail.

**Cost.** Such a stream opens after 2 s.

**Remains.** A stream that was opened without a leader waits for one at its first row deletion, which must name every family. The last known definition may lack one, whose cells would stay in the consumer's copy. A fix needs the families in the region's page.
