package region

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/regionclock"
)

func FuzzRecord(f *testing.F) {
	f.Add((&record{RecordTime: regionclock.RecordTime{Timestamp: 1}, result: []byte{1, 0}}).appendEncoding(nil))
	f.Add((&record{kind: recordDelta, delta: row.Delta{Row: row.Row{Key: []byte("key")}, Flags: row.Complete}}).appendEncoding(nil))
	f.Add((&record{kind: recordDeleteRange, id: row.RequestID{1}, keys: row.Range{End: []byte("end")}}).appendEncoding(nil))
	f.Fuzz(func(t *testing.T, payload []byte) {
		var decoded, again record
		if decoded.decodePayload(payload) == nil {
			require.NoError(t, again.decodePayload(decoded.appendEncoding(nil)))
			require.Equal(t, decoded, again)
		}
	})
}
