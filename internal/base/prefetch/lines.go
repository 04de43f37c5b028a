//go:build amd64 || arm64

package prefetch

// loadLines prefetches the lines from start, which is aligned, up to end. Go has no such intrinsic.
func loadLines(start, end uintptr)
