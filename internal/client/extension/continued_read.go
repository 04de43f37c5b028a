package extension

// ContinueRead returns a context for the scans and batches that continue a read which has had a result.
// They wait for no window, and an overloaded server prefers them to new reads.
var ContinueRead = functions.ContinueRead
