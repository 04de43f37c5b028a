//go:build !amd64

package columnar

var hasKernels = false

func unpackKernel(_ []int64, _ *byte, _, _, _ uint64, _, _ int64) {}

func packKernel(_ *byte, _ []int64, _ int64, _ uint64, _ *[16]byte) {}

func findExtremesKernel([]int64) (lowest, highest int64, isExact bool) { return 0, 0, false }

func sumKernel([]int64) (sum, union int64) { return 0, 0 }

func decimalKernel([]shortCell, int, []int64, *decimalPlan) (isShort bool) { return false }
