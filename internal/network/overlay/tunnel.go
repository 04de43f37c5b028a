package overlay

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/internal/network/transport"
)

// This file implements both sides of docs/formats/tunnels.md.

const (
	requestMagic    = "RGTN"
	protocolVersion = 1
	headerBytes     = 8
	acknowledgment  = 0x06
	// probeAddress asks the last node of a path only to acknowledge the request.
	probeAddress = ""
	// requestTimeout bounds a relay's wait for a request, and its dial.
	requestTimeout = 5 * time.Second
)

// errLateAnswer means that the first node's machine has accepted the connection, but ctx has ended before the last acknowledgment.
var errLateAnswer = errors.New("a node has not answered in time")

func isRequest(header []byte) bool { return string(header[:len(requestMagic)]) == requestMagic }

// dialPath dials the first address of path, and asks each node to connect to the
// next. reachedCount is the number of nodes that acknowledged a request.
func dialPath(ctx context.Context, direct transport.Network, path []string) (tunnel net.Conn, reachedCount int, err error) {
	dialed, err := direct.Dial(ctx, path[0])
	if err != nil {
		return nil, 0, err
	}
	stopWatching := context.AfterFunc(ctx, func() { _ = dialed.Close() })
	reachedCount, err = extendTunnel(dialed, path[1:])
	isOpen := stopWatching()
	if !isOpen {
		return nil, reachedCount, errors.Join(errLateAnswer, ctx.Err())
	}
	if err != nil {
		_ = dialed.Close()
		return nil, reachedCount, err
	}
	return dialed, reachedCount, nil
}

func extendTunnel(tunnel net.Conn, addresses []string) (reachedCount int, err error) {
	for _, address := range addresses {
		request := binary.LittleEndian.AppendUint16([]byte(requestMagic), protocolVersion)
		request = binary.LittleEndian.AppendUint16(request, uint16(len(address)))
		if _, err := tunnel.Write(append(request, address...)); err != nil {
			return reachedCount, err
		}
		if err := readAcknowledgment(tunnel); err != nil {
			return reachedCount, err
		}
		reachedCount++
		if address == probeAddress {
			break
		}
		if err := readAcknowledgment(tunnel); err != nil {
			return reachedCount, fmt.Errorf("the relay did not connect to %s: %w", address, err)
		}
	}
	return reachedCount, nil
}

func readAcknowledgment(tunnel net.Conn) error {
	var reply [1]byte
	if _, err := io.ReadFull(tunnel, reply[:]); err != nil {
		return err
	}
	if reply[0] != acknowledgment {
		return fmt.Errorf("tunnel reply is %#x, expected %#x", reply[0], acknowledgment)
	}
	return nil
}

// serveRequest answers a probe, or relays a tunnel until either side ends it.
func (n *Network) serveRequest(ctx context.Context, source net.Conn, header []byte) error {
	if version := binary.LittleEndian.Uint16(header[4:]); version != protocolVersion {
		return fmt.Errorf("tunnel request has version %d, expected %d", version, protocolVersion)
	}
	address := make([]byte, binary.LittleEndian.Uint16(header[6:]))
	if _, err := io.ReadFull(source, address); err != nil {
		return err
	}
	if _, err := source.Write([]byte{acknowledgment}); err != nil || string(address) == probeAddress {
		return err
	}
	if !n.config.isMember(string(address)) {
		return fmt.Errorf("tunnel request has address=%.200q, expected the peer address of a node", address)
	}
	// All servers may be searching for an overloaded coordinator, and each dial would cost it a handshake.
	if slices.Contains(n.config.ListCoordinators(), string(address)) && n.getLink(string(address)).isStalled() {
		return fmt.Errorf("coordinator %s does not answer this relay either", address)
	}
	dialContext, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	target, err := n.config.Direct.Dial(dialContext, string(address))
	if err != nil {
		return err
	}
	defer target.Close()
	defer context.AfterFunc(ctx, func() { _ = target.Close() })()
	_, err = source.Write([]byte{acknowledgment})
	if err := errors.Join(err, source.SetDeadline(time.Time{})); err != nil {
		return err
	}
	var group errgroup.Group
	for _, pair := range [...][2]net.Conn{{source, target}, {target, source}} {
		group.Go(func() error {
			defer source.Close()
			defer target.Close()
			_, err := io.Copy(pair[0], pair[1])
			return err
		})
	}
	return group.Wait()
}
