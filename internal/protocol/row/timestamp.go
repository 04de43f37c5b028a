package row

// RoundDown returns the largest multiple of granularity that is not above timestamp.
func RoundDown(timestamp, granularity int64) int64 { return timestamp - timestamp%granularity }

// RoundUp returns the smallest multiple of granularity that is not below timestamp,
// or timestamp if that overflows.
func RoundUp(timestamp, granularity int64) int64 {
	return max(RoundDown(timestamp+granularity-1, granularity), timestamp)
}
