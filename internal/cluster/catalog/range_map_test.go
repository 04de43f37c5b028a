package catalog

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

type testValue struct{ version, identity int64 }

func (v testValue) GetVersion() int64 { return v.version }

// encodeKey maps 0 to the empty key and preserves order.
func encodeKey(number int) []byte {
	if number == 0 {
		return nil
	}
	return binary.BigEndian.AppendUint32(nil, uint32(number))
}

// buildEntries returns count adjacent entries that cover the key space.
func buildEntries(count int) []Entry[testValue] {
	entries := make([]Entry[testValue], count)
	for index := range entries {
		entries[index] = Entry[testValue]{encodeKey(index), encodeKey((index + 1) % count), testValue{1, int64(index)}}
	}
	return entries
}

func TestRangeMapKeepsNewestValueOfEveryKey(t *testing.T) {
	const keyCount = 3 * maxChunkSize
	rapid.Check(t, func(t *rapid.T) {
		actual := &RangeMap[testValue]{}
		var expected [keyCount]testValue
		if rapid.Bool().Draw(t, "preloaded") {
			actual = actual.Update(buildEntries(keyCount))
			for key := range expected {
				expected[key] = testValue{1, int64(key)}
			}
		}
		for range rapid.IntRange(1, 6).Draw(t, "updateCount") {
			var entries []Entry[testValue]
			for range rapid.IntRange(0, 6).Draw(t, "entryCount") {
				start := rapid.IntRange(0, keyCount-1).Draw(t, "start")
				end := rapid.IntRange(start+1, keyCount).Draw(t, "end")
				value := testValue{version: rapid.Int64Range(2, 20).Draw(t, "version")}
				entries = append(entries, Entry[testValue]{encodeKey(start), encodeKey(end % keyCount), value})
				for key := start; key < end; key++ {
					if value.version > expected[key].version {
						expected[key] = value
					}
				}
			}
			actual = actual.Update(entries)
		}
		for key, value := range expected {
			entry, found := actual.Find(encodeKey(key), false)
			require.Equal(t, value, entry.Value)
			require.Equal(t, value.version != 0, found)
			previous, _ := actual.Find(encodeKey((key+1)%keyCount), true)
			require.Equal(t, entry, previous)
		}
		since := rapid.Int64Range(0, 20).Draw(t, "since")
		changed := new(RangeMap[testValue]).Update(slices.Collect(actual.IterateSince(since)))
		for key, value := range expected {
			_, found := changed.Find(encodeKey(key), false)
			require.Equal(t, value.version > since, found)
		}
	})
}

func TestMergedEntryReplacesInnerEntriesAcrossChunks(t *testing.T) {
	merged := Entry[testValue]{encodeKey(100), encodeKey(400), testValue{version: 2}}
	actual := new(RangeMap[testValue]).Update(buildEntries(512)).Update([]Entry[testValue]{merged})
	require.Equal(t, []Entry[testValue]{merged}, slices.Collect(actual.IterateSince(1)))
}

func TestUpdateSharesUntouchedChunks(t *testing.T) {
	before := new(RangeMap[testValue]).Update(buildEntries(130_000))
	after := before.Update([]Entry[testValue]{{encodeKey(70_000), encodeKey(70_001), testValue{version: 2}}})
	require.Len(t, after.chunks, len(before.chunks))
	copiedCount := 0
	for index := range after.chunks {
		if &after.chunks[index].values[0] != &before.chunks[index].values[0] {
			copiedCount++
		}
	}
	require.Equal(t, 1, copiedCount)
	entry, _ := before.Find(encodeKey(70_000), false)
	require.Equal(t, testValue{1, 70_000}, entry.Value)
}

func BenchmarkFind(b *testing.B) {
	entries := buildEntries(8000)
	routes := new(RangeMap[testValue]).Update(slices.Clone(entries))
	for index := 0; b.Loop(); index += 7919 {
		routes.Find(entries[index%len(entries)].Start, false)
	}
}

func BenchmarkUpdate(b *testing.B) {
	routes := new(RangeMap[testValue]).Update(buildEntries(130_000))
	b.ReportAllocs()
	for b.Loop() {
		routes.Update([]Entry[testValue]{{encodeKey(70_000), encodeKey(70_001), testValue{version: 2}}})
	}
}

// BenchmarkFailoverUpdate moves the regions of one server, in a map that the processor has not cached.
func BenchmarkFailoverUpdate(b *testing.B) {
	for _, size := range []struct{ routeCount, serverCount int }{{8000, 60}, {4000, 6}, {532, 4}} {
		b.Run(fmt.Sprint(size.serverCount, " servers"), func(b *testing.B) {
			var all, moved []Entry[assignment]
			for index := range size.routeCount {
				start, end := fmt.Appendf(nil, "%010d", 375*index), fmt.Appendf(nil, "%010d", 375*(index+1))
				all = append(all, Entry[assignment]{start, end, assignment{serverID: uint64(index % size.serverCount), version: 1}})
				if index%size.serverCount == 0 {
					moved = append(moved, Entry[assignment]{start, end, assignment{serverID: 1, version: 2}})
				}
			}
			load, delta := packLocations(slices.Values(all)), packLocations(slices.Values(moved))
			rangeMaps := make([]Locations, 1000)
			for index := range rangeMaps {
				rangeMaps[index], _ = Locations{}.Update(load)
			}
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				_, err := rangeMaps[index%len(rangeMaps)].DeferUpdate(delta)
				require.NoError(b, err)
			}
		})
	}
}

// BenchmarkFindUncached gives each lookup a map that the processor has not cached, as in a client
// with few requests.
func BenchmarkFindUncached(b *testing.B) {
	const mapCount, routeCount = 2000, 4000
	formatKey := func(index int) []byte { return fmt.Appendf(nil, "meter%08d", 375*index) }
	keys, entries := make([][]byte, routeCount), make([]Entry[Location], routeCount)
	for index := range entries {
		keys[index] = append(formatKey(index), "#0123456789"...)
		entries[index] = Entry[Location]{formatKey(index), formatKey(index + 1), newLocation(uint64(index), 1, 0)}
	}
	rangeMaps := make([]*RangeMap[Location], mapCount)
	for index := range rangeMaps {
		rangeMaps[index] = new(RangeMap[Location]).Update(entries)
	}
	for b.Loop() {
		rangeMaps[rand.IntN(mapCount)].Find(keys[rand.IntN(routeCount)], false)
	}
}
