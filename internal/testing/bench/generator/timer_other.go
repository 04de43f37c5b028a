//go:build !linux

package generator

// newPreciseTimer uses the runtime's timers, which kqueue does not round.
func newPreciseTimer() (timer, error) { return runtimeTimer{}, nil }

func yieldCPU() {}
