# Failing simulation seeds of 0.6.0

No limit, seed or checker was changed for these before the release; [T2002](bug-T2002-failing-seeds-were-accepted.md) has the later verdicts. [Those of 0.5.0](failing-seeds-of-0.5.0.md) show other known causes.

## Seeds at 56d0e4c8 and 90fa69bf

Two of the seeds 129000 to 129999 fail at 56d0e4c8, and two of 128000 to 128999 at 90fa69bf. None has a wrong answer.

- **129079 and 129187:** an ingestion that was in progress when all servers stopped completes 31 to 32 s after their start. That is the symptom of [H147](bug-H147-resent-first-step-of-an-upload.md). In both, an upload without a second step reached its idle timeout, and both pass with the fix.
- **128110:** a merge waits for the 30 s of a full disk, as in H104.
- **128223:** the [documented refusal](../docs/clocks.md) of a merge after a backward step of the clocks. So is 116163, the only failure among 116000 to 116999 at cd21a5b4.

## Seeds at 05fbf1e1

The seeds 142000 to 142999 pass at 995b9dac. Two of 143000 to 143999 fail at 05fbf1e1, both by a wait.

- **143679:** a merge waits 41 s. That is [H1060](bug-H1060-move-keeps-unreachable-holder.md).
- **143893:** a flush of the table waits 30.2 s, for as long as the only disk of a second rack is full. That is the limit [H104](bug-H104-full-rack-refuses-writes.md).

## Seeds at db37ffee

Two of the seeds 115000 to 115999 fail.

- **115515:** an acknowledged write is lost. That is [L420](bug-L420-copy-counts-as-seal.md), and the seed passes at that commit with its fix.
- **115198 is linearizable, but has no verdict from the checker.** Its `delete_family` timed out at 10.53 s, and became visible 30 s later, during a full disk. The linearizability search exceeds the 16 GiB of a seed, whose binary has no garbage collection. In a temporary build that ended each search after 3 million steps, only `row00005` was not accepted. It has no valid order if writes with an unknown outcome apply within 4 s, and the searches with 16 s and without a limit did not finish. A move also waited 30.29 s for that disk, as in [H104](bug-H104-full-rack-refuses-writes.md).

## Earlier sweeps

- **145764**, at 18a94658 and 31e18648: H104. A flush takes 30.04 and 30.20 s, and the only disk of a second rack is full for 30.06 s.
- **110639**, which also fails at db37ffee: a merge waits 33 s for a link that is relayed. That is [H420](bug-H420-move-across-a-failed-link.md), whose cause 0.5.0 has too.
- **108279 and 108310**, at 60cc4707: waits on a full disk, like H104. They were not traced further.
- **111230:** H104.

## The reproduction of H39

The tester's script for [H39](bug-H39-failover-to-cut-off-server.md) was run with added output: each region's new owner, and the reachable copies of its file. The machine was busy.

| | db37ffee | 0.5.0 |
| --- | --- | --- |
| Runs that passed, failed, were inconclusive | 5, 5, 1 | 2, 4, 1 |
| Regions assigned to a server that was cut off | 0 of 240 | 0 of 144 |
| Unreadable regions, all without a reachable copy | 20 | 20 |
| Longest time from the cut to a read of the others, by run | 0.5 to 2.0 s | 0.4 to 1.7 s |

So it fails whenever the four failed servers hold all copies of a file, which no guarantee covers.
