package columnar

import (
	"math"
	"slices"
)

// line predicts the elements of a vector from their indexes or, if ticks is set, from those.
type line struct {
	ticks []int64
	slope uint64
	// residuals is a sorted sample.
	residuals     sample
	estimatedBits int
}

func (l *line) getAbscissa(index int) int64 {
	if l.ticks != nil {
		return l.ticks[index]
	}
	return int64(index)
}

func (l *line) getResidual(index int, value int64) int64 {
	return value - int64(applySlope(l.slope, uint64(l.getAbscissa(index))))
}

// convertSlope returns the fixed-point form, or 0 if that overflows or slope is NaN.
func convertSlope(slope float64) uint64 {
	if scaled := math.Round(slope * (1 << slopeFractionBits)); math.Abs(scaled) < 1<<62 {
		return uint64(int64(scaled))
	}
	return 0
}

// fitLine takes the median slope of sampled pairs, which outliers do not move.
func fitLine(values, ticks []int64) line {
	fitted, slopes := line{ticks: ticks}, make([]float64, 0, sampleCount/2)
	for position := range sampleCount / 2 {
		left, right := getSampleIndex(position, len(values)), getSampleIndex(position+sampleCount/2, len(values))
		if distance := fitted.getAbscissa(right) - fitted.getAbscissa(left); distance != 0 {
			slopes = append(slopes, float64(values[right]-values[left])/float64(distance))
		}
	}
	if len(slopes) > 0 {
		slices.Sort(slopes)
		fitted.slope = convertSlope(slopes[len(slopes)/2])
	}
	for position := range fitted.residuals {
		index := getSampleIndex(position, len(values))
		fitted.residuals[position] = fitted.getResidual(index, values[index])
	}
	fitted.estimatedBits = fitted.residuals.estimateBits()
	return fitted
}

// refineSlope corrects the slope by a least-squares fit of the residuals that are not outliers.
func (l *line) refineSlope(values []int64) {
	lowest, highest := l.residuals.getInlierRange()
	if lowest == highest {
		return
	}
	var count, sumX, sumY, sumXX, sumXY float64
	for index, value := range values {
		if residual := l.getResidual(index, value) - lowest; uint64(residual) <= uint64(highest-lowest) {
			x, y := float64(l.getAbscissa(index)), float64(residual)
			count, sumX, sumY, sumXX, sumXY = count+1, sumX+x, sumY+y, sumXX+x*x, sumXY+x*y
		}
	}
	l.slope += convertSlope((count*sumXY - sumX*sumY) / (count*sumXX - sumX*sumX))
}
