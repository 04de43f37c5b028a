package region_test

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"
)

// seriesGenerator draws the keys and values of series that suit columnar blocks, with the spellings that a number does not give.
type seriesGenerator struct {
	*rand.Rand
	keyStyle, seriesCount int
	// firstSeconds and stepSeconds give the time in the key of a reading.
	firstSeconds, stepSeconds int64
}

const keyStyleCount = 10

func newSeriesGenerator(random *rand.Rand) seriesGenerator {
	return seriesGenerator{
		Rand: random, keyStyle: random.IntN(keyStyleCount), seriesCount: drawElement(random, 1, 3, 7, 14),
		// The times precede two changes of daylight saving time, and a carry into an eleventh digit.
		firstSeconds: drawElement[int64](random, 1_711_700_000, 1_729_900_800, 9_999_900_000), stepSeconds: drawElement[int64](random, 1, 900, 1800, 7001),
	}
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func (g *seriesGenerator) formatKey(series, reading int) string {
	seconds := g.firstSeconds + int64(reading)*g.stepSeconds
	switch g.keyStyle {
	case 0:
		return fmt.Sprintf("m%03d#%010d", series, seconds)
	case 1:
		return fmt.Sprintf("%04d%010d", 9990+series, seconds)
	case 2:
		return fmt.Sprintf("m%03d#%010d000000000", 95+series, seconds)
	case 3:
		return fmt.Sprintf("m%03d/%010d000", series, seconds)
	case 4:
		return fmt.Sprintf("%d#%d", 94+series, 9800+reading)
	case 5:
		return string(binary.BigEndian.AppendUint64([]byte{0xff, byte(250 + series)}, uint64(reading)-300))
	case 6:
		return fmt.Sprintf("s%d %s", series, time.Unix(seconds, 0).UTC().Format([]string{time.RFC3339, time.DateTime, "2006-01-02T15:04:05"}[series%3]))
	case 7:
		return fmt.Sprintf("%s#%018d", strings.Repeat("k", 1+series*9), 999_999_999_999_999_999-int64(reading))
	case 8:
		return fmt.Sprintf("%d.%d#%05d", series-5, series%3, reading*(1+series))
	default:
		return fmt.Sprintf("m%03d#%010d#%04d", series, seconds-int64(reading%16)*g.stepSeconds, reading%16)
	}
}

// drawNearKey returns key, or a key that sorts close to it.
func (g *seriesGenerator) drawNearKey(key string) string {
	position := g.IntN(len(key))
	switch g.IntN(8) {
	case 0:
		return key[:position+1]
	case 1:
		return key + drawElement(g.Rand, "\x00", "0", "9", "\xff")
	case 2:
		return key[:position] + drawElement(g.Rand, "\x00", "/", "0", "9", ":", "-", "\xff") + key[position+1:]
	case 3:
		return key[:len(key)-1] + string([]byte{key[len(key)-1] + 1})
	default:
		return key
	}
}

var irregularDecimals = strings.Fields(`0 -0 -0.0 0.0 00 007 -007 +1 1. .5 -.5 1.50 1.500 0.10 1e3 1E-2 999999999999999999 -999999999999999999 1000000000000000000
	9223372036854775807 -9223372036854775808 18446744073709551616 0.00000000000000001 0.000000000000000001 99999999.99999999 100000000 -0.001`)

const (
	decimalStyleCount, integerStyleCount = 6, 3
	valueStyleCount                      = decimalStyleCount + integerStyleCount + 4
)

// drawValue returns decimal text for the first decimalStyleCount styles, and then 8 bytes for integerStyleCount.
func (g *seriesGenerator) drawValue(style, reading int, isIrregular bool) string {
	encodeInteger := func(number int64) string { return string(binary.BigEndian.AppendUint64(nil, uint64(number))) }
	switch {
	case isIrregular && style < decimalStyleCount:
		return drawElement(g.Rand, irregularDecimals...)
	case isIrregular && style < decimalStyleCount+integerStyleCount:
		return encodeInteger(drawElement[int64](g.Rand, math.MinInt64, math.MaxInt64, -1, 0, math.MaxInt64/1024, math.MaxInt64/1024+1))
	case isIrregular:
		return drawElement(g.Rand, "", "", "\x00", "-", encodeInteger(math.MinInt64), encodeInteger(-1), "Null", "Null", strings.Repeat("w", drawElement(g.Rand, 31, 32, 300, 17_000, 45_000)))
	}
	switch style {
	case 0:
		return strconv.FormatFloat(float64(g.IntN(3000)-100)/1000, 'f', -1, 64)
	case 1:
		return fmt.Sprintf("%.2f", float64(g.IntN(3000)-1500)/100)
	case 2:
		return fmt.Sprintf("%06d.%d", 999_900+reading, g.IntN(10))
	case 3:
		return strconv.FormatInt(999_999_999_999_999_000+int64(reading), 10)
	case 4:
		return strings.TrimSuffix(fmt.Sprintf("%d.%02d", g.IntN(3), 50*g.IntN(2)+g.IntN(40)/39), "0")
	case 5:
		return strconv.FormatInt(-g.Int64N(1<<g.IntN(60)), 10)
	case 6:
		return encodeInteger(int64(37*reading + g.IntN(30) - 5000))
	case 7:
		return encodeInteger(math.MaxInt64 - 200 + int64(reading))
	case 8:
		return encodeInteger(int64(g.Uint64()) >> g.IntN(12))
	case 9:
		return encodeInteger(int64(math.Float64bits(float64(g.IntN(2000)-1000) / 100)))
	case 10:
		return encodeInteger(int64(reading - 100))[5:]
	case 11:
		return drawElement(g.Rand, "ok", "estimated", "")
	default:
		return ""
	}
}
