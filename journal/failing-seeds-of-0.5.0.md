# Failing simulation seeds at d7d810d2

Three of the seeds 54001 to 55000 fail. `internal/testing/simulation/run SEED` repeats each at that commit.

- **54030 and 54897:** after one replaced disk, regions await `--accept-data-loss`. Both pass when `attributeDamage` does nothing, and still fail without [L112](bug-L112-truncated-journals.md)'s comparison. So they come from [L88](bug-L88-damaged-last-entry.md)'s end marks. Whether their damage precedes the logs, as in [H123](bug-H123-earlier-damage-blocks-later-log.md), was not checked.
- **54046:** the feed check finds no change for an append that ran 1.1 s after a power loss of all nodes. It was dated 273 ms before its call, which is [W96](bug-W96-start-under-delayed-replies.md).
