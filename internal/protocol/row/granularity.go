package row

// MillisecondsAttribute is the table attribute that restricts new cells to
// timestamps in whole milliseconds: Bigtable's granularity MILLIS.
const MillisecondsAttribute = "bigtable.v1.milliseconds"

// GetGranularity returns the microseconds of which every new timestamp in a table
// with attributes is a multiple.
func GetGranularity(attributes map[string][]byte) int64 {
	if len(attributes[MillisecondsAttribute]) > 0 {
		return 1000
	}
	return 1
}
