//go:build !linux

package relay

import "net"

const canIdentifyDialers = false

func identifyDialer(net.Conn, []Node) string { return "" }
