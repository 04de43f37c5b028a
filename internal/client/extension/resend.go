package extension

// SetSkipAfterResend sets row.SkipsAfterResend on the equal writes of one call. After each refusal for that flag, the
// client calls observeResend, then the function of ObserveRequestID, and sends them again with the version of the refusal.
// If the resend was issued after callTime, the refused write has an unknown outcome instead.
var SetSkipAfterResend = functions.SetSkipAfterResend
