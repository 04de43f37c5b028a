package pingconn

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// getConnectTime returns the time of the TCP handshake of accepted, or else the current time. It must precede the first write.
func getConnectTime(accepted net.Conn) time.Time {
	connectTime := time.Now()
	if socket, isTCP := accepted.(*net.TCPConn); isTCP {
		descriptor, _ := socket.SyscallConn() // It fails only for a nil socket.
		_ = descriptor.Control(func(number uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(number), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				connectTime = connectTime.Add(-time.Duration(info.Last_data_sent) * time.Millisecond)
			}
		})
	}
	return connectTime
}
