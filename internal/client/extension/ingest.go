package extension

// The functions of a bulk import.
var (
	// ReadIngestBaseline begins and aborts an upload from a key to the end of its region. Every
	// later write to those keys gets a server timestamp above that of the upload, unless a clock is repaired.
	ReadIngestBaseline = functions.ReadIngestBaseline
	// RecordImport adds or removes an entry of pb.Table.UnfinishedImports. It needs the write right.
	RecordImport = functions.RecordImport
)
