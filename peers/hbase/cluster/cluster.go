// Package cluster runs ZooKeeper, HDFS and HBase as processes on loopback, and
// implements the benchmark's driver.Cluster and driver.Nodes for them. A server
// is a RegionServer and a DataNode, which share its memory and its faults.
package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
)

const (
	startTimeout = 3 * time.Minute
	pollInterval = 100 * time.Millisecond
)

// Options describe a cluster.
type Options struct {
	// ClassPath lists HBase's jars and this project's classes.
	ClassPath string
	// Directory is empty for a temporary one.
	Directory   string
	ServerCount int
	// MemoryMiB is the memory of each server.
	MemoryMiB int
	// Settings are NAME=VALUE pairs that override settings.properties.
	Settings []string
	// CollectorFlags and ServerFlags are JVM flags of each RegionServer.
	CollectorFlags, ServerFlags []string
}

// Cluster implements driver.Cluster and driver.Nodes.
type Cluster struct {
	options     Options
	isTemporary bool
	table       string

	zooKeeperPort, nameNodePort, masterPort, adminPort int
	// coordinators are ZooKeeper, the NameNode and the Master.
	coordinators []*process
	// admin runs AdminServer. It belongs to the benchmark, not to the cluster.
	admin *process

	mutex   sync.Mutex
	servers []*server
	// requestCounts holds the flushes and compactions that completed on request.
	requestCounts driver.Counters
}

// Start returns when every server is live.
func Start(ctx context.Context, options Options) (_ *Cluster, err error) {
	c := &Cluster{options: options, isTemporary: options.Directory == "", requestCounts: driver.Counters{driver.FlushCount: 0, driver.CompactionCount: 0}}
	if c.isTemporary {
		c.options.Directory, err = os.MkdirTemp("", "hbase-bench-")
		if err != nil {
			return nil, err
		}
	} else if entries, _ := os.ReadDir(options.Directory); len(entries) > 0 {
		return nil, fmt.Errorf("directory %s is not empty", options.Directory)
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := c.startDaemons(ctx); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) startDaemons(ctx context.Context) error {
	ports, err := findFreePorts(4 + c.options.ServerCount)
	if err != nil {
		return err
	}
	c.zooKeeperPort, c.nameNodePort, c.masterPort, c.adminPort = ports[0], ports[1], ports[2], ports[3]
	zooKeeper := c.newProcess("zookeeper", 0, "-Xmx512m", "org.apache.zookeeper.server.ZooKeeperServerMain", c.getPath("conf", "zoo.cfg"))
	nameNode := c.newProcess("namenode", 0, "-Xms1g", "-Xmx2g", "org.apache.hadoop.hdfs.server.namenode.NameNode")
	master := c.newProcess("master", c.masterPort, "-Xms1g", "-Xmx2g", "org.apache.hadoop.hbase.master.HMaster", "start")
	c.coordinators = []*process{zooKeeper, nameNode, master}
	c.admin = c.newProcess("admin", c.adminPort, "-Xmx1g", "regiondb.peer.AdminServer")
	var dataNodes, regionServers []*process
	for index, port := range ports[4:] {
		s := c.newServer(formatServerName(index), port)
		c.servers, dataNodes, regionServers = append(c.servers, s), append(dataNodes, s.dataNode), append(regionServers, s.regionServer)
	}
	if err := c.writeConfiguration(); err != nil {
		return err
	}
	if output, err := nameNode.newCommand("-format").CombinedOutput(); err != nil {
		return fmt.Errorf("format the NameNode: %w\n%s", err, output)
	}

	hdfs := append(dataNodes, nameNode, zooKeeper, c.admin)
	if err := startProcesses(hdfs...); err != nil {
		return err
	}
	if err := waitUntilReady(ctx, hdfs, func() error {
		var dataNodeCount int
		if err := c.callAdmin(ctx, "countDataNodes", adminRequest{}, &dataNodeCount); err != nil || dataNodeCount == c.options.ServerCount {
			return err
		}
		return fmt.Errorf("%d DataNodes are live, expected %d", dataNodeCount, c.options.ServerCount)
	}); err != nil {
		return err
	}
	if err := startProcesses(append(regionServers, master)...); err != nil {
		return err
	}
	return waitUntilReady(ctx, c.listProcesses(), func() error { return c.checkLive(ctx, c.servers...) })
}

// waitUntilReady polls checkReady, and fails early if one of the processes exits.
func waitUntilReady(ctx context.Context, processes []*process, checkReady func() error) error {
	for {
		err := checkReady()
		if err == nil {
			return nil
		}
		for _, p := range processes {
			if !p.isRunning() {
				const tailBytes = 3000
				log, err := os.ReadFile(p.getLogPath())
				return errors.Join(fmt.Errorf("%s exited; its log ends with:\n%s", p.name, log[max(0, len(log)-tailBytes):]), err)
			}
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return fmt.Errorf("wait for HBase: %w: %w", ctx.Err(), err)
		}
	}
}

func findFreePorts(count int) ([]int, error) {
	var ports []int
	for range count {
		listener, err := net.Listen("tcp4", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		defer listener.Close()
		ports = append(ports, listener.Addr().(*net.TCPAddr).Port)
	}
	return ports, nil
}

func (c *Cluster) listServers() []*server {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.servers)
}

// listProcesses leaves out the admin process.
func (c *Cluster) listProcesses() []*process {
	processes := slices.Clone(c.coordinators)
	for _, s := range c.listServers() {
		processes = append(processes, s.listProcesses()...)
	}
	return processes
}

// RunJavaClient runs the class GetLoad on the table with the given arguments.
func (c *Cluster) RunJavaClient(ctx context.Context, output io.Writer, arguments ...string) error {
	command := c.newProcess("client", 0, "-Xms4g", "-Xmx4g", "-XX:+UseZGC", "regiondb.peer.GetLoad", c.table).newCommand(arguments...)
	command.Stdout = output
	if err := command.Start(); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = command.Process.Kill() })()
	return command.Wait()
}

// GetClientEnvironment returns the variables with which java runs a client of the cluster.
func (c *Cluster) GetClientEnvironment() []string {
	client := c.newProcess("client", 0)
	return append(client.environment, "JDK_JAVA_OPTIONS="+strings.Join(slices.Concat(jvmFlags, client.arguments), " "))
}

// IsPageCacheExcluded implements driver.Cluster.
func (c *Cluster) IsPageCacheExcluded() bool { return false }

// GetGeneratorArguments implements driver.Cluster.
func (c *Cluster) GetGeneratorArguments() []string {
	return []string{"--master", "127.0.0.1:" + strconv.Itoa(c.masterPort)}
}

// Close kills the processes.
func (c *Cluster) Close() error {
	processes := c.listProcesses()
	if c.admin != nil {
		processes = append(processes, c.admin)
	}
	err := killProcesses(processes)
	if c.isTemporary {
		err = errors.Join(err, os.RemoveAll(c.options.Directory))
	}
	return err
}
