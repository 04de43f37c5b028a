# K14: four-core coordinators lost their leader at 1,000 servers

Status: fixed for its worst cause, [H2901](bug-H2901-searches-sustain-overload.md). Four-core coordinators still change their leader about once a minute under a bulk load; the manual asks for eight cores.

**Found by** a model review of the journal.

**Symptom.** With 960 servers, four-core coordinators [changed their leader 12 times](thousand-servers.md), before replica leases existed. A stable leader is shown only with eight cores.

**Measured.** At 017626ec, 1,000 servers with TLS started within a second on 20 cores of an idle machine, beside three coordinators with four cores each. All data was in memory. In this one run:

- The leader changed four times, 32 to 52 s after the first election, and not in the following 80 s.
- The coordinators used 1.9 to 2.7 cores each in the first minute, and 1.3 to 1.9 later.
- The servers never became usable. The load average was 3,000 to 4,400, there were 1,548 fences, and no `status` request through a server was answered. So no table was created.

A server had 0.02 cores, and needs 0.014 when idle among 60. The run therefore shows that a storm of fences can cost the leader its term, and says nothing about a working cluster. Why the elections began was not traced. An earlier attempt through `cluster up` timed out without output.

## On 60 machines

**The question.** Do three four-core coordinators keep their leader beside 960 servers, now that [their election timeout adapts](slow-coordinators.md), and does overload fence healthy servers ([K13](bug-K13-overload-fences-servers.md))? One machine could not run 1,000 servers. The smallest cluster that showed the bug had 16 servers on each of 60 machines.

**They do not.** The first run had 20 leaders in five minutes, and ended without a majority; [H2901](bug-H2901-searches-sustain-overload.md) has all five runs. In the last, the leader changed seven times in five minutes, of which two followed injected pauses and two were handovers to a faster coordinator. The leader's machine was 5 to 36% idle. No run reached the measured load, and eight cores were not tried again.

## With eight cores

**The question.** With the coordinators that the manual asks for, do 960 servers reach a measured load? Does a saturated machine return after the fix of K13, and does every acknowledged write survive a power loss of all machines? One machine cannot run that many servers, so this needs the same 60.

**They do not reach it.** In one run with 20,000 regions, the coordinators kept their leader, but the servers' machines stayed saturated from the first flush on, also without load. A server had about a sixth of a core. That is [K13](bug-K13-overload-fences-servers.md).

**240 servers do.** The same machines then ran four servers each, at 931821e6, with confirmed reads, 10,000 regions and 16,500 operations a second. The round trip was at least 2 ms. This is one run of 300 s:

| Fault | Result |
| --- | --- |
| None | Median get 4.3 ms; read p99 of 9 to 45 ms in intervals of 5 s |
| 200 busy loops on one machine for 45 s | Read p99 up to 30 ms. All servers were live 10 s later. |
| One machine paused for 12 s | Read p99 up to 15 ms |
| All servers and then all coordinators lost their unsynced writes, and started 3 s and 1 s later | The longest request took 6.0 s. |

No request failed, no reply was wrong, and the final scan of 3,345,497 rows had every acknowledged write. The power loss was simulated: it keeps direct writes, and tears no block. The two runs took 69 core-hours.
