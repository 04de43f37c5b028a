# K25: stale reads after a suspend

Status: open under default settings, for a virtual machine whose clocks are frozen. `--confirm-reads` fixes it, but overloads a busy cluster. It cannot happen after a suspend.

**Found by** an independent model tester, known-a-f.

**Suspicion.** A lease counts suspended time only after the wall clock has moved against the monotonic one, and the only test injects its measurement.

**Proof.** Linux accounts for a suspend in one function, `__timekeeping_inject_sleeptime` in `kernel/time/timekeeping.c`. It adds the same interval to the wall clock and to the offset of `CLOCK_BOOTTIME`, and leaves `CLOCK_MONOTONIC` alone. So whenever the boot clock has counted a suspend, the next `GetUptime` sees the difference, and measures before it returns. The lease check uses that value.

The real measurement was checked in a time namespace whose boot clock was 100 s ahead: it returned 100 s, and zero outside. No machine was suspended.

A virtual machine that resumes with all its clocks frozen gives no process any sign. That is outside the [assumption](../docs/guarantees.md#assumptions) that monotonic clocks run while a process is stopped.

## A frozen clock

**Symptom.** A virtual machine resumes from a memory snapshot, or from a pause that froze its clock. Until its lease ends by its own clock, or a reply ends it, it answers reads of a region that has had another owner meanwhile. That is 50 to 100 ms on a calm network. No machine was frozen, so this is known only from the code.

**A server cannot decide alone.** Take one run in which the machine never stops, and one in which it is frozen between two instructions for a minute. In both, the same get then arrives, and the process reads the same clocks and memory. It must answer alike, or ask another machine first. Writes already do, even those whose condition fails.

**Fix.** With `--confirm-reads`, a read waits until the other replicas of one open segment have said that the log is not sealed, in answer to a message that followed the read's arrival. After a tick without that, a majority of the coordinators serves too. Concurrent reads share messages. The message is an ordinary heartbeat without a lease, so nodes of 0.6.0 answer it.

**Cost.** Three alternating runs each on an idle machine with 32 cores. Both workloads had fewer readings and measured 16 s, with one fault.

| | Lease alone | Confirmed |
| --- | --- | --- |
| `kobalt-tenth`: median get, ms | 0.19 to 0.22 | 0.76 to 0.96 |
| Its calm p99, ms | 0.84 to 1.2 | 2.0 to 3.9 |
| Its servers' cores | 3.8 to 4.2 | 11.7 to 12.7 |
| `national-slice`: gets a second, of 126,667 | All | 89,191 to 110,233 |
| Its median get, ms | 0.54 to 0.77 | 1,696 to 5,538 |
| Its longest read after the crash, s | 0.04 to 0.10 | 11 to 30 |
| Its failed requests | 0 | 0, 0 and 34,455 |

**Why it is off.** It was built and tested as the default. At the national load that is an outage without any fault, and an upgrade would bring it to a running cluster. That bug is worse than a stale read after a frozen clock. The hot-row test of the balancer also failed once with it, which was not traced. 100 simulation seeds passed with it.

**Left to try.** Each confirmed read leaves the event loop for a goroutine, and asks the replicas of both segments. Answering in the loop and holding the replies until a shared confirmation should cost far less. It would still double a read's round trips.

**Wrong guess.** The first build sent its requests as heartbeats with the current time. They overtook the datagrams, which then counted as replays, so the silence timeout rose and a failover took 1.2 to 1.5 s.

**Considered.** The wall clock is frozen too, until NTP steps it. The hypervisor's generation id arrives at no defined time, and a pause does not change it. With the caller's monotonic time in each request, only new and idle connections would need a confirmation; but a gateway on the frozen machine would still get stale reads.

**Tests.** `TestConfirmingServerAnswersNothingFromItsLeaseAlone`, `TestConfirmationNeedsALaterAnswerOfAQuorum`, `TestSealedReplicaConfirmsNothing` and three mutants. `TestLeaseOnAFrozenClockEndsBeforeItsConfirmedExpiry` checks the default, and is expected to fail.
