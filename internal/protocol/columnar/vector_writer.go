package columnar

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

const (
	// sampleCount elements predict which model suits a vector.
	sampleCount = 12
	// patchHeaderBits and deltaHeaderBits are about the header bytes that each feature adds.
	patchHeaderBits, deltaHeaderBits = 24, 64
)

func resizeSlice[T any](buffer []T, count int) []T { return slices.Grow(buffer[:0], count)[:count] }

func getWidth(span uint64) uint8 {
	if span >= 1<<maxPackedWidth {
		return 64
	}
	return uint8(bits.Len64(span))
}

func getDistance(a, b int64) uint64 {
	difference := a - b
	return uint64(max(difference, -difference))
}

func computeCommonDivisor(a, b uint64) uint64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// sample is evenly spaced elements of a vector.
type sample [sampleCount]int64

func getSampleIndex(position, count int) int { return (2*position + 1) * count / (2 * sampleCount) }

func drawSample(values []int64) (drawn sample) {
	for position := range drawn {
		drawn[position] = values[getSampleIndex(position, len(values))]
	}
	return drawn
}

// sortElements has no branch on the elements, which would be mispredicted.
func (s *sample) sortElements() {
	for end, carried := range s {
		for index, value := range s[:end] {
			s[index], carried = min(value, carried), max(value, carried)
		}
		s[end] = carried
	}
}

// estimateBits sorts the sample, and returns about the bits that its elements need together.
func (s *sample) estimateBits() (bitCount int) {
	s.sortElements()
	for _, value := range s {
		bitCount += bits.Len64(getDistance(value, s[sampleCount/2]))
	}
	return bitCount
}

// getInlierRange returns the range of a sorted sample without its extremes, doubled.
func (s *sample) getInlierRange() (lowest, highest int64) {
	margin := int64(uint64(s[sampleCount-2]-s[1]) / 2)
	return s[1] - margin, s[sampleCount-2] + margin
}

// packing is one candidate encoding of a vector.
type packing struct {
	packedVector
	// residuals are the elements in units of scale, less the slope's term. They include origin.
	residuals []int64
	origin    int64
	sizeBits  int
}

// selectWidth sets the cheapest width, and the origin of the low bits.
func (p *packing) selectWidth(residuals []int64) {
	lowest, highest := FindExtremes(residuals)
	count, span := len(residuals), uint64(highest-lowest)
	*p = packing{packedVector: packedVector{width: getWidth(span)}, residuals: residuals, origin: lowest}
	p.sizeBits = count * int(p.width)
	if p.sizeBits <= 2*patchHeaderBits {
		return
	}
	drawn := drawSample(residuals)
	drawn.sortElements()
	// A few low elements must not widen all others, so they become patches too.
	origin := lowest
	if threshold, _ := drawn.getInlierRange(); lowest < threshold {
		origin = highest
		for _, residual := range residuals {
			if residual >= threshold {
				origin = min(origin, residual)
			}
		}
		p.selectPatches(origin, span)
	}
	if uint64(origin-lowest) <= uint64(drawn[sampleCount-1]-drawn[0])*4 {
		p.selectPatches(lowest, span)
	}
}

// selectPatches adopts origin if it has a cheaper width.
func (p *packing) selectPatches(origin int64, span uint64) {
	// Two histograms halve the chain of dependent increments.
	var widthCounts [2][65]uint32
	rest := p.residuals
	for ; len(rest) >= 2; rest = rest[2:] {
		widthCounts[0][bits.Len64(uint64(rest[0]-origin))]++
		widthCounts[1][bits.Len64(uint64(rest[1]-origin))]++
	}
	for _, residual := range rest {
		widthCounts[0][bits.Len64(uint64(residual-origin))]++
	}
	count, patchCount := len(p.residuals), 0
	for width := 63; width >= 0; width-- {
		patchCount += int(widthCounts[0][width+1] + widthCounts[1][width+1])
		if patchCount == 0 || width > maxPackedWidth {
			continue
		}
		sizeBits := patchHeaderBits + count*width + min(count, 16*patchCount) + patchCount*int(getWidth(span>>width))
		// A patch takes several times as long to decode as an element, so it must save a bit.
		if sizeBits+patchCount < p.sizeBits+int(p.patchCount) {
			p.origin, p.width, p.patchCount, p.sizeBits = origin, uint8(width), uint32(patchCount), sizeBits
		}
	}
}

