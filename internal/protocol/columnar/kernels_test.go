package columnar

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// runWithAndWithoutKernels also covers the loops of other processors.
func runWithAndWithoutKernels(t *testing.T, test func(t *testing.T)) {
	t.Run("default", test)
	defer func(previous bool) { hasKernels = previous }(hasKernels)
	hasKernels = false
	t.Run("portable", test)
}

// mapGuardedPage returns memory after which any access faults. The compiler checks no bounds in a kernel.
func mapGuardedPage(t *testing.T) []byte {
	pageBytes := os.Getpagesize()
	memory, err := unix.Mmap(-1, 0, 2*pageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(memory)) })
	require.NoError(t, unix.Mprotect(memory[pageBytes:], unix.PROT_NONE))
	return memory[:pageBytes:pageBytes]
}

func TestRangesOfEveryWidthMatchSingleElements(t *testing.T) {
	random, page := rand.New(rand.NewPCG(1, 1)), mapGuardedPage(t)
	for offset := 0; offset < len(page); offset += 8 {
		binary.LittleEndian.PutUint64(page[offset:], random.Uint64())
	}
	runWithAndWithoutKernels(t, func(t *testing.T) {
		for field := range uint64(maxPackedWidth + 2) {
			for start := range 9 {
				for count := range 42 {
					source := packedVector{base: random.Uint64(), scale: 1, slope: random.Uint64() >> random.IntN(65), flags: hasIndexSlope, width: decodeWidth(field)}
					data, output := page[len(page)-getPackedBytes(start+count, source.width)-paddingBytes:], make([]int64, count+1)
					source.decodeRange(data, start, output[:count])
					expected := make([]int64, count+1)
					for index := range count {
						expected[index] = int64(source.get(data, start+index))
					}
					require.True(t, slices.Equal(expected, output), "width=%d start=%d count=%d", source.width, start, count)
				}
			}
		}
	})
}

func TestOffsetVectorsOfEveryWidthKeepTheirValues(t *testing.T) {
	random, page := rand.New(rand.NewPCG(1, 1)), mapGuardedPage(t)
	runWithAndWithoutKernels(t, func(t *testing.T) {
		for shift := range 65 {
			for count := 1; count < 42; count++ {
				values, base := make([]int64, count), int64(random.Uint64())>>random.IntN(64)
				for index := range values {
					values[index] = base + int64(random.Uint64()>>shift)
				}
				var output sectionWriter
				output.writeOffsetVector(values)
				output = sectionWriter{payload: page[len(page)-len(output.payload)-kernelMarginBytes:][:0]}
				output.writeOffsetVector(values)
				var input sectionReader
				var decoded packedVector
				input.resetInput(output.finishSections(nil))
				decoded.readHeader(&input, count, 0)
				require.NoError(t, input.finishSections("vector"))
				for index, value := range values {
					require.Equal(t, value, int64(decoded.get(input.data, index)), "shift=%d count=%d index=%d", shift, count, index)
				}
			}
		}
	})
}

func TestExtremesAndSumsOfAnyMagnitude(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	// As doubles with the kernel's bias, these are zeros, subnormal, infinite or not a number.
	edges := []int64{0, 1 << 61, -1 << 61, math.MaxInt64, 0x7ff<<52 - 1<<61, 0x7ff8<<48 - 1<<61, 3 << 61}
	runWithAndWithoutKernels(t, func(t *testing.T) {
		for range 20_000 {
			values, shift, edge := make([]int64, 1+random.IntN(50)), random.IntN(64), edges[random.IntN(len(edges))]
			var expectedSum, expectedUnion int64
			for index := range values {
				values[index] = int64(random.Uint64())>>shift + edge*int64(random.IntN(2))
				expectedSum, expectedUnion = expectedSum+values[index], expectedUnion|values[index]
			}
			lowest, highest := FindExtremes(values)
			sum, union := SumNumbers(values)
			require.Equal(t, [...]int64{slices.Min(values), slices.Max(values), expectedSum, expectedUnion}, [...]int64{lowest, highest, sum, union}, "%v", values)
		}
	})
}
