//go:build gc && !go1.27

package client

import "unsafe"

// yieldsProbe is never set. It is a variable so that the compiler keeps the call that it guards.
var yieldsProbe bool

// newEscapeDetector returns a function that reports which parts of a row can outlive a call of
// yield, without calling it. (The compiler inlines a larger closure than function.)
//
// It declares a probe row that the compiler sees flow into yield. Escape analysis leaves a part of the
// probe on the stack only if yield cannot keep a reference to that part, and the same then holds for
// every row. The compiler knows yield only if the detector is inlined into the caller's range
// statement; otherwise the probe is on the heap, and rows are copied.
//
// Extend the build constraint once the tests pass with a newer compiler, and that compiler still
// chooses between stack and heap when it allocates a variable. See journal/long-scans.md.
func newEscapeDetector(yield func(Row, error) bool) func() rowEscape {
	return func() rowEscape {
		var outer byte
		return callInNewFrame(func() rowEscape {
			var data [1]byte
			cells := [1]Cell{{Family: data[:], Qualifier: data[:], Value: data[:]}}
			if yieldsProbe {
				yield(Row{Key: data[:], Cells: cells[:]}, nil)
			}
			return classifyProbe(&outer, &data, &cells)
		})
	}
}

// callInNewFrame makes the variables of function end with its call, so that one that is assigned
// to a variable of the enclosing function escapes.
//
//go:noinline
func callInNewFrame(function func() rowEscape) rowEscape { return function() }

// classifyProbe takes outer from a frame above the probe's. An address between outer and a variable of
// this frame is on the stack. Without nocheckptr, the pointer checks of -asan would move all to the heap.
//
//go:noinline
//go:nocheckptr
func classifyProbe(outer *byte, data *[1]byte, cells *[1]Cell) rowEscape {
	var inner byte
	low, high := uintptr(unsafe.Pointer(&inner)), uintptr(unsafe.Pointer(outer))
	dataAddress, cellsAddress := uintptr(unsafe.Pointer(data)), uintptr(unsafe.Pointer(cells))
	switch {
	case cellsAddress <= low || cellsAddress >= high:
		return rowEscapesWhole
	case dataAddress <= low || dataAddress >= high:
		return rowEscapesBytes
	default:
		return rowEscapesNothing
	}
}
