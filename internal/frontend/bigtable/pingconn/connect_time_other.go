//go:build !linux

package pingconn

import (
	"net"
	"time"
)

// getConnectTime returns the current time, because only Linux reports the age of a socket.
func getConnectTime(net.Conn) time.Time { return time.Now() }
