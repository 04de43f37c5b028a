package catalog

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestDeferredUpdatesFindWhatImmediateOnesDo(t *testing.T) {
	const keyCount = 12
	rapid.Check(t, func(t *rapid.T) {
		var expected, actual Locations
		// A route's version determines its owner, as in the catalog.
		for range rapid.IntRange(1, 5).Draw(t, "updateCount") {
			var entries []Entry[assignment]
			for start := rapid.IntRange(0, 3).Draw(t, "start"); start < keyCount; start += rapid.IntRange(0, 4).Draw(t, "gap") {
				end, version := rapid.IntRange(start+1, keyCount).Draw(t, "end"), rapid.Int64Range(1, 6).Draw(t, "version")
				entries = append(entries, Entry[assignment]{encodeKey(start), encodeKey(end % keyCount), assignment{serverID: uint64(version), version: version}})
				start = end
			}
			packed, update := packLocations(slices.Values(entries)), actual.Update
			if rapid.Bool().Draw(t, "isDeferred") {
				update = actual.DeferUpdate
			}
			var err error
			actual, err = update(packed)
			require.NoError(t, err)
			expected, err = expected.Update(packed)
			require.NoError(t, err)
		}
		merged := actual.MergeDeferred()
		require.False(t, merged.HasDeferred())
		for key := range keyCount {
			for _, before := range []bool{false, true} {
				expectedEntry, expectedFound := expected.Find(encodeKey(key), before)
				for _, locations := range []Locations{actual, merged} {
					location, found := locations.FindLocation(encodeKey(key), before)
					require.Equal(t, expectedFound, found)
					require.Equal(t, expectedEntry.Value, location)
					entry, found := locations.Find(encodeKey(key), before)
					require.Equal(t, expectedFound, found)
					require.Equal(t, expectedEntry, entry)
				}
			}
		}
	})
}

func TestDeferredUpdateCopiesNoChunk(t *testing.T) {
	var all, moved []Entry[assignment]
	for index := range 8000 {
		all = append(all, Entry[assignment]{encodeKey(index), encodeKey(index + 1), assignment{serverID: uint64(index), version: 1}})
		if index%60 == 0 {
			moved = append(moved, Entry[assignment]{encodeKey(index), encodeKey(index + 1), assignment{serverID: 1, version: 2}})
		}
	}
	loaded, err := Locations{}.Update(packLocations(slices.Values(all)))
	require.NoError(t, err)
	updated, err := loaded.DeferUpdate(packLocations(slices.Values(moved)))
	require.NoError(t, err)
	require.Same(t, &loaded.base.chunks[0], &updated.base.chunks[0])
}
