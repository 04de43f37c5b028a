package columnar

import (
	"bytes"
	"fmt"
	"math/bits"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

const (
	// MaxRunCount bounds the runs of a Keys, and with them the elements of a vector. An index has at most 15 bits.
	MaxRunCount = 1<<15 - 1
	maxKeyCount = 1 << 30
)

// Run is consecutive keys that share a prefix, and whose suffixes are an arithmetic progression.
// Consecutive runs may have the same prefix.
type Run struct {
	// The run has the keys at the indexes [Start, End).
	Start, End  int
	First, Step uint64
	Format      SuffixFormat
}

// GetSuffix returns the number that ends the key at index.
func (r *Run) GetSuffix(index int) uint64 { return r.First + r.Step*uint64(index-r.Start) }

// Keys is a view of ascending keys, stored as runs. It is not safe for concurrent use.
//
// The prefix of a run is sharedPrefix, its middle and its tail. A suffix is origin + unit × tick.
// The first tick of a run is its element of firstTicks, plus its start if isTickRelative is set.
type Keys struct {
	data, sharedPrefix                     []byte
	count, runCount                        int
	origin, unit                           uint64
	starts, formats, firstTicks, stepTicks packedVector
	middles, tails                         values
	isTickRelative                         bool

	// run is empty or the run at runIndex, and prefix is its prefix.
	run                 Run
	runIndex            int
	firstTick, stepTick int64
	prefix              []byte

	known knownHeader
}

// Reset points k at the result of KeyWriter.Finish, in a time that does not depend on the number of keys.
func (k *Keys) Reset(data []byte) error {
	var input sectionReader
	input.resetInput(data)
	k.readHeader(&input, maxKeyCount)
	err := input.finishSections("key runs")
	if err != nil {
		k.count, k.runCount = 0, 0
	}
	return err
}

func (k *Keys) readHeader(input *sectionReader, maxCount int) {
	k.data, k.run.End, k.count = input.data, 0, input.readCount(1, maxCount)
	k.runCount, k.sharedPrefix = input.readCount(1, min(k.count, MaxRunCount)), input.readBytes()
	k.known.bytes, k.known.prefixStart, k.known.prefixEnd = k.known.bytes[:0], input.headerOffset-len(k.sharedPrefix), input.headerOffset
	k.origin, k.unit = input.readNumber(), input.readNumber()
	k.isTickRelative = byte(input.readWord(1)) != 0
	k.starts.readHeader(input, k.runCount, plainVectorFlags)
	k.formats.readHeader(input, k.runCount, plainVectorFlags)
	k.firstTicks.readHeader(input, k.runCount, plainVectorFlags)
	k.stepTicks.readHeader(input, k.runCount, plainVectorFlags)
	k.middles.readHeader(input, k.runCount, &zeroVector, plainVectorFlags)
	k.tails.readHeader(input, k.runCount, &zeroVector, plainVectorFlags)
}

// Release leaves k without keys, and without references to its encoding.
func (k *Keys) Release() { k.data, k.sharedPrefix, k.count, k.runCount = nil, nil, 0, 0 }

// GetCount returns the number of keys, which is that of a block's rows.
func (k *Keys) GetCount() int { return k.count }

// GetRunCount returns the number of runs.
func (k *Keys) GetRunCount() int { return k.runCount }

// getRunStart also takes the run count, for the end of the last run.
func (k *Keys) getRunStart(runIndex int) int {
	switch runIndex {
	case 0:
		return 0
	case k.runCount:
		return k.count
	}
	return int(min(k.starts.get(k.data, runIndex), uint64(k.count)))
}

func (k *Keys) getFormat(runIndex int) SuffixFormat {
	return SuffixFormat(min(k.formats.get(k.data, runIndex), uint64(spacedTimeSuffix)))
}

func (k *Keys) getFirstTick(runIndex, start int) uint64 {
	tick := k.firstTicks.get(k.data, runIndex)
	if k.isTickRelative {
		tick += uint64(start)
	}
	return tick
}

func (k *Keys) getFirstSuffix(runIndex int) uint64 {
	start := 0
	if k.isTickRelative {
		start = k.getRunStart(runIndex)
	}
	return k.origin + k.unit*k.getFirstTick(runIndex, start)
}

// GetRun returns the run at runIndex.
func (k *Keys) GetRun(runIndex int) Run {
	start := k.getRunStart(runIndex)
	return Run{
		Start: start, End: max(start, k.getRunStart(runIndex+1)), Format: k.getFormat(runIndex),
		First: k.origin + k.unit*k.getFirstTick(runIndex, start), Step: k.unit * k.stepTicks.get(k.data, runIndex),
	}
}

// FindRun returns the index of the run that has the key at index.
func (k *Keys) FindRun(index int) (runIndex int) {
	// The search has no branch on the starts, which would be mispredicted.
	for length := k.runCount; length > 1; length -= length / 2 {
		start := min(k.starts.get(k.data, runIndex+length/2), uint64(k.count))
		runIndex += length / 2 & ((int(start) - index - 1) >> 63)
	}
	return runIndex
}

// maxNumberBytes is room for any result of Format.AppendValue or SuffixFormat.AppendSuffix.
const maxNumberBytes = 32

// AppendPrefix appends the prefix of the run at runIndex.
func (k *Keys) AppendPrefix(buffer []byte, runIndex int) []byte {
	var scratch [maxNumberBytes]byte
	buffer = append(append(buffer, k.sharedPrefix...), k.middles.getValue(scratch[:], k.data, runIndex)...)
	return append(buffer, k.tails.getValue(scratch[:], k.data, runIndex)...)
}

// enterRun sets run to the one that has index.
func (k *Keys) enterRun(index int) {
	if index < k.run.Start || index >= k.run.End {
		k.loadRun(index)
	}
}

func (k *Keys) loadRun(index int) {
	run, hasRun := &k.run, k.run.End > 0
	if hasRun && index == run.End && k.runIndex+1 < k.runCount {
		k.runIndex, run.Start = k.runIndex+1, index
	} else {
		k.runIndex = k.FindRun(index)
		run.Start = k.getRunStart(k.runIndex)
	}
	k.firstTick, k.stepTick = int64(k.getFirstTick(k.runIndex, run.Start)), int64(k.stepTicks.get(k.data, k.runIndex))
	run.End, run.Format = k.getRunStart(k.runIndex+1), k.getFormat(k.runIndex)
	run.First, run.Step = k.origin+k.unit*uint64(k.firstTick), k.unit*uint64(k.stepTick)
	if !hasRun || !k.middles.isEmpty() || !k.tails.isEmpty() {
		k.prefix = k.AppendPrefix(k.prefix[:0], k.runIndex)
	}
}

// AppendKey appends the key at index. It is fastest for ascending indexes.
func (k *Keys) AppendKey(buffer []byte, index int) []byte {
	k.enterRun(index)
	return k.run.Format.AppendSuffix(append(buffer, k.prefix...), k.run.GetSuffix(index))
}

func (k *Keys) getTick(index int) int64 {
	k.enterRun(index)
	return k.firstTick + k.stepTick*int64(index-k.run.Start)
}

// getEvenTicks returns the ticks of the keys [start, end) if they are in one run. It does not change run.
func (k *Keys) getEvenTicks(start, end int) (_ abscissas, isEven bool) {
	if start >= k.run.Start && start < k.run.End {
		return abscissas{first: k.firstTick + k.stepTick*int64(start-k.run.Start), step: k.stepTick}, end <= k.run.End
	}
	runIndex := k.FindRun(start)
	runStart, step := k.getRunStart(runIndex), int64(k.stepTicks.get(k.data, runIndex))
	return abscissas{first: int64(k.getFirstTick(runIndex, runStart)) + step*int64(start-runStart), step: step}, end <= k.getRunStart(runIndex+1)
}

// decodeTicks fills output with the ticks of the keys from start on.
func (k *Keys) decodeTicks(start int, output []int64) {
	runIndex := k.FindRun(start)
	for index, runStart := start, k.getRunStart(runIndex); index < start+len(output); runIndex++ {
		runEnd, step := k.getRunStart(runIndex+1), int64(k.stepTicks.get(k.data, runIndex))
		tick := int64(k.getFirstTick(runIndex, runStart)) + step*int64(index-runStart)
		if end := min(runEnd, start+len(output)); index < end {
			fillVector(output[index-start:end-start], tick, step)
			index = end
		}
		runStart = runEnd
	}
}

// DecodeSuffixes fills output with the suffixes of the keys from start on. That of a key with NoSuffix is arbitrary.
func (k *Keys) DecodeSuffixes(start int, output []int64) {
	k.decodeTicks(start, output)
	for index, tick := range output {
		output[index] = int64(k.origin) + int64(k.unit)*tick
	}
}

// Validate checks, in a time that follows the number of runs, that the keys are valid and ascend.
func (k *Keys) Validate() error {
	var previous, key []byte
	for runIndex := range k.runCount {
		run := k.GetRun(runIndex)
		overflow, distance := bits.Mul64(run.Step, uint64(run.End-run.Start-1))
		last, carry := bits.Add64(run.First, distance, 0)
		isInRange := run.Format == NoSuffix && run.End == run.Start+1 || overflow == 0 && carry == 0 && last <= run.Format.getMaxNumber()
		key = run.Format.AppendSuffix(k.AppendPrefix(key[:0], runIndex), run.First)
		if run.Start == run.End || run.End > run.Start+1 && run.Step == 0 || !isInRange || len(key) > row.MaxKeyBytes || bytes.Compare(previous, key) >= 0 {
			return fmt.Errorf("key run %d starts at %.64q and is %+v, expected ascending keys of 1 to %d bytes: %w", runIndex, key, run, row.MaxKeyBytes, row.ErrMalformed)
		}
		previous = run.Format.AppendSuffix(k.AppendPrefix(previous[:0], runIndex), last)
	}
	return nil
}
