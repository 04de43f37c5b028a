# Failing simulation seeds of 0.6.0

No limit, seed or checker was changed for these. [Those of 0.5.0](failing-seeds-of-0.5.0.md) show other known causes.

- **110639**, at db37ffee: a merge waits 33 s for a link that is relayed. That is [H420](bug-H420-move-across-a-failed-link.md), whose cause 0.5.0 has too.
- **108279 and 108310**, at 60cc4707: waits on a full disk, like [H104](bug-H104-full-rack-refuses-writes.md). They were not traced further.
- **111230**, in an earlier sweep: H104.
- **115515**, at db37ffee: an acknowledged write is lost. That is [L420](bug-L420-copy-counts-as-seal.md), and the seed passes at that commit with its fix.
