package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
)

// server is what one machine of an HBase cluster runs.
type server struct {
	name string
	// port is the RegionServer's, and identifies it to AdminServer.
	port                   int
	regionServer, dataNode *process
}

func formatServerName(index int) string { return fmt.Sprint("server-", index+1) }

func (s *server) listProcesses() []*process { return []*process{s.regionServer, s.dataNode} }

// applyToServer calls apply with the server of that name.
func (c *Cluster) applyToServer(name string, apply func(*server) error) error {
	for _, s := range c.listServers() {
		if s.name == name {
			return apply(s)
		}
	}
	return fmt.Errorf("no server is named %q", name)
}

func (c *Cluster) checkLive(ctx context.Context, servers ...*server) error {
	status, err := c.GetStatus(ctx)
	if err != nil {
		return err
	}
	for _, s := range servers {
		if !slices.ContainsFunc(status.Servers, func(listed driver.Server) bool { return listed.Name == s.name && listed.IsLive }) {
			return fmt.Errorf("%s is not live", s.name)
		}
	}
	return nil
}

// GetNodes implements driver.Cluster.
func (c *Cluster) GetNodes() driver.Nodes { return c }

// KillNode implements driver.Nodes. Like hbase-daemon.sh after a crash, it deletes
// the RegionServer's znode, so that recovery need not wait for the session timeout.
func (c *Cluster) KillNode(name string) error {
	return c.applyToServer(name, func(s *server) error {
		if err := signalProcesses(s.listProcesses(), syscall.SIGKILL); err != nil {
			return err
		}
		return errors.Join(c.callAdmin(context.Background(), "deleteZnode", adminRequest{Port: s.port}, nil), killProcesses(s.listProcesses()))
	})
}

// WipeNode implements driver.Nodes.
func (c *Cluster) WipeNode(name string) error {
	return c.applyToServer(name, func(s *server) error { return os.RemoveAll(s.dataNode.directory) })
}

// StartNode implements driver.Nodes.
func (c *Cluster) StartNode(ctx context.Context, name string) error {
	return c.applyToServer(name, func(s *server) error {
		if err := startProcesses(s.listProcesses()...); err != nil {
			return err
		}
		return waitUntilReady(ctx, s.listProcesses(), func() error { return c.checkLive(ctx, s) })
	})
}

// PauseNode implements driver.Nodes.
func (c *Cluster) PauseNode(name string) error {
	return c.applyToServer(name, func(s *server) error { return signalProcesses(s.listProcesses(), syscall.SIGSTOP) })
}

// ResumeNode implements driver.Nodes. A RegionServer whose session has expired exits.
func (c *Cluster) ResumeNode(name string) error {
	return c.applyToServer(name, func(s *server) error { return signalProcesses(s.listProcesses(), syscall.SIGCONT) })
}

// IsolateNode is unsupported: clients and other nodes share a RegionServer's port.
func (c *Cluster) IsolateNode(context.Context, string) error {
	return fmt.Errorf("isolate an HBase server: %w", errors.ErrUnsupported)
}

// HealNode implements driver.Nodes.
func (c *Cluster) HealNode(ctx context.Context, name string) error { return c.IsolateNode(ctx, name) }

// AddServer implements driver.Nodes.
func (c *Cluster) AddServer(ctx context.Context) (string, error) {
	ports, err := findFreePorts(1)
	if err != nil {
		return "", err
	}
	c.mutex.Lock()
	added := c.newServer(formatServerName(len(c.servers)), ports[0])
	c.servers = append(c.servers, added)
	c.mutex.Unlock()
	return added.name, c.StartNode(ctx, added.name)
}
