# Raising a limit without restoring cells

**Decision.** After a change of limits, a region reads its older files as one source, merged under the old limits at a fixed time, until a compaction rewrites them.

## Problem

With `max_versions` 1, two files can each hold one version of a column. The older one is gone as far as readers know. If
the limit is raised to 5, a plain merge shows it again. The same holds for a longer TTL and for a recreated family.

## Options

Compared by reasoning; only the last was built.

| Option | Why not |
| --- | --- |
| Pause writes and compact everything under the old limits | Pauses a 500 MB region for seconds. |
| Compact first, then pause and flush the tail as fully merged rows | Cells that expire between the compaction and the switch come back; wide rows make the pause long. |
| Keep the old expiry cutoff as a permanent floor of the family | Drops the backfill for which people raise a TTL. |
| Read the older files as one source, merged under the old limits at a fixed time | Chosen. |

## Choice

The switch pauses writes for one small flush and one manifest commit, so no log or memtable spans two schemas and the
log needs no schema record. The group is read more slowly than plain files, so its rewrite has the highest priority.
The manifest holds one group: a second change first finishes the rewrite, and a region merge is refused until then.
