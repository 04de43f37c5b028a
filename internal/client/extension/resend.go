package extension

// SetSkipAfterResend sets row.SkipsAfterResend and the ResendVersion.
var SetSkipAfterResend = functions.SetSkipAfterResend
