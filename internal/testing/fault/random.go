package fault

import (
	"math/rand/v2"
	"slices"
	"time"
)

// Random makes the seeded choices of faults and of their schedules.
type Random struct{ *rand.Rand }

// DrawOne returns one of choices.
func DrawOne[T any](r Random, choices ...T) T { return choices[r.IntN(len(choices))] }

// DrawOrder returns a shuffled copy of elements.
func DrawOrder[T any](r Random, elements []T) []T {
	elements = slices.Clone(elements)
	r.Shuffle(len(elements), func(a, b int) { elements[a], elements[b] = elements[b], elements[a] })
	return elements
}

// DrawChance returns true once in period calls, on average.
func (r Random) DrawChance(period int) bool { return r.IntN(period) == 0 }

// DrawDuration is uniform below one of limits.
func (r Random) DrawDuration(limits ...time.Duration) time.Duration {
	return time.Duration(r.Int64N(int64(DrawOne(r, limits...))))
}

// ForkRandom returns a generator whose use does not advance r.
func (r Random) ForkRandom() Random { return Random{rand.New(rand.NewPCG(r.Uint64(), 0))} }

// drawSubset returns between one and all of names.
func (r Random) drawSubset(names []string) []string {
	return DrawOrder(r, names)[:1+r.IntN(len(names))]
}
