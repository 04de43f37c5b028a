package dataset

import (
	"bytes"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

func newTestDataset(valueBytes int) *Dataset {
	return New(&workload.Workload{Data: workload.Data{Meters: 1000, IntervalSeconds: 900, Columns: 12, ValueBytes: valueBytes}})
}

func drawRow(t *rapid.T) Row {
	return Row{rapid.IntRange(0, 999).Draw(t, "meter"), rapid.OneOf(rapid.IntRange(0, 10_000), rapid.Just(Status)).Draw(t, "reading")}
}

func TestKeyFormat(t *testing.T) {
	data := newTestDataset(8)
	require.Equal(t, "0000000042#1700001900", string(data.AppendKey(nil, Row{42, 2})))
	require.Equal(t, "0000000042#status", string(data.AppendKey(nil, Row{42, Status})))
}

func TestKeysRoundTripAndSortLikeRows(t *testing.T) {
	data := newTestDataset(8)
	rapid.Check(t, func(t *rapid.T) {
		left, right := drawRow(t), drawRow(t)
		parsed, isValid := data.ParseKey(data.AppendKey(nil, left))
		require.True(t, isValid)
		require.Equal(t, left, parsed)
		require.Equal(t, left.Compare(right), bytes.Compare(data.AppendKey(nil, left), data.AppendKey(nil, right)))
		_, isValid = data.ParseKey(data.AppendAbsentKey(nil, left))
		require.False(t, isValid)
	})
}

func TestValueIdentifiesWriteCounter(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		valueBytes, column := rapid.IntRange(1, 40).Draw(t, "valueBytes"), rapid.IntRange(0, 11).Draw(t, "column")
		counter := rapid.Uint32Range(0, 254).Draw(t, "counter")
		values := newTestDataset(valueBytes).GetValues(drawRow(t))
		value := values.Append(nil, column, counter)
		require.Len(t, value, valueBytes)
		found, isValid := values.FindWriteCounter(value, column)
		require.True(t, isValid)
		require.Equal(t, counter, found)
		require.False(t, values.Match(value, column, counter+1))
		value[rapid.IntRange(0, valueBytes-1).Draw(t, "offset")] ^= 4
		require.False(t, values.Match(value, column, counter))
	})
}

func TestPartitionsCoverEachMeterOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := &workload.Workload{Data: workload.Data{Meters: rapid.IntRange(1, 600).Draw(t, "meters")}}
		w.Cluster.Regions = rapid.IntRange(1, w.Data.Meters).Draw(t, "regions")
		count, middle := rapid.IntRange(1, 7).Draw(t, "count"), rapid.IntRange(0, w.Data.Meters).Draw(t, "middle")
		owners := map[int]int{}
		for index := range count {
			partition, localIndexes := NewPartition(w, index, count), map[int]bool{}
			for _, bounds := range []MeterRange{{0, middle}, {middle, w.Data.Meters}} {
				for block := range partition.IterateBlocks(bounds) {
					for meter := block.Start; meter < block.End; meter++ {
						localIndex := partition.GetLocalIndex(meter)
						_, isOwned := owners[meter]
						require.True(t, !isOwned && partition.Contains(meter) && !localIndexes[localIndex] && localIndex < partition.GetCapacity())
						owners[meter], localIndexes[localIndex] = index, true
					}
				}
			}
		}
		require.Len(t, owners, w.Data.Meters)
		for region := 0; region < w.Cluster.Regions && w.Data.Meters/w.Cluster.Regions >= count; region++ {
			regionOwners := map[int]bool{}
			for meter := w.GetRegionStart(region); meter < w.GetRegionStart(region+1); meter++ {
				regionOwners[owners[meter]] = true
			}
			require.Len(t, regionOwners, count, "every generator has a part of region %d", region)
		}
	})
}

func TestGetMeterRangesAcceptsAnyBoundary(t *testing.T) {
	ranges := newTestDataset(8).GetMeterRanges([]driver.Region{
		{EndKey: []byte("0000000010#")},
		{StartKey: []byte("0000000010#"), EndKey: []byte("000000002")},
		{StartKey: []byte("000000002")},
	})
	require.Equal(t, []MeterRange{{0, 10}, {10, 20}, {20, 1000}}, ranges)
}

func TestParseDigitsRejectsEveryOtherByte(t *testing.T) {
	for index := range digitCount {
		for character := range 256 {
			digits := []byte("9081726354")
			digits[index] = byte(character)
			expected, err := strconv.ParseUint(string(digits), 10, 64)
			actual, isValid := parseDigits(digits)
			require.Equal(t, err == nil, isValid, "%q", digits)
			require.EqualValues(t, expected, actual, "%q", digits)
		}
	}
}

func FuzzDecimalValueIdentifiesWriteCounter(f *testing.F) {
	f.Add([]byte("229.10"), uint8(1), uint32(7))
	f.Add([]byte("00"), uint8(3), uint32(0))
	data := New(&workload.Workload{Data: workload.Data{Meters: 1, IntervalSeconds: 900, Columns: 256, ValueFormat: workload.Decimal}})
	f.Fuzz(func(t *testing.T, text []byte, column uint8, counter uint32) {
		values := data.GetValues(Row{Reading: 5})
		found, isValid := values.FindWriteCounter(values.Append(nil, int(column), counter), int(column))
		require.True(t, isValid)
		require.Equal(t, counter, found)
		found, isValid = values.FindWriteCounter(text, int(column))
		require.Equal(t, bytes.Equal(text, values.Append(nil, int(column), found)), isValid)
	})
}
