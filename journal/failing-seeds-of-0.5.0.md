# Failing simulation seeds

## Seeds at d7d810d2

Three of the seeds 54001 to 55000 fail. `internal/testing/simulation/run SEED` repeats each at that commit.

- **54030:** after one replaced disk, regions await `--accept-data-loss`. The two other disks had torn a write in an earlier power loss, before the processes of the segments began. That is [H123](bug-H123-earlier-damage-blocks-later-log.md), and the seed passes at that commit with its fix.
- **54897:** the same wait, but both disks tore a write in the same power loss. One was torn only within an entry of another log, which H123's fix no longer counts, and the seed passes with it. Other torn writes would still cause that wait, which is [H131](bug-H131-torn-write-beside-replaced-disks.md).
- **54046:** the feed check finds no change for an append that ran 1.1 s after a power loss of all nodes. It was dated 273 ms before its call, which is [W96](bug-W96-start-under-delayed-replies.md).

## Seeds at 791d67c7

Three of the seeds 57001 to 58000 fail. No checker was changed for them.

- **57042:** a merge is refused because a region's clock is in the future. Two of three coordinators' clocks were 146 s and 290 s behind, so cluster time had stepped back by 146 s. The refusal is [documented](../docs/clocks.md), and release 0.4.0 has it too. The load does not expect it, so such a seed still fails.
- **57673:** a merge is refused for a hold of expiry that did not exist: its server had no cluster time yet. That is [B119](bug-B119-merge-before-cluster-time.md), and the seed passes at that commit with its fix.
- **57950:** an ingestion takes 31.6 s, of which it waits 30 s for the memory of its own abandoned upload. That is [H147](bug-H147-resent-first-step-of-an-upload.md).

## Other sweeps

| Seeds | Commit | Failures |
| --- | --- | --- |
| 55001 to 56000 | 0ac4587e | None |
| 56001 to 57000 | f547a47c | 56608, which is [H104](bug-H104-full-rack-refuses-writes.md) |
| 58001 to 59000 | 5e130900 | 58249, with the refusal of 57042; its clocks were not traced |
| 59001 to 60000 | 496d5bcc | 59865, which is the suspected [H148](bug-H148-leader-refuses-connections.md) |
