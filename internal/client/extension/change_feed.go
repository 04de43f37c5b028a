package extension

// WithRaisedUntil returns a handle whose ReadChanges accepts an Until between a region's last recovered record and
// its recovery. That region's cursor ends at the recovery, and no change lies in between. The changes up to Until
// may lack writes that the table has lost, so they are no state of the table at that time.
var WithRaisedUntil = functions.WithRaisedUntil
