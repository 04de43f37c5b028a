// Package lease decides when a server may serve, and when its regions may be
// given to another.
//
// Each coordinator runs a Grantor for one of a fixed number of slots. A server's
// Holder is valid while the grants of a majority of slots are unexpired. The
// Monitor collects a majority's suspicions and confirmations of expiry. The two
// majorities share a slot, so a confirmed incarnation no longer serves.
//
// Invariants:
//   - A holder counts a grant from when it sent the heartbeat, less a drift
//     margin; a grantor counts it from when it replied. Both use monotonic time,
//     and that of the holder includes suspends.
//   - A grantor grants only to incarnations that a linearizable read found live,
//     and only within membershipTimeout of a read that found its own slot claim.
//   - A grantor confirms an expiry only after it stopped granting to the
//     incarnation, found it fenced in a read that also found its own claim, and
//     saw every grant of its slot expire, those of earlier processes included.
//   - Suspicion never shortens a lease. Only a surrender does, and it is sent
//     after the holder or its supervisor has made every later check fail.
//   - A grantor sizes each grant from the delays that it observes, but never above
//     the lease for which a successor in its slot waits.
package lease
