# K25: stale reads after a suspend

Status: unfixable for a virtual machine whose clocks are frozen, while one server answers a read alone. It cannot happen after a suspend.

**Found by** an independent model tester, known-a-f.

**Suspicion.** A lease counts suspended time only after the wall clock has moved against the monotonic one, and the only test injects its measurement.

**Proof.** Linux accounts for a suspend in one function, `__timekeeping_inject_sleeptime` in `kernel/time/timekeeping.c`. It adds the same interval to the wall clock and to the offset of `CLOCK_BOOTTIME`, and leaves `CLOCK_MONOTONIC` alone. So whenever the boot clock has counted a suspend, the next `GetUptime` sees the difference, and measures before it returns. The lease check uses that value.

The real measurement was checked in a time namespace whose boot clock was 100 s ahead: it returned 100 s, and zero outside. No machine was suspended.

A virtual machine that resumes with all its clocks frozen gives no process any sign. That is outside the [assumption](../docs/guarantees.md#assumptions) that monotonic clocks run while a process is stopped.

## No fix exists for the rest

**Symptom.** A virtual machine resumes from a memory snapshot. Until its lease ends by its own clock, or a reply ends it, it answers reads of a region that has had another owner meanwhile.

**Proof.** Take one run in which the machine never stops, and one in which it is frozen between two instructions for a minute. In both, the same get then arrives from a client with the same cached route, and the process reads the same clocks and memory. It must answer alike, or ask another machine first. So either the second run has a stale read, or every read of every cluster waits for a round trip to the log's replicas. That would replace leases, and double the round trips of a read; it was not built. Writes already make that round trip, and are safe.

**Considered.** The wall clock is frozen too, until NTP steps it. A client's time in each request would make reads depend on clients' clocks, and a request can also have been buffered before the freeze. The hypervisor's generation id arrives as an interrupt at no defined time, and a pause without a snapshot does not change it.

**Test.** `TestLeaseOnAFrozenClockEndsBeforeItsConfirmedExpiry` is expected to fail. It checks the lease at the frozen uptime; no machine was frozen.
