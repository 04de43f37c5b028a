package relay

import (
	"encoding/binary"
	"fmt"
	"net"
	"sync"

	"github.com/prometheus/procfs"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

const canIdentifyDialers = true

// The layouts of inet_diag_req_v2 and inet_diag_msg in linux/inet_diag.h.
const (
	diagRequestBytes                               = 56
	sourcePortOffset, destinationPortOffset        = 8, 10
	sourceIPOffset, destinationIPOffset            = 12, 28
	cookieOffset                                   = 48
	replyInodeOffset                               = 68
	noCookie                                uint64 = 1<<64 - 1
)

// dialerIndex finds the node that holds the other end of a loopback connection.
// All links ask at once when a cut begins, so one listing of the nodes'
// descriptors serves them all.
type dialerIndex struct {
	mutex sync.Mutex
	// nodeNames is keyed by the target of a descriptor's link in /proc.
	nodeNames map[string]string
}

// identifyDialer returns "" if no node holds the other end of connection.
func (d *dialerIndex) identifyDialer(connection net.Conn, listNodes func() ([]Node, error)) string {
	inode, err := findSocketInode(connection.RemoteAddr().(*net.TCPAddr), connection.LocalAddr().(*net.TCPAddr))
	if err != nil || inode == 0 {
		return ""
	}
	target := fmt.Sprintf("socket:[%d]", inode)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.nodeNames[target] == "" {
		nodes, _ := listNodes() // Without nodes, the dialer is unknown.
		d.nodeNames = listDescriptors(nodes)
	}
	return d.nodeNames[target]
}

func listDescriptors(nodes []Node) map[string]string {
	nodeNames := map[string]string{}
	for _, node := range nodes {
		if proc, err := procfs.NewProc(node.PID); err == nil {
			targets, _ := proc.FileDescriptorTargets() // The process may have exited.
			for _, target := range targets {
				nodeNames[target] = node.Name
			}
		}
	}
	return nodeNames
}

// findSocketInode looks up one IPv4 socket. netlink.SocketGet would walk every
// socket of the machine, which takes tens of milliseconds.
func findSocketInode(local, remote *net.TCPAddr) (uint32, error) {
	body := make([]byte, diagRequestBytes)
	body[0], body[1] = unix.AF_INET, unix.IPPROTO_TCP
	binary.BigEndian.PutUint16(body[sourcePortOffset:], uint16(local.Port))
	binary.BigEndian.PutUint16(body[destinationPortOffset:], uint16(remote.Port))
	copy(body[sourceIPOffset:], local.IP.To4())
	copy(body[destinationIPOffset:], remote.IP.To4())
	binary.NativeEndian.PutUint64(body[cookieOffset:], noCookie)
	request := nl.NewNetlinkRequest(nl.SOCK_DIAG_BY_FAMILY, 0)
	request.AddRawData(body)
	replies, err := request.Execute(unix.NETLINK_INET_DIAG, nl.SOCK_DIAG_BY_FAMILY)
	if err != nil || len(replies) == 0 {
		return 0, err
	}
	return binary.NativeEndian.Uint32(replies[0][replyInodeOffset:]), nil
}
