package rpc

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/network/transport"
)

// This file ties a connection to one cluster and one node, because an address can pass to
// another. The caller's first request states what it expects, and its others follow without
// waiting. A node that differs executes none of them.

// NodeKind is the kind of node that a caller expects. The zero value is any.
type NodeKind string

// The kinds of node.
const (
	KindServer      NodeKind = "server"
	KindCoordinator NodeKind = "coordinator"
)

// Node describes the owner of a port. It is the reply to MethodIdentify.
type Node struct {
	// ClusterID is zero while it is unknown.
	ClusterID uint64   `json:"cluster_id,string"`
	Kind      NodeKind `json:"kind"`
	Name      string   `json:"name"`
	// HasNoCluster is set by a coordinator whose metastore serves, and has no cluster id yet.
	HasNoCluster bool `json:"has_no_cluster,omitempty"`
	// Address is the advertised one of the port.
	Address string `json:"address"`
	// ClusterMicroseconds is zero if the node does not know or tell cluster time.
	ClusterMicroseconds int64 `json:"cluster_microseconds,string"`
	// EpochID is the latest epoch of the metastore that a server's process has read, or zero.
	EpochID uint64 `json:"epoch_id,string,omitempty"`
}

// ExpectedNode is the request of MethodIdentify.
type ExpectedNode struct {
	// ClusterID is zero while it is unknown.
	ClusterID uint64   `json:"cluster_id,string"`
	Kind      NodeKind `json:"kind"`
	// Address is the dialed one. That of a server is its advertised address. That of a
	// coordinator may be an alias, unless the coordinator's own is among CoordinatorAddresses.
	Address              string   `json:"address"`
	CoordinatorAddresses []string `json:"coordinator_addresses,omitempty"`
	// RefusesStartingNode is set by a caller that needs Node.EpochID before any other reply.
	RefusesStartingNode bool `json:"refuses_starting_node,omitempty"`
}

func (e *ExpectedNode) checkNode(actual Node) error {
	isAlias := e.Kind == "" ||
		e.Kind == KindCoordinator && actual.Kind == KindCoordinator && !slices.Contains(e.CoordinatorAddresses, actual.Address)
	switch {
	case e.RefusesStartingNode:
		return Errorf(codeWrongNode, "reached %s %q, which was starting", actual.Kind, actual.Name)
	case e.ClusterID != 0 && actual.ClusterID != 0 && e.ClusterID != actual.ClusterID:
		return Errorf(codeWrongNode, "reached %s %q of cluster %d, expected cluster %d", actual.Kind, actual.Name, actual.ClusterID, e.ClusterID)
	case actual.HasNoCluster && e.ClusterID != 0:
		return Errorf(codeWrongNode, "reached %s %q of a new cluster without servers, expected cluster %d", actual.Kind, actual.Name, e.ClusterID)
	case e.Address != actual.Address && !isAlias:
		return Errorf(codeWrongNode, "reached %s %q, whose address is %s, expected the %s at %s", actual.Kind, actual.Name, actual.Address, e.Kind, e.Address)
	default:
		return nil
	}
}

// IdentitySource is a transport.Network whose connections are tied to a node. No method may block.
type IdentitySource interface {
	// GetClusterID returns zero until the caller belongs to a cluster. It then never changes.
	GetClusterID() uint64
	// GetExpectedNode returns what to expect at address, apart from the cluster.
	GetExpectedNode(address string) ExpectedNode
}

// NodeObserver is an IdentitySource that is told of each node that accepts a connection.
type NodeObserver interface {
	// ObserveNode gets a description that is at most maxAge old.
	ObserveNode(node Node, maxAge time.Duration)
}

// SetNodeSource makes the port refuse the callers that expect another node. Call it before Serve.
func (s *Server) SetNodeSource(getNode func() Node) {
	s.getNode = getNode
	s.Handle(MethodIdentify, func(call *Call) { call.conn.handleIdentify(call) })
}

func (c *serverConn) handleIdentify(call *Call) {
	if c.identity.Role == transport.RoleNone {
		call.ReplyError(Errorf(CodePermissionDenied, "the caller has no certificate"))
		return
	}
	expected := new(ExpectedNode)
	if err := json.Unmarshal(call.Payload, expected); err != nil {
		call.ReplyError(Errorf(CodeInvalid, "decode the expected node: %w", err))
		return
	}
	expected.RefusesStartingNode = expected.RefusesStartingNode && c.server.isStarting.Load() // The refusal outlasts the start.
	c.expectedNode = expected
	if err := c.checkExpectedNode(); err != nil {
		call.ReplyError(err)
		return
	}
	reply, _ := json.Marshal(c.server.getNode()) // It cannot fail for this type.
	call.Reply(reply)
}

// checkExpectedNode precedes each request, until the node knows its cluster and has passed.
func (c *serverConn) checkExpectedNode() error {
	if c.expectedNode == nil {
		return nil
	}
	node := c.server.getNode()
	err := c.expectedNode.checkNode(node)
	if err == nil && node.ClusterID != 0 {
		c.expectedNode = nil
	}
	return err
}

// identifyLocked enqueues a MethodIdentify before a connection's first call, and again once
// the caller has learned its cluster. It reports false if the queue is full.
func (c *clientConn) identifyLocked(source IdentitySource) bool {
	clusterID := source.GetClusterID()
	if c.isIdentified && clusterID == c.expectedClusterID {
		return true
	}
	expected, start := source.GetExpectedNode(c.client.address), time.Now()
	expected.ClusterID, expected.Address = clusterID, c.client.address
	request, _ := json.Marshal(expected) // It cannot fail for this type.
	isQueued := c.enqueueCallLocked(header{kind: uint8(MethodIdentify)}, request, func(reply []byte, err error) {
		var node Node
		if err != nil || json.Unmarshal(reply, &node) != nil {
			return
		}
		c.node.Store(&node)
		if observer, ok := source.(NodeObserver); ok {
			observer.ObserveNode(node, time.Since(start))
		}
	})
	if isQueued {
		c.isIdentified, c.expectedClusterID = true, clusterID
	}
	return isQueued
}

// handleWrongNode ends the connection, so that the next one resolves the address again. It
// returns the error of the refused call.
func (c *clientConn) handleWrongNode(refusal *Error) error {
	c.hasExecutedNothing = c.node.Load() == nil
	c.failConnection(FailureHandshake, fmt.Errorf("%w: %s", ErrWrongNode, refusal.Message))
	return c.newTransportError(false)
}

// ErrWrongNode is the cause of a TransportError whose address leads to another cluster or node.
var ErrWrongNode = errors.New("wrong node")

// GetNode returns the node of the current connection, or nil if that has not described itself.
func (c *Client) GetNode() *Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == nil || c.current.hasFailed.Load() {
		return nil
	}
	return c.current.node.Load()
}
