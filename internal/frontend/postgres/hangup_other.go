//go:build !linux

package postgres

import "golang.org/x/sys/unix"

// hangupEvent is the event of poll(2) for a peer that has closed its side of the connection.
const hangupEvent = unix.POLLHUP
