package traffic

import (
	"math"
	"math/rand/v2"
)

// zipf samples ranks with a probability proportional to rank^-exponent, by
// Hörmann and Derflinger's rejection-inversion. Unlike rand.Zipf it accepts
// exponents up to 1, and a rank count that is cheap to change.
type zipf struct {
	exponent float64
	// lowerBound is the integral's value at which rank 1 begins.
	lowerBound float64
	// squeeze is the distance from a rank within which a point is accepted
	// without evaluating the density.
	squeeze float64
	// upperBound is the integral's value at which the last of rankCount ranks ends.
	upperBound float64
	rankCount  int
}

func newZipf(exponent float64) zipf {
	z := zipf{exponent: exponent}
	z.lowerBound = z.computeIntegral(1.5) - 1
	z.squeeze = 2 - z.invertIntegral(z.computeIntegral(2.5)-math.Pow(2, -exponent))
	return z
}

// computeIntegral returns the integral of t^-exponent from 1 to x.
func (z *zipf) computeIntegral(x float64) float64 {
	if z.exponent == 1 {
		return math.Log(x)
	}
	return math.Expm1((1-z.exponent)*math.Log(x)) / (1 - z.exponent)
}

func (z *zipf) invertIntegral(integral float64) float64 {
	if z.exponent == 1 {
		return math.Exp(integral)
	}
	return math.Exp(math.Log1p(max(-1, (1-z.exponent)*integral)) / (1 - z.exponent))
}

// setRankCount must precede sampleIndex.
func (z *zipf) setRankCount(rankCount int) {
	z.rankCount, z.upperBound = rankCount, z.computeIntegral(float64(rankCount)+0.5)
}

// sampleIndex returns a rank minus one, in [0, rankCount).
func (z *zipf) sampleIndex(random *rand.Rand) int {
	for {
		integral := z.upperBound + random.Float64()*(z.lowerBound-z.upperBound)
		x := z.invertIntegral(integral)
		rank := min(max(1, math.Round(x)), float64(z.rankCount))
		if rank-x <= z.squeeze || integral >= z.computeIntegral(rank+0.5)-math.Pow(rank, -z.exponent) {
			return int(rank) - 1
		}
	}
}
