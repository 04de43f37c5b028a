package dedup

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// BenchmarkLoadBlock loads the ids of 8 s of a row with 40,000 increments a second, as a new owner does.
func BenchmarkLoadBlock(b *testing.B) {
	const entryCount = 320_000
	var block Block
	for index := range uint64(entryCount) {
		var id row.RequestID
		binary.BigEndian.PutUint64(id[:], 1<<50+25*index)
		binary.BigEndian.PutUint64(id[8:], rand.Uint64())
		block.AddEntry(NewEntry(id, make(Result, 30)))
	}
	for b.Loop() {
		var table Table
		require.NoError(b, DecodeBlock(block.Data, 0, table.AddEntry))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*entryCount), "ns/entry")
}

func TestIDSetAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var set idSet
	expected := map[entryKey]Result{}
	for range 50_000 {
		entry := Entry{group: idGroup{random.Int64N(30), random.Uint64N(10)}, members: 1 << random.UintN(64)}
		key := entryKey{entry.group, entry.members}
		expectedResult, isExpected := expected[key]
		result, isFound := set.getResult(entry)
		require.Equal(t, isExpected, isFound)
		require.Equal(t, string(expectedResult), string(result))
		if random.IntN(3) == 0 {
			entry.result = Result{byte(random.IntN(2))}
		}
		if set.addEntry(entry); !isExpected || entry.result != nil {
			expected[key] = entry.result
		}
	}
}

func TestIDThatIsTooFarAheadToBeRetainedIsRefused(t *testing.T) {
	const now = 1 << 50
	for extraLead, isRefused := range map[int64]bool{0: false, 1: true} {
		var id row.RequestID
		binary.BigEndian.PutUint64(id[:], uint64(now+maxRetainedLead.Microseconds()+extraLead))
		_, _, err := new(Table).FindResult(id, now)
		if isRefused {
			require.Equal(t, &StaleRequestError{RegionTime: now}, err)
		} else {
			require.NoError(t, err)
		}
	}
}
