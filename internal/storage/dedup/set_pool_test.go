package dedup

import (
	"encoding/binary"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const pooledStartTime = 1 << 50

// newPooledID spreads the numbers over four buckets.
func newPooledID(number int) (id row.RequestID) {
	binary.BigEndian.PutUint64(id[:], uint64(pooledStartTime+number%4<<bucketTimeBits+number%1000))
	binary.BigEndian.PutUint64(id[8:], uint64(number)*1000003)
	return id
}

func buildPooledBlock(idCount int, getResult func(number int) Result) func(func(Entry)) error {
	var block Block
	for number := range idCount {
		block.AddEntry(NewEntry(newPooledID(number), getResult(number)))
	}
	return func(visit func(Entry)) error { return DecodeBlock(block.Data, 0, visit) }
}

func TestTablesShareTheBucketsThatTheyLoadWithEqualIDs(t *testing.T) {
	const idCount, tableCount, now = 8 * minPooledEntryCount, 8, pooledStartTime + 4<<bucketTimeBits
	getResult := func(number int) Result { return Result{byte(number)}[:number/4%2] }
	visitEntries := buildPooledBlock(idCount, getResult)
	var pool SetPool
	var unshared Table
	require.NoError(t, unshared.LoadEntries(nil, visitEntries))
	tables := make([]Table, tableCount)
	var loads sync.WaitGroup
	for index := range tables {
		loads.Go(func() { assert.NoError(t, tables[index].LoadEntries(&pool, visitEntries)) })
	}
	loads.Wait()
	require.NoError(t, tables[0].LoadEntries(nil, visitEntries), "a standby reads the ids again after a compaction")
	var totalBytes int64
	for index := range tables {
		totalBytes += tables[index].ExpireEntries(0, Window, now)
	}
	require.InEpsilon(t, unshared.ExpireEntries(0, Window, now), totalBytes, 0.01)

	// One further id, or one other result, makes a bucket differ.
	getOtherResult := func(number int) Result {
		if number == 5 {
			return Result{99}
		}
		return getResult(number)
	}
	var other Table
	require.NoError(t, other.LoadEntries(&pool, buildPooledBlock(idCount+1, getOtherResult)))
	require.Len(t, pool.sets, 4+2)
	requireIDs := func(table *Table, expectedCount int, getExpected func(int) Result) {
		for number := range idCount + 2 {
			result, isApplied, err := table.FindResult(newPooledID(number), now)
			require.NoError(t, err)
			require.Equal(t, number < expectedCount, isApplied, "number=%d", number)
			require.True(t, !isApplied || string(result) == string(getExpected(number)), "number=%d", number)
		}
	}
	requireIDs(&other, idCount+1, getOtherResult)
	tables[1].AddEntry(NewEntry(newPooledID(5), getOtherResult(5)))
	requireIDs(&tables[1], idCount, getOtherResult)
	requireIDs(&tables[0], idCount, getResult)

	other.Reset()
	for index := range tables {
		tables[index].Reset()
	}
	require.Empty(t, pool.sets)
}

func BenchmarkLoadEntries(b *testing.B) {
	visitEntries := buildPooledBlock(1_000_000, func(int) Result { return nil })
	for name, pool := range map[string]*SetPool{"unshared": nil, "pooled": {}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				var table Table
				require.NoError(b, table.LoadEntries(pool, visitEntries))
				table.Reset()
			}
		})
	}
}
