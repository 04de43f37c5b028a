# Failing simulation seeds at d7d810d2

Three of the seeds 54001 to 55000 fail. `internal/testing/simulation/run SEED` repeats each at that commit.

- **54030:** after one replaced disk, regions await `--accept-data-loss`. The two other disks had torn a write in an earlier power loss, before the processes of the segments began. That is [H123](bug-H123-earlier-damage-blocks-later-log.md), and the seed passes at that commit with its fix.
- **54897:** the same wait, but both disks tore a write in the same power loss. One was torn only within an entry of another log, which H123's fix no longer counts, and the seed passes with it. Other torn writes would still cause that wait, which is [H131](bug-H131-torn-write-beside-replaced-disks.md).
- **54046:** the feed check finds no change for an append that ran 1.1 s after a power loss of all nodes. It was dated 273 ms before its call, which is [W96](bug-W96-start-under-delayed-replies.md).
