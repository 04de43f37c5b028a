package aggregate

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// BenchmarkRowPath reduces pages of 5,000 rows that arrive one by one, as those of memtables and row blocks do.
func BenchmarkRowPath(b *testing.B) {
	rows, _ := buildReadings(b)
	rows = rows[1:41] // Each has a kwh.
	for name, query := range map[string]Query{"count": {}, "by prefix": {Encoding: EncodingDecimal, PrefixLength: 3}, "by day": {Encoding: EncodingDecimal, PrefixLength: 3, Period: PeriodDay}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				reducer := NewReducer(&Plan{Query: &query})
				for range 125 {
					for index := range rows {
						reducer.ReduceRow(nil, &rows[index])
					}
				}
				_, err := reducer.FinishPage(nil)
				require.NoError(b, err)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(5000*b.N), "ns/row")
		})
	}
}
