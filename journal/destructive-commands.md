# Guards on destructive commands

**Decision.** Every client command refuses an empty flag value unless the flag is exempt. A limit that removes stored cells needs confirmation. The coordinator checks deletion protection inside the update that drops.

## Problem

`delete-range --start K --end "$UNSET"` deleted 14.8 million rows, `--ttl 13m` expired a table, and only the Bigtable adapter checked `deletion_protection`.

## Choices

- Checking only `--end` would have left the same mistake in `table alter --family ""`, which changed every family, `--cluster ""`, which fell back to the cluster of the environment, and `import --key ""`. With refusal as the default, a new flag is safe.
- Confirming every tighter limit would teach scripts to always pass `--yes`. The command searches for a cell that would go, and asks only if it finds one or cannot finish in 10 s.
- The cost of a range deletion does not depend on its rows, so its summary counts at most a million.
- The command records the deletion's event afterwards, in a separate request. Recording it in each region's server would give thousands of events for one command, and recording it in `DeleteRange` would make a write depend on the coordinator leader.
