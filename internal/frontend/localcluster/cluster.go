// Package localcluster starts, stops and faults a cluster of processes on
// loopback. Each node is its own process and declares itself its own machine.
// The file cluster.json in the cluster's directory holds all state, so that
// separate commands can operate one cluster.
package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Options describe a cluster. When StartCluster restarts one, it keeps the stored
// options, except the executables, Detach, Gateway and a MemoryMiB other than zero.
type Options struct {
	Directory string `json:"-"`
	// Executable is the regiondb binary; the default is the running program.
	Executable string `json:"-"`
	// EarlierExecutable, unless empty, is a binary of the previous release. Each node
	// starts with it until SetUpgraded.
	EarlierExecutable string `json:"-"`
	// Detach lets the processes outlive the caller.
	Detach bool `json:"-"`
	// Gateway starts a gateway for the Bigtable API.
	Gateway bool `json:"-"`

	ServerCount int `json:"-"`
	// CoordinatorCount defaults to 3.
	CoordinatorCount int `json:"-"`
	// Racks are assigned to the servers in turn, and likewise to the coordinators.
	// A repeated name makes a rack larger.
	Racks []string `json:"racks,omitempty"`
	// MemoryMiB is each server's memory budget; zero selects the default.
	MemoryMiB       int  `json:"memory_mib,omitempty"`
	BypassPageCache bool `json:"bypass_page_cache,omitempty"`
	// Relay routes node-to-node traffic through a process that can cut it.
	Relay bool `json:"relay,omitempty"`
	TLS   bool `json:"tls,omitempty"`
	// ClockFaults enables SetClockOffset.
	ClockFaults bool     `json:"clock_faults,omitempty"`
	ServerFlags []string `json:"server_flags,omitempty"`
	// Environment holds further variables of each process, as NAME=VALUE.
	Environment []string `json:"environment,omitempty"`
}

// Cluster operates one local cluster. It is safe for concurrent use.
type Cluster struct {
	directory   string
	executable  string
	detach      bool
	description atomic.Pointer[description]
	ports       portAllocator // guarded by the lock of updateDescription

	earlierExecutable string
	upgradedNodes     sync.Map // from name to bool

	mutex    sync.Mutex
	children map[string][]*child
}

// StartCluster creates the cluster, or restarts the one in options.Directory. It returns
// when every server is live and every region is open.
func StartCluster(ctx context.Context, options Options) (*Cluster, error) {
	cluster, err := newCluster(options)
	if err != nil {
		return nil, err
	}
	existing, err := readDescription(cluster.directory)
	if errors.Is(err, fs.ErrNotExist) {
		existing, err = cluster.createDescription(options)
	}
	if err != nil {
		return nil, err
	}
	cluster.description.Store(existing)
	if err := cluster.checkPortsOfStoppedNodes(ctx); err != nil {
		return nil, err
	}
	if err := cluster.setMemoryBudget(options.MemoryMiB); err != nil {
		return nil, err
	}
	err = cluster.startAll(ctx)
	if err == nil && options.Gateway {
		err = cluster.startGateway(ctx)
	}
	if err != nil {
		if !existing.Bootstrapped || !options.Detach {
			err = errors.Join(err, cluster.KillAll())
		}
		return nil, err
	}
	return cluster, nil
}

// checkPortsOfStoppedNodes keeps the nodes of a copy of the directory, which have the same ports, from passing for this cluster's.
func (c *Cluster) checkPortsOfStoppedNodes(ctx context.Context) error {
	// A killed process keeps its ports until its last thread has exited.
	const exitTimeout = 3 * time.Second
	ctx, cancel := context.WithTimeout(ctx, exitTimeout)
	defer cancel()
	for _, node := range c.ListNodes() {
		if c.IsNodeRunning(node.Name) {
			continue
		}
		if err := waitUntil(ctx, func() error { return checkAddressesFree([]string{node.HTTPAddress}) }); err != nil {
			return fmt.Errorf("a port of %s is in use; if a copy of %s runs, stop it first: %w", node.Name, c.directory, err)
		}
	}
	return nil
}

// LoadCluster returns the cluster in directory. Processes that it starts are detached.
func LoadCluster(directory string) (*Cluster, error) {
	cluster, err := newCluster(Options{Directory: directory, Detach: true})
	if err != nil {
		return nil, err
	}
	existing, err := readDescription(cluster.directory)
	if err != nil {
		return nil, err
	}
	cluster.description.Store(existing)
	return cluster, nil
}

func newCluster(options Options) (*Cluster, error) {
	directory, err := filepath.Abs(options.Directory)
	if err != nil {
		return nil, err
	}
	executable := options.Executable
	if executable == "" {
		executable, err = os.Executable()
		if err != nil {
			return nil, err
		}
	}
	return &Cluster{
		directory: directory, executable: executable, earlierExecutable: options.EarlierExecutable,
		detach: options.Detach, children: map[string][]*child{},
	}, nil
}

