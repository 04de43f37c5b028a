package extension

// SetSkipAfterResend sets row.SkipsAfterResend. After each refusal for that flag, the client calls observeResend,
// then the function of ObserveRequestID, and sends the write again with the version of the refusal.
var SetSkipAfterResend = functions.SetSkipAfterResend
