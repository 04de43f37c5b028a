// Package bytesutil copies slices that may have many megabytes.
//
// The runtime cannot preempt one copy, which takes tens of milliseconds if it faults in
// fresh pages. A garbage collection that starts or ends meanwhile stops every other
// goroutine for that long. See journal/large-records.md.
package bytesutil

import "runtime"

const (
	// StepBytes is the most that is processed between two yields of the processor.
	StepBytes = 256 << 10
	// trailerBytes of spare capacity keep the fields after a large value from moving it again.
	trailerBytes = 16 << 10
)

// Append is the built-in append.
func Append(buffer, data []byte) []byte {
	if len(data) > StepBytes {
		return appendInSteps(buffer, data)
	}
	return append(buffer, data...)
}

func appendInSteps(buffer, data []byte) []byte {
	for buffer = Grow(buffer, len(data)); len(data) > StepBytes; data = data[StepBytes:] {
		buffer = append(buffer, data[:StepBytes]...)
		runtime.Gosched()
	}
	return append(buffer, data...)
}

// Grow is slices.Grow.
func Grow(buffer []byte, byteCount int) []byte {
	if byteCount > cap(buffer)-len(buffer) {
		return reallocateBuffer(buffer, byteCount)
	}
	return buffer
}

func reallocateBuffer(buffer []byte, byteCount int) []byte {
	length := len(buffer)
	if length+byteCount <= StepBytes {
		return append(buffer, make([]byte, byteCount)...)[:length]
	}
	return appendInSteps(make([]byte, 0, length+max(byteCount, length/4)+trailerBytes), buffer)
}
