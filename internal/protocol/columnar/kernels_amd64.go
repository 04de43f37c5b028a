package columnar

import "golang.org/x/sys/cpu"

// hasKernels permits the functions of kernels_amd64.s. Each takes a positive number of whole groups of elements.
// Their callers check the bounds, and have loops for the rest and for other processors. See journal/speed-of-columnar-blocks.md.
var hasKernels = cpu.X86.HasAVX2

// unpackKernel fills output with base + low + applySlope of the products from first on in steps of step. The first
// low field of width bits is at bit, below 8, of packed. It reads 16 bytes from the first byte of every other field.
//
//go:noescape
func unpackKernel(output []int64, packed *byte, bit, width, base uint64, first, step int64)

// packKernel stores the values less base in width bits each, which is a width of writeOffsetVector. It may write 16 bytes more.
//
//go:noescape
func packKernel(output *byte, values []int64, base int64, width uint64, shuffle *[16]byte)

// findExtremesKernel takes a partial last group too. It returns arbitrary extremes
// unless isExact is set, as it is if no value exceeds 2⁶⁰ in magnitude.
//
//go:noescape
func findExtremesKernel(values []int64) (lowest, highest int64, isExact bool)

//go:noescape
func sumKernel(values []int64) (sum, union int64)

// decimalKernel is Format.putDecimalCells. It takes any number of elements from minDecimalKernelCount on.
//
//go:noescape
func decimalKernel(output []shortCell, stride int, numbers []int64, plan *decimalPlan) (isShort bool)
