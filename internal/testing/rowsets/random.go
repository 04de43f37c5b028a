// Package rowsets generates sorted row deltas for the tests and benchmarks of block and file formats.
package rowsets

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// CloneDelta returns a copy that shares no memory with delta.
func CloneDelta(delta *row.Delta) row.Delta {
	var clone row.Delta
	if _, err := clone.Decode(delta.Append(nil)); err != nil {
		panic(err)
	}
	return clone
}

// AreEqual compares two deltas byte for byte.
func AreEqual(a, b *row.Delta) bool { return bytes.Equal(a.Append(nil), b.Append(nil)) }

// oddValues are near misses of the numeric formats.
var oddValues = []string{
	"", "-", "-0", "-0.0", "0.", ".5", "00", "01.5", "1.50", "1e3", "+1", "1.2.3", " 1", "?", "1.9220001", "999999999999999999",
	"-999999999999999999", "9999999999999999999", "0.00000000000000001", "\x80\x00\x00\x00\x00\x00\x00\x00", "\x7f\xf8\x00\x00\x00\x00\x00\x01",
}

// drawNumbers returns a sequence with a random offset, slope, scale, noise and share of outliers.
func drawNumbers(random *rand.Rand) func() int64 {
	drawMagnitude := func() int64 { return int64(random.Uint64()) >> random.IntN(64) * int64(random.IntN(2)) }
	level, slope, scale := drawMagnitude(), drawMagnitude()>>random.IntN(40), []int64{1, 1, 10, 1000, 1 << 40}[random.IntN(5)]
	noiseShift, outlierPeriod, isCumulative := 40+random.IntN(30), 1<<random.IntN(14), random.IntN(3) == 0
	return func() int64 {
		noise := int64(random.Uint64() >> noiseShift)
		level += slope
		if isCumulative {
			level += noise
		}
		if random.IntN(outlierPeriod) == 1 {
			return drawMagnitude()
		}
		return scale * (level + noise)
	}
}

func drawValues(random *rand.Rand) func() []byte {
	drawNumber, kind, parameter, oddPeriod := drawNumbers(random), random.IntN(9), random.IntN(8), 1<<random.IntN(14)
	return func() []byte {
		number := drawNumber()
		switch {
		case kind == 0 || random.IntN(oddPeriod) == 1:
			return []byte(oddValues[random.IntN(len(oddValues))])
		case kind == 1:
			return binary.BigEndian.AppendUint64(nil, uint64(number))[parameter:]
		case kind == 2:
			return strconv.AppendFloat(nil, float64(number%1e6)/1000, 'f', parameter-1, 64)
		case kind == 3:
			return fmt.Appendf(nil, "%0*d", parameter, number)
		case kind == 4:
			return binary.BigEndian.AppendUint64(nil, math.Float64bits(float64(number%1e7)/math.Pow10(parameter)))
		case kind == 5:
			return []byte([]string{"OPEN", "SHUT", "FAIL"}[uint64(number)%3])
		case kind == 6:
			return bytes.Repeat([]byte{byte(number)}, random.IntN(1+8*parameter))
		default:
			return binary.BigEndian.AppendUint64(nil, uint64(number))
		}
	}
}

// GenerateRandomKeys returns at most count ascending keys, which mix runs of every suffix format with other keys.
func GenerateRandomKeys(random *rand.Rand, count int) (keys [][]byte) {
	kind, idFormat := random.IntN(8), []string{"%06d#", "m%d/", "%x", "device-%04x-", "%d"}[random.IntN(5)]
	maxRunLength, gapPeriod, isMixed := 1<<random.IntN(12), 1<<random.IntN(12), random.IntN(4) == 0
	for id := random.IntN(1000); len(keys) < count; id += 1 + random.IntN(3) {
		if isMixed {
			kind = random.IntN(8)
		}
		prefix, seconds, step := fmt.Appendf(nil, idFormat, id), []int64{1_700_000_100, 9990, 0}[random.IntN(3)], []int64{1, 900, 86400}[random.IntN(3)]
		for range min(1+random.IntN(maxRunLength), count-len(keys)) {
			seconds += step
			if random.IntN(gapPeriod) == 1 {
				seconds += random.Int64N(3 * step)
			}
			key := slices.Clone(prefix)
			switch kind {
			case 0:
				key = binary.BigEndian.AppendUint64(key, uint64(seconds)*uint64(1+id%2<<40))
			case 1:
				key = time.Unix(seconds, 0).UTC().AppendFormat(key, []string{time.RFC3339, time.DateTime, "2006-01-02T15:04:05", "2006-02-01T05:04:15Z"}[id%4])
			case 2:
				key = fmt.Appendf(key, "%x", random.Uint64()>>random.IntN(64))
			case 3:
				key = strconv.AppendInt(key, math.MaxInt64-seconds, 10)
			default:
				key = strconv.AppendInt(key, seconds, 10)
			}
			keys = append(keys, key)
		}
		if len(keys) < count && random.IntN(4) == 0 {
			keys = append(keys, append(prefix, []string{"status", "", "\x00", "\xff"}[random.IntN(4)]...))
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal)
}

// GenerateRandom returns at most count deltas. Each call draws other columns, value formats and irregularities.
func GenerateRandom(random *rand.Rand, count int) (deltas []row.Delta) {
	columns := make([]func() []byte, []int{1, 2, 8, 20, 70}[random.IntN(5)])
	for index := range columns {
		columns[index] = drawValues(random)
	}
	drawChance := func() func() bool {
		period := 2 << random.IntN(16)
		return func() bool { return random.IntN(period) == 0 }
	}
	isAbsent, isLater, hasVersions, isDeleted, isPartial, drawTimestamp := drawChance(), drawChance(), drawChance(), drawChance(), drawChance(), drawNumbers(random)
	var builder row.Builder
	for _, key := range GenerateRandomKeys(random, count) {
		builder.Reset()
		timestamp, hasCells := drawTimestamp()&(1<<62-1), !isDeleted()
		for index, drawValue := range columns {
			cell := row.Cell{Family: []byte{byte('a' + index/5)}, Qualifier: []byte("qqqq"[:index%5]), Timestamp: timestamp, Value: drawValue()}
			if isDeleted() && isPartial() {
				builder.AddTombstone(&row.Tombstone{Column: cell.GetColumn()})
			}
			if isAbsent() || !hasCells {
				continue
			}
			if isLater() {
				cell.Timestamp += random.Int64N(1 << 40)
			}
			if hasVersions() {
				builder.AddCell(&row.Cell{Family: cell.Family, Qualifier: cell.Qualifier, Timestamp: cell.Timestamp + 1, Value: drawValue()})
			}
			builder.AddCell(&cell)
		}
		var delta row.Delta
		builder.Build(key, &delta)
		if !isPartial() {
			delta.Flags |= row.Complete
		}
		deltas = append(deltas, CloneDelta(&delta))
	}
	return deltas
}
