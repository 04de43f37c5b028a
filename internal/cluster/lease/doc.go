// Package lease decides when a server may serve, and when its regions may be
// given to another. docs/failure-detection.md follows a failover through it.
//
// A server's Lessee is valid under unexpired grants from a quorum of which every
// recovery must silence one member:
//   - all other replicas of one open segment of its log, whose Agents grant; or
//   - a majority of the coordinators, whose Grantors grant. It asks them only while
//     no segment grants.
//
// A replica accuses a silent lessee, each Grantor turns accusations into suspicion,
// and the Monitor collects a majority's suspicions and confirmations of expiry.
//
// Invariants:
//   - A lessee counts a grant from when it sent the heartbeat, less a drift
//     margin; a grantor counts it from when it received it. Both use monotonic time,
//     and that of the lessee includes suspends.
//   - A lessee counts a segment only while every stored state of its log that can be
//     current lists it, and only the processes that the segment names grant.
//   - A replica grants nothing to a sealed log, and completes the seal only when its
//     grants, and any of its previous process, have expired or were surrendered. A seal
//     of the lessee's own replica ends the lease.
//   - A coordinator grants only to incarnations that a linearizable read found live,
//     and only within membershipTimeout of a read that found its own slot claim.
//   - A coordinator confirms an expiry only after it stopped granting to the
//     incarnation, found it fenced in a read that also found its own claim, and
//     saw every grant of its slot expire, those of earlier processes included.
//   - ConfirmLease needs an answer from the same quorums to a message that followed
//     its call, so it holds even if the lessee's clock was frozen.
//   - Suspicion never shortens a lease. Only a surrender does, and it is sent
//     after the lessee or its supervisor has made every later check fail.
package lease
