//go:build !linux

package processors

func yieldCPU() {}
