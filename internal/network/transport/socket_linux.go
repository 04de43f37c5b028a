package transport

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	tcpRTOMaxMilliseconds = 44 // TCP_RTO_MAX_MS, since Linux 6.15

	maxRetransmissionIntervalMilliseconds = 1000

	maxUnsentBytes = 128 << 10

	// Linux delays an acknowledgment for 40 ms, and stops delaying them once that has expired. After
	// maxRequestGap, the next request would hardly arrive within that delay either.
	minRequestGap, maxRequestGap = 35 * time.Millisecond, 250 * time.Millisecond
)

// limitRetransmission bounds the time for which a connection stays stalled
// after a partition heals: it retransmits at least once a second, and fails
// after timeout without an acknowledgment, so that its user redials.
// A kernel that lacks an option keeps its default.
func limitRetransmission(descriptor uintptr, timeout time.Duration) {
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, tcpRTOMaxMilliseconds, maxRetransmissionIntervalMilliseconds)
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}

// limitUnsentBytes does not limit the bytes in flight.
func limitUnsentBytes(descriptor uintptr) {
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
}

// delayAcknowledgment precedes a request, and requires the mutex. It saves a packet whenever
// the next request follows the reply within the kernel's delay; see journal/request-cpu-floor.md.
func (c *tcpConn) delayAcknowledgment() {
	now := getLoopTime()
	if gap := now - c.lastWriteTime; gap > minRequestGap && gap < maxRequestGap {
		var isQuick int32
		_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, c.descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK,
			uintptr(unsafe.Pointer(&isQuick)), unsafe.Sizeof(isQuick), 0)
	}
	c.lastWriteTime = now
}

// readSocket cannot block, so it bypasses the scheduler, which would wake its
// monitor thread. So does writeSocket.
func readSocket(descriptor uintptr, buffer []byte) (int, unix.Errno) {
	byteCount, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, descriptor,
		uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), 0, 0, 0)
	return int(byteCount), errno
}

// writeSocket returns the number of bytes that the socket accepted.
func writeSocket(descriptor uintptr, data []byte) (int, unix.Errno) {
	byteCount, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, descriptor,
		uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(byteCount), 0
}
