package relay

import (
	"fmt"
	"net"
	"slices"

	"github.com/prometheus/procfs"
	"github.com/vishvananda/netlink"
)

const canIdentifyDialers = true

// identifyDialer returns the name of the node that holds the other end of a
// loopback connection, or "" when none does.
func identifyDialer(connection net.Conn, nodes []Node) string {
	socket, err := netlink.SocketGet(connection.RemoteAddr(), connection.LocalAddr())
	if err != nil {
		return ""
	}
	descriptorTarget := fmt.Sprintf("socket:[%d]", socket.INode)
	for _, node := range nodes {
		proc, err := procfs.NewProc(node.PID)
		if err != nil {
			continue
		}
		if targets, err := proc.FileDescriptorTargets(); err == nil && slices.Contains(targets, descriptorTarget) {
			return node.Name
		}
	}
	return ""
}
