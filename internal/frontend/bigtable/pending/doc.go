// Package pending remembers each write whose reply may not have reached its caller,
// so that the caller's resend gets the request id of the first attempt. It serves only callers without
// cookies, whose resends reach no other gateway.
//
// A write has a record, of its digest and request id, in a file that outlives the process.
// The record is deleted when the caller confirms the reply. It becomes unconfirmed if the
// call is canceled, the confirmation is late, or the connection or the process ends first.
//
// Invariants:
//   - A request id is in the file before it is sent to a server. The digest is also synced.
//   - A write is matched only against unconfirmed and unread records, so equal writes of callers
//     that receive their replies are independent.
//   - Until it expires, an unconfirmed record is deleted only after a caller has
//     confirmed an unknown outcome for it. That call accounts for one more application.
//   - An unconfirmed record gets its exact digest only after its caller has confirmed the outcome.
//   - A matched write succeeds only if the id of no equal unconfirmed record may still apply.
package pending
