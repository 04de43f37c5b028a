//go:build !gc || go1.27

package client

// newEscapeDetector makes scans copy every row with a compiler whose escape analysis is untested.
func newEscapeDetector(func(Row, error) bool) func() rowEscape {
	return func() rowEscape { return rowEscapesWhole }
}
