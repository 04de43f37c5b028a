package spool

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

func TestRecordsOfOneKeyAreOrderedByOriginAndThenAsAdded(t *testing.T) {
	for _, paddingBytes := range []int{1, RunBytes} { // The latter gives each record a run.
		var records Spool
		for index, from := range []Origin{NewOrigin(1, 1), NewOrigin(0, 9), NewOrigin(0, 2), NewOrigin(0, 9)} {
			record := append(row.AppendBytes(nil, []byte("key")), make([]byte, paddingBytes)...)
			require.NoError(t, records.AddRecord(append(record, byte(index)), from))
		}
		var indexes []byte
		require.NoError(t, records.VisitRange(client.Range{}, func(record []byte, _ Origin) error {
			indexes = append(indexes, record[len(record)-1])
			return nil
		}))
		records.ReleaseFile()
		require.Equal(t, []byte{2, 1, 3, 0}, indexes, "paddingBytes=%d", paddingBytes)
	}
}
