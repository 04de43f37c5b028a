# L240: a cell with a future timestamp hides later writes

Status: fixed.

- **Found by:** a model's audit of release 0.5.0, whose manual stated it as a rule.
- **Symptom:** After one cell dated next year, a write without a timestamp is acknowledged, and no read returns it. With one version it is lost.
- **Cause:** The write got the region's clock, which is below that cell.
- **Fix:** Such a write reads the newest timestamps of its columns, and takes the next one in each that has a future cell. The log holds that timestamp, so recovery, standbys, the change feed and its replay need no rule. An ingestion does the same against the region's state at its beginning.
- **Who pays:** Every sorted file of every release has its highest timestamp in its metadata, and a memtable now tracks its own. The read happens only while one of them is above the region's clock, and omits the older files. A client whose clock is a little ahead therefore causes only reads of the memtable. A file whose metadata is not loaded counts as having a future cell.
- **Tests:** `region/future_cells_test.go`, `TestEngineMatchesModel`, `TestWritesWithoutTimestampAreReadableAfterAFutureCell`.

| Option | Why not |
| --- | --- |
| Raise the region's clock to the future cell | One mistake would date every row of the region. |
| Use the future cell's timestamp, as an increment does | Each write would replace a version that its family keeps. It is used only for steps of a whole millisecond in a family with one version: those would outrun the clock above 1,000 writes a second. |
| A bound in the manifest | Files of earlier releases need their metadata anyway, and splits, merges and restores would have to carry it. |
| An ingestion reads the current row | It could not tell a future cell from a write of its upload, and would replace that write. |

**A first mistake.** An ingestion with several deleted ranges raised its cells above the ones that it deleted, because the server learned those ranges only at the commit. An independent model of the data model found it. The client now announces them at the beginning; clients up to 0.5.0 announce only a single range.

**Cost.** In a region whose files have a future cell, a write without a timestamp to a row outside the cache waits for a file read, and fails if that fails. An ingestion there keeps the memtable of its beginning until it ends. In a column with a future cell, an ingestion can replace a write of its upload; the calls overlap, so that order is linearizable. In a `MILLIS` family with several versions, each raised write adds a millisecond.
