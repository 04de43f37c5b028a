package extension

// SetSkipAfterResend sets or clears row.SkipsAfterResend.
var SetSkipAfterResend = functions.SetSkipAfterResend
