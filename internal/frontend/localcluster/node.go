package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// portReleaseTimeout bounds the wait for the kernel to close the sockets of a
// killed process.
const portReleaseTimeout = 10 * time.Second

// AddServer creates a server and waits until it is healthy.
func (c *Cluster) AddServer(ctx context.Context) (Node, error) {
	var name string
	err := c.updateDescription(func(current *description) (err error) {
		name, err = c.declareNode(current, RoleServer)
		return err
	})
	if err == nil {
		c.SetUpgraded(name, c.IsUpgraded(c.ListRestartOrder()[0])) // An upgrade that has begun includes new servers.
		err = c.StartNode(ctx, name)
	}
	if err != nil {
		return Node{}, err
	}
	return c.GetNode(name)
}

// ReplaceNode starts a node with the given name on new ports and an empty data
// directory, and waits until it is healthy. It does not stop the former process.
func (c *Cluster) ReplaceNode(ctx context.Context, name string) error {
	err := c.updateDescription(func(current *description) error {
		node, err := current.findNode(name)
		if err != nil {
			return err
		}
		current.Seeds = slices.DeleteFunc(current.Seeds, func(seed string) bool { return seed == node.Address })
		node.PID, node.DataDirectory, node.IsReplacement = 0, node.DataDirectory+".new", true
		return c.assignAddresses(current, node)
	})
	if err != nil {
		return err
	}
	return c.StartNode(ctx, name)
}

// StartNode starts a stopped node and waits until it serves. Full disks of the cluster do not fail it.
func (c *Cluster) StartNode(ctx context.Context, name string) error {
	if err := c.SpawnNode(ctx, name); err != nil {
		return err
	}
	return c.waitForHealthCheck(ctx, "/healthz?reads", []string{name})
}

// SpawnNode starts the process of each named node, unless it runs already.
func (c *Cluster) SpawnNode(ctx context.Context, names ...string) error {
	if err := c.startRelay(ctx); err != nil {
		return err
	}
	return c.spawnNodes(ctx, names...)
}

// StopNode stops a node cleanly.
func (c *Cluster) StopNode(ctx context.Context, name string) error {
	return c.stopNodes(ctx, syscall.SIGTERM, name)
}

// IsNodeRunning reports whether the node has a process, paused or not.
func (c *Cluster) IsNodeRunning(name string) bool {
	node, err := c.GetNode(name)
	return err == nil && isRunning(node.PID, node.getIdentifyingArgument())
}

// declareNode adds a node to current and returns its name.
func (c *Cluster) declareNode(current *description, role string) (string, error) {
	index := len(current.listNodes(role))
	node := Node{Name: fmt.Sprintf("%s-%d", role, index+1), Role: role}
	if racks := current.Options.Racks; len(racks) > 0 {
		node.Rack = racks[index%len(racks)]
	}
	node.DataDirectory = filepath.Join(c.directory, node.Name, "data")
	if err := c.assignAddresses(current, &node); err != nil {
		return "", err
	}
	current.Nodes = append(current.Nodes, node)
	return node.Name, nil
}

// assignAddresses gives node free ports, and makes a server a seed.
func (c *Cluster) assignAddresses(current *description, node *Node) error {
	addresses := []*string{&node.HTTPAddress}
	endpoints := []*Endpoint{&node.Peer}
	if node.Role == RoleServer {
		addresses = append(addresses, &node.Address)
	} else {
		endpoints = append(endpoints, &node.Raft)
	}
	for _, endpoint := range endpoints {
		addresses = append(addresses, &endpoint.Listen)
		if current.Options.Relay {
			addresses = append(addresses, &endpoint.Advertise)
		}
	}
	if err := c.ports.allocateAddresses(addresses...); err != nil {
		return err
	}
	if !current.Options.Relay {
		node.Peer.Advertise, node.Raft.Advertise = node.Peer.Listen, node.Raft.Listen
	}
	if node.Role == RoleServer {
		current.Seeds = append(current.Seeds, node.Address)
	} else {
		node.Address = node.Peer.Listen
	}
	return nil
}

func (c *Cluster) spawnNodes(ctx context.Context, names ...string) error {
	return c.updateDescription(func(current *description) error {
		for _, name := range names {
			node, err := current.findNode(name)
			if err != nil {
				return err
			}
			if isRunning(node.PID, node.getIdentifyingArgument()) {
				continue
			}
			if err := c.spawnProcess(ctx, current, node); err != nil {
				return fmt.Errorf("start %s: %w", name, err)
			}
		}
		return nil
	})
}

func (c *Cluster) spawnProcess(ctx context.Context, current *description, node *Node) error {
	ctx, cancel := context.WithTimeout(ctx, portReleaseTimeout)
	defer cancel()
	addresses := slices.DeleteFunc([]string{node.Address, node.Peer.Listen, node.HTTPAddress}, func(address string) bool { return address == "" })
	if err := waitUntil(ctx, func() error { return checkAddressesFree(addresses) }); err != nil {
		return err
	}
	if err := os.MkdirAll(cmp.Or(node.DataDirectory, filepath.Dir(c.GetLogPath(node.Name))), 0o755); err != nil {
		return err
	}
	options, arguments := c.getLaunchOptions(current), c.buildArguments(current, node)
	if !c.IsUpgraded(node.Name) {
		options.Executable = c.earlierExecutable
	}
	started, err := startChild(options, c.GetLogPath(node.Name), arguments)
	if err != nil {
		return err
	}
	node.PID = started.pid
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.children[node.Name] = append(c.children[node.Name], started)
	return nil
}

func (c *Cluster) stopNodes(ctx context.Context, signal syscall.Signal, names ...string) error {
	var group errgroup.Group
	stoppedPIDs := map[int]bool{}
	for _, name := range names {
		node, err := c.GetNode(name)
		if err != nil {
			return errors.Join(err, group.Wait())
		}
		stoppedPIDs[node.PID] = true
		group.Go(func() error {
			err := stopProcess(ctx, node.PID, node.getIdentifyingArgument(), signal)
			if started := c.getLastChild(name); err == nil && started != nil && started.pid == node.PID {
				<-started.exited
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return c.updateDescription(func(current *description) error {
		for _, name := range names {
			if node, err := current.findNode(name); err == nil && stoppedPIDs[node.PID] {
				node.PID = 0
			}
		}
		return nil
	})
}

func (c *Cluster) getLastChild(name string) *child {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if children := c.children[name]; len(children) > 0 {
		return children[len(children)-1]
	}
	return nil
}

// GetLogPath returns the file with the output of all processes of the node.
func (c *Cluster) GetLogPath(name string) string {
	return filepath.Join(c.directory, name, "node.log")
}

func (c *Cluster) getClockOffsetPath(name string) string {
	return filepath.Join(c.directory, name, "clock-offset")
}