// writePacked appends the low width bits of each value less origin.
func (w *sectionWriter) writePacked(values []int64, origin int64, width uint8) {
	if width == 0 {
		return
	}
	start, byteCount := len(w.payload), getPackedBytes(len(values), width)
	w.payload = slices.Grow(w.payload, byteCount+8)[:start+byteCount]
	packed, mask := w.payload[start:start+byteCount+8], uint64(1)<<width-1
	var word uint64
	var offset, usedBits uint
	putField := func(field uint64, bitCount uint) {
		word |= field << (usedBits & 63)
		binary.LittleEndian.PutUint64(packed[offset:offset+8], word)
		usedBits += bitCount
		offset, word, usedBits = offset+usedBits>>3, word>>(usedBits&^7), usedBits&7
	}
	for unit := mask + 1; 4*uint(width) <= maxPackedWidth && len(values) >= 4; values = values[4:] {
		high := uint64(values[2]-origin)&mask + unit*(uint64(values[3]-origin)&mask)
		putField(uint64(values[0]-origin)&mask+unit*(uint64(values[1]-origin)&mask+unit*high), 4*uint(width))
	}
	for _, value := range values {
		putField(uint64(value-origin)&mask, uint(width))
	}
}

// vectorWriter selects the encoding of a vector and writes it.
type vectorWriter struct {
	sectionWriter
	scaled, detrended, deltas, checkpoints, highs []int64
}

// writePacking writes the elements first + scale × (slope's term + residual).
func (w *vectorWriter) writePacking(p *packing, first int64, scale uint64) {
	flags := p.flags
	if scale != 1 {
		flags |= hasScale
	}
	if 16*int(p.patchCount) > len(p.residuals) {
		flags |= hasPatchBitmap
	} else if p.patchCount > 0 {
		flags |= hasPatchList
	}
	w.writeVectorStart(flags, uint64(first)+scale*uint64(p.origin), p.width)
	w.writePacked(p.residuals, p.origin, p.width)
	if scale != 1 {
		w.writeNumber(scale)
	}
	if flags&(hasIndexSlope|hasTickSlope) != 0 {
		w.writeNumber(encodeZigZag(p.slope))
	}
	if p.patchCount > 0 {
		w.writePatches(p, flags&hasPatchBitmap != 0)
	}
}

func (w *vectorWriter) writePatches(p *packing, isBitmap bool) {
	markOffset := len(w.payload)
	if isBitmap {
		w.payload = append(w.payload, make([]byte, getPackedBytes(len(p.residuals), 1))...)
	}
	highs := w.highs[:0]
	for index, residual := range p.residuals {
		high := (residual - p.origin) >> (p.width & 63)
		if high == 0 {
			continue
		}
		highs = append(highs, high)
		if isBitmap {
			w.payload[markOffset+index>>3] |= 1 << (index & 7)
		} else {
			w.payload = binary.LittleEndian.AppendUint16(w.payload, uint16(index))
		}
	}
	highBase := slices.Min(highs)
	highWidth := getWidth(uint64(slices.Max(highs) - highBase))
	w.writeLowBytes(uint64(len(highs)-1)|uint64(min(highWidth, widthMask))<<16, 3)
	w.writeNumber(encodeZigZag(uint64(highBase)))
	w.writePacked(highs, highBase, highWidth)
	w.highs = highs
}

// findScale returns the greatest common divisor of the differences, which is 0 for a constant.
func findScale(values []int64) (scale uint64) {
	previous, previousDistance := values[0], uint64(0)
	for _, value := range values {
		if distance := getDistance(value, previous); distance != 0 && distance != previousDistance {
			scale, previousDistance = computeCommonDivisor(distance, scale), distance
			if scale == 1 || scale >= 1<<62 {
				return 1
			}
		}
		previous = value
	}
	return scale
}

