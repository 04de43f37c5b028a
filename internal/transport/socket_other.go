//go:build !linux

package transport

import "syscall"

// limitRetransmission keeps the defaults: the options exist only on Linux.
func limitRetransmission(uintptr) {}

// writeSocket returns the number of bytes that the socket accepted.
func writeSocket(descriptor uintptr, data []byte) int {
	byteCount, _ := syscall.Write(int(descriptor), data)
	return max(byteCount, 0)
}
