package extension

// WithBoundTable returns a handle whose reads fail with client.ErrTableNotFound, instead of reading a later table than the one with a TableInfo.ID.
var WithBoundTable = functions.WithBoundTable
