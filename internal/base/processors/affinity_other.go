//go:build !linux

package processors

import "runtime"

func countAllowedProcessors() int { return runtime.NumCPU() }
