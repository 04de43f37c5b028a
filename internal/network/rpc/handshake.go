package rpc

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/release"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
)

const (
	protocolMagic    = "RGDB"
	handshakeTimeout = 10 * time.Second
	// clientProtocolVersion is also announced by a node of release 0.5.0 until it has read the cluster version.
	clientProtocolVersion = 2

	// delegationMagic, a length and a client name may precede a caller's handshake.
	delegationMagic = "RGAS"
	// adminDelegationMagic replaces it before the name of an admin.
	adminDelegationMagic  = "RGAD"
	maxDelegatedNameBytes = 1 << 10
)

// VersionSource is the node whose cluster version a handshake announces. A Client asks its
// transport.Network, if that is one. Clients and the client port announce clientProtocolVersion.
type VersionSource interface {
	GetClusterVersion() release.ClusterVersion
}

// getProtocolVersion returns the number that announces version. A node accepts those up to its
// newest cluster version, so a finalization interrupts no connection, and a node of an earlier
// release refuses all new ones.
func getProtocolVersion(version release.ClusterVersion) uint32 { return uint32(version) + 1 }

// exchangeHandshake sends the protocol version of source, which may be nil, and checks the peer's.
func exchangeHandshake(conn net.Conn, source VersionSource) error {
	identity, err := identifyPeer(conn, source)
	if err == nil && identity != transport.GetIdentity(conn) {
		return fmt.Errorf("unexpected delegation to client %q", identity.Name)
	}
	return err
}

// identifyPeer is exchangeHandshake that returns whose rights the peer has.
func identifyPeer(conn net.Conn, source VersionSource) (identity transport.Identity, err error) {
	if err := conn.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return identity, err
	}
	ownVersion := uint32(clientProtocolVersion)
	if source != nil {
		ownVersion = getProtocolVersion(source.GetClusterVersion())
	}
	handshake := binary.LittleEndian.AppendUint32([]byte(protocolMagic), ownVersion)
	_, writeErr := conn.Write(handshake)
	// A peer that rejects the connection may have sent the reason, so the read's error takes precedence.
	identity, err = readHandshake(conn, handshake)
	if err != nil {
		return identity, fmt.Errorf("read handshake: %w", err)
	}
	if writeErr != nil {
		return identity, fmt.Errorf("write handshake: %w", writeErr)
	}
	if string(handshake[:4]) != protocolMagic {
		return identity, fmt.Errorf("handshake starts with %q, expected %q: the peer uses TLS or another protocol", handshake[:4], protocolMagic)
	}
	if version := binary.LittleEndian.Uint32(handshake[4:]); version < clientProtocolVersion || version > getProtocolVersion(release.MaxClusterVersion) {
		return identity, fmt.Errorf("peer has protocol version %d (cluster version %d), and release %s supports cluster versions %d to %d",
			version, int64(version)-1, release.Name, release.MinClusterVersion, release.MaxClusterVersion)
	}
	return identity, conn.SetDeadline(time.Time{})
}

// readHandshake fills handshake, and applies a delegation that precedes it. Only
// a peer with all rights may delegate, so a delegation never adds a right.
func readHandshake(conn net.Conn, handshake []byte) (transport.Identity, error) {
	if _, err := io.ReadFull(conn, handshake); err != nil {
		return transport.Identity{}, err
	}
	peer, nameBytes := transport.GetIdentity(conn), binary.LittleEndian.Uint32(handshake[4:])
	role := transport.RoleClient
	if string(handshake[:4]) == adminDelegationMagic {
		role = transport.RoleAdmin
	}
	switch {
	case string(handshake[:4]) != delegationMagic && role != transport.RoleAdmin:
		return peer, nil
	case peer.Role != transport.RoleNode && peer.Role != transport.RolePlaintext:
		return peer, fmt.Errorf("delegating peer %q has role %v, expected node", peer.Name, peer.Role)
	case nameBytes > maxDelegatedNameBytes:
		return peer, fmt.Errorf("delegated client name has %d bytes, the limit is %d", nameBytes, maxDelegatedNameBytes)
	}
	rest := make([]byte, int(nameBytes)+len(handshake))
	_, err := io.ReadFull(conn, rest)
	copy(handshake, rest[nameBytes:])
	return transport.Identity{Role: role, Name: string(rest[:nameBytes])}, err
}

// PeerNetwork dials connections that announce the cluster version of a node.
type PeerNetwork struct {
	transport.Network
	VersionSource
}

// DelegatedNetwork dials connections that have only the rights of the client
// ClientName. Network must authenticate as a node.
type DelegatedNetwork struct {
	transport.Network
	ClientName string
	// IsAdmin gives that name the role of an admin.
	IsAdmin bool
}

// Dial implements transport.Network.
func (n DelegatedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	magic := delegationMagic
	if n.IsAdmin {
		magic = adminDelegationMagic
	}
	delegation := binary.LittleEndian.AppendUint32([]byte(magic), uint32(len(n.ClientName)))
	if _, err := conn.Write(append(delegation, n.ClientName...)); err != nil {
		_ = conn.Close()
		return nil, err
	}
	return conn, nil
}
