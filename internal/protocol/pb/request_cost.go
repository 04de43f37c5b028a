package pb

// A get costs about as much processor time as scannedRowsPerGet rows, or scanMicrosecondsPerGet of a scan.
const scannedRowsPerGet, scanMicrosecondsPerGet = 100, 8

// GetScanCost returns the number of gets that cost as much as scans with rowCount rows that ran for
// microseconds. Release 0.5.0 reports only the rows, and a filter makes them fewer than were read.
func GetScanCost(rowCount, microseconds float64) float64 {
	return max(rowCount/scannedRowsPerGet, microseconds/scanMicrosecondsPerGet)
}
