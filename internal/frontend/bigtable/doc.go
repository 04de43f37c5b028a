// Package bigtable serves the Cloud Bigtable v2 data and table admin APIs over
// the native client. It runs as a gateway, whose only state is that of package pending.
//
// Invariants:
//   - A write that may have applied fails with codes.Unknown, and does so before the caller's
//     deadline. Google's clients retry that code only with RetryInfo, which only an attempt with a cookie gets.
//   - A write that fails with any other status did not apply.
//   - A resend applies at most once, and a write that succeeds has its effect; see resendProtection.
//   - A filter gives the same cells whichever part of it the owner evaluates.
//   - Server.getOwnClient has the process's rights, so every call starts with
//     openTable, describeTable, openAsAdmin or authorizeCluster.
package bigtable