func (c *Cluster) createDescription(options Options) (*description, error) {
	options.CoordinatorCount = cmp.Or(options.CoordinatorCount, 3)
	if options.ServerCount < 3 {
		return nil, fmt.Errorf("server count is %d, expected at least 3: every write is stored on three servers", options.ServerCount)
	}
	if !slices.Contains([]int{1, 3, 5}, options.CoordinatorCount) {
		return nil, fmt.Errorf("coordinator count is %d, expected 1, 3 or 5", options.CoordinatorCount)
	}
	if err := os.MkdirAll(c.directory, 0o755); err != nil {
		return nil, err
	}
	created := &description{Version: descriptionVersion, Options: options}
	if options.Relay {
		if err := c.ports.allocateAddresses(&created.RelayAddress); err != nil {
			return nil, err
		}
	}
	for index := range options.ServerCount + options.CoordinatorCount {
		role := RoleServer
		if index >= options.ServerCount {
			role = RoleCoordinator
		}
		if _, err := c.declareNode(created, role); err != nil {
			return nil, err
		}
	}
	if options.TLS {
		if err := c.createCertificates(); err != nil {
			return nil, err
		}
	}
	return created, writeDescription(c.directory, created)
}

func (c *Cluster) startAll(ctx context.Context) error {
	if err := c.startRelay(ctx); err != nil {
		return err
	}
	current := c.description.Load()
	names, serverNames := listNames(current.listNodes(RoleCoordinator)), listNames(current.listNodes(RoleServer))
	if current.Bootstrapped {
		err := c.spawnNodes(ctx, names...)
		if err == nil {
			err = c.WaitUntilHealthy(ctx, names...)
		}
		if err == nil {
			serverNames, err = c.selectRegisteredServers(ctx)
		}
		if err != nil {
			return err
		}
	}
	names = append(names, serverNames...)
	if err := c.spawnNodes(ctx, names...); err != nil {
		return err
	}
	if err := c.waitForHealthCheck(ctx, "/healthz?reads", names); err != nil {
		return err
	}
	err := c.updateDescription(func(current *description) error {
		current.Bootstrapped = true
		return nil
	})
	if err != nil {
		return err
	}
	return c.waitUntilAvailable(ctx, names)
}

// StopAll stops the cluster cleanly: the servers before the coordinators, which
// they need to close their logs. It kills what still runs when ctx ends.
func (c *Cluster) StopAll(ctx context.Context) error {
	return c.stopProcesses(ctx, syscall.SIGTERM)
}

// KillAll sends SIGKILL to every process of the cluster.
func (c *Cluster) KillAll() error {
	return c.stopProcesses(context.Background(), syscall.SIGKILL)
}

func (c *Cluster) stopProcesses(ctx context.Context, signal syscall.Signal) error {
	current := c.description.Load()
	var gatewayErr error
	if current.Gateway != nil {
		gatewayErr = c.stopNodes(ctx, signal, GatewayName)
	}
	return errors.Join(
		gatewayErr,
		c.stopNodes(ctx, signal, listNames(current.listNodes(RoleServer))...),
		c.stopNodes(ctx, signal, listNames(current.listNodes(RoleCoordinator))...),
		c.updateDescription(func(current *description) error {
			c.ports.releaseBlocks()
			pid := current.RelayPID
			current.RelayPID = 0
			return stopProcess(ctx, pid, c.directory, syscall.SIGKILL)
		}),
	)
}

// GetSeeds returns the client addresses of the servers.
func (c *Cluster) GetSeeds() []string {
	return slices.Clone(c.description.Load().Seeds)
}

// ListNodes returns the servers and the coordinators.
func (c *Cluster) ListNodes() []Node {
	return slices.Clone(c.description.Load().Nodes)
}

// GetNode returns the node with the given name.
func (c *Cluster) GetNode(name string) (Node, error) {
	node, err := c.description.Load().findNode(name)
	if err != nil {
		return Node{}, err
	}
	return *node, nil
}

// GetUsage sums over the processes that this Cluster value started for the node.
func (c *Cluster) GetUsage(name string) (Usage, error) {
	c.mutex.Lock()
	children := c.children[name]
	c.mutex.Unlock()
	if len(children) == 0 {
		return Usage{}, fmt.Errorf("get usage of %q: this program started no process for it", name)
	}
	var total Usage
	for _, started := range children {
		usage := started.getUsage()
		total.CPUSeconds += usage.CPUSeconds
		total.PeakRSSBytes = max(total.PeakRSSBytes, usage.PeakRSSBytes)
	}
	return total, nil
}

func (c *Cluster) getLaunchOptions(current *description) Options {
	options := current.Options
	options.Executable, options.Detach = c.executable, c.detach
	options.ServerCount = len(current.Seeds)
	return options
}

func listNames(nodes []Node) []string {
	names := make([]string, len(nodes))
	for index, node := range nodes {
		names[index] = node.Name
	}
	return names
}