// writeVector writes at least one and at most MaxRunCount values, for reading with get.
func (w *vectorWriter) writeVector(values []int64) { w.writeModel(values, nil, false) }

// writeModel is writeVector with the further models. ticks is nil or has an element for each value.
func (w *vectorWriter) writeModel(values, ticks []int64, allowsDeltas bool) {
	first, scale := values[0], findScale(values)
	if scale == 0 {
		w.writePacking(&packing{}, first, 1)
		return
	}
	scaled, offset := values, int64(0)
	if scale > 1 {
		w.scaled = resizeSlice(w.scaled, len(values))
		scaled, offset = w.scaled, first
		// The differences are summed, because only they are known to be multiples of scale.
		var previous, sum int64 = first, 0
		for index, value := range values {
			sum += (value - previous) / int64(scale)
			scaled[index], previous = sum, value
		}
	}
	best := w.selectModel(scaled, ticks, allowsDeltas)
	if best.flags&hasDeltas == 0 {
		w.writePacking(&best, offset, scale)
		return
	}
	w.writePacking(&best, 0, scale)
	w.checkpoints = w.checkpoints[:0]
	for index := 0; index < len(values); index += checkpointInterval {
		w.checkpoints = append(w.checkpoints, values[index])
	}
	w.writeVector(w.checkpoints)
}

// selectModel plans only the models that a sample makes promising.
func (w *vectorWriter) selectModel(values, ticks []int64, allowsDeltas bool) (best packing) {
	const unusableBits = math.MaxInt32
	drawn, count := drawSample(values), len(values)
	plainBits, deltaBits := drawn.estimateBits(), unusableBits
	line := fitLine(values, nil)
	if ticks != nil {
		if tickLine := fitLine(values, ticks); tickLine.estimatedBits < line.estimatedBits {
			line = tickLine
		}
	}
	lineBits := line.estimatedBits
	if line.slope == 0 || lineBits+sampleCount/2 >= plainBits {
		lineBits = unusableBits
	}
	if allowsDeltas && count > checkpointInterval {
		for position := range drawn {
			index := getSampleIndex(position, count)
			drawn[position] = values[index] - values[index-1]
		}
		deltaBits = drawn.estimateBits() + sampleCount
	}
	limit := min(plainBits, lineBits, deltaBits) + sampleCount
	var candidate packing
	best.sizeBits = math.MaxInt
	if plainBits <= limit+sampleCount {
		best.selectWidth(values)
	}
	if lineBits <= limit {
		line.refineSlope(values)
		w.detrended = resizeSlice(w.detrended, count)
		for index, value := range values {
			w.detrended[index] = line.getResidual(index, value)
		}
		candidate.selectWidth(w.detrended)
		candidate.flags, candidate.slope, candidate.sizeBits = hasIndexSlope, line.slope, candidate.sizeBits+bits.Len64(encodeZigZag(line.slope))
		if line.ticks != nil {
			candidate.flags = hasTickSlope
		}
		if candidate.sizeBits < best.sizeBits {
			best = candidate
		}
	}
	// A step in the values, as between two series, may fall outside the sample.
	if deltaBits < plainBits && deltaBits <= limit || best.sizeBits/count > deltaBits/sampleCount+3 {
		if candidate = w.planDeltas(values); candidate.sizeBits < best.sizeBits {
			best = candidate
		}
	}
	return best
}

func (w *vectorWriter) planDeltas(values []int64) (planned packing) {
	w.deltas = resizeSlice(w.deltas, len(values))
	previous, lowest, highest := values[0], values[0], values[0]
	for index, value := range values {
		w.deltas[index], previous = value-previous, value
	}
	for index := 0; index < len(values); index += checkpointInterval {
		// The delta of a checkpoint is not read. A neighbour's widens nothing.
		w.deltas[index] = w.deltas[max(index-1, 1)]
		lowest, highest = min(lowest, values[index]), max(highest, values[index])
	}
	planned.selectWidth(w.deltas)
	planned.flags = hasDeltas
	planned.sizeBits += deltaHeaderBits + getCheckpointCount(len(values))*bits.Len64(uint64(highest-lowest))
	return planned
}
