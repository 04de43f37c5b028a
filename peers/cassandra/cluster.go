package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/dataset"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

const (
	waitTimeout          = 3 * time.Minute
	pollInterval         = 200 * time.Millisecond
	jitWarmupConcurrency = 16
)

// cluster implements driver.Cluster and driver.Nodes.
type cluster struct {
	options
	workload    *workload.Workload
	isTemporary bool
	nodes       []*node
	splitKeys   [][]byte
}

func startCluster(ctx context.Context, o options, w *workload.Workload) (_ driver.Cluster, err error) {
	c := &cluster{options: o, workload: w, isTemporary: o.dataDirectory == ""}
	if c.isTemporary {
		c.dataDirectory, err = os.MkdirTemp("", "cassandra-bench-")
	} else if entries, _ := os.ReadDir(o.dataDirectory); len(entries) > 0 {
		err = fmt.Errorf("--dir=%s is not empty", o.dataDirectory)
	} else {
		c.dataDirectory, err = filepath.Abs(o.dataDirectory)
	}
	if err != nil {
		return nil, err
	}
	for index := range w.Cluster.Servers {
		n, err := startNode(c.options, index, w.Cluster.Servers)
		if err != nil {
			return nil, errors.Join(err, c.Close())
		}
		c.nodes = append(c.nodes, n)
	}
	if err := c.waitUntil(ctx, func(state nodeState) bool {
		return len(state.LiveAddresses) == len(c.nodes) && state.TokenCount == len(c.nodes)
	}); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// waitUntil polls until the state of every node satisfies isReady, and fails early if a node exits.
func (c *cluster) waitUntil(ctx context.Context, isReady func(nodeState) bool) error {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	for {
		for _, n := range c.nodes {
			if n.hasExited() {
				log, _ := os.ReadFile(n.logPath)
				return fmt.Errorf("%s exited; its log ends with:\n%s", n.name, log[max(0, len(log)-3000):])
			}
		}
		states, err := c.callAllNodes(ctx, "getState")
		if err == nil && !slices.ContainsFunc(states, func(state nodeState) bool { return !isReady(state) }) {
			return nil
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return errors.Join(fmt.Errorf("wait for Cassandra, states=%v: %w", states, ctx.Err()), err)
		}
	}
}

// callAllNodes returns an empty state for each killed or paused node.
func (c *cluster) callAllNodes(ctx context.Context, method string) ([]nodeState, error) {
	states := make([]nodeState, len(c.nodes))
	var group errgroup.Group
	for index, n := range c.nodes {
		if n.isResponsive() {
			group.Go(func() (err error) {
				states[index], err = callAdmin(ctx, n.address, method, nil)
				return err
			})
		}
	}
	return states, group.Wait()
}

// CreateTable ignores the name, because the cluster is private to the benchmark.
func (c *cluster) CreateTable(ctx context.Context, _ string, splitKeys [][]byte) error {
	c.splitKeys = splitKeys
	session, err := openSession(len(c.nodes), "")
	if err != nil {
		return err
	}
	defer session.Close()
	var columnDefinitions string
	for _, qualifier := range dataset.New(c.workload).Qualifiers {
		columnDefinitions += string(qualifier) + " blob, "
	}
	statements := []string{
		fmt.Sprintf("CREATE KEYSPACE bench WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': %d}", replicationFactor),
		fmt.Sprintf(`CREATE TABLE bench.readings (meter int, suffix blob, %s PRIMARY KEY (meter, suffix))
			WITH CLUSTERING ORDER BY (suffix DESC) AND speculative_retry = 'MAX(50p,2ms)' AND read_repair = 'NONE'
			AND compression = {'enabled': false}
			AND compaction = {'class': 'UnifiedCompactionStrategy', 'scaling_parameters': 'L10'}`,
			columnDefinitions),
	}
	for _, option := range c.tableOptions {
		statements = append(statements, "ALTER TABLE bench.readings WITH "+option)
	}
	for _, statement := range statements {
		if err := session.Query(statement).Idempotent(false).ExecContext(ctx); err != nil {
			return err
		}
	}
	return c.waitUntil(ctx, func(state nodeState) bool { return state.Counters != nil })
}

// ListRegions returns nominal regions with arbitrary servers, because Cassandra places partitions by hash.
func (c *cluster) ListRegions(context.Context) ([]driver.Region, error) {
	bounds := slices.Concat([][]byte{nil}, c.splitKeys, [][]byte{nil})
	regions := make([]driver.Region, len(bounds)-1)
	for index := range regions {
		regions[index] = driver.Region{StartKey: bounds[index], EndKey: bounds[index+1], Server: c.nodes[index%len(c.nodes)].name}
	}
	return regions, nil
}

func (c *cluster) FlushTable(ctx context.Context) error {
	_, err := c.callAllNodes(ctx, "flushTable")
	return err
}

// SetPaused also runs the JIT warm-up when the benchmark resumes the balancer, which ends the preload.
func (c *cluster) SetPaused(ctx context.Context, isCompactionPaused, isBalancerPaused bool) error {
	method := "enableCompaction"
	if isCompactionPaused {
		method = "disableCompaction"
	}
	if _, err := c.callAllNodes(ctx, method); err != nil || isBalancerPaused {
		return err
	}
	return c.warmUpReadPath(ctx)
}

// warmUpReadPath sends closed-loop reads for jitWarmupDuration, and until no compaction is pending.
// Open-loop traffic on interpreted code would build a backlog that speculation amplifies.
func (c *cluster) warmUpReadPath(ctx context.Context) error {
	start, data := time.Now(), dataset.New(c.workload)
	opened, err := newStore(c.workload, 1, 0).OpenClient("")
	if err != nil {
		return err
	}
	defer opened.(*client).session.Close()
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	discardRow := func([]byte, []driver.Cell) {}
	for range jitWarmupConcurrency {
		workers.Go(func() {
			for requestCount := 0; ctx.Err() == nil; requestCount++ {
				meter := rand.IntN(data.Meters)
				key := data.AppendKey(nil, dataset.Row{Meter: meter, Reading: rand.IntN(data.ReadingsPerMeter + 1)})
				statusKey := data.AppendKey(nil, dataset.Row{Meter: meter, Reading: dataset.Status})
				switch requestCount % 10 {
				case 0:
					_ = opened.Scan(ctx, driver.Scan{Start: key, Limit: data.ReadingsPerMeter + 1}, discardRow)
				case 1, 2:
					_ = opened.Scan(ctx, driver.Scan{Start: key[:prefixBytes], End: statusKey, Reverse: true, Limit: 1}, discardRow)
				case 3:
					_ = opened.Get(ctx, statusKey, nil, discardRow)
				default:
					_ = opened.Get(ctx, key, nil, discardRow)
				}
			}
		})
	}
	err = c.waitUntil(ctx, func(state nodeState) bool {
		return time.Since(start) >= c.jitWarmupDuration && state.PendingCompactionCount == 0
	})
	fmt.Fprintf(os.Stderr, "%s the JIT warm-up and the compactions took %.0f s\n", time.Now().Format(time.TimeOnly), time.Since(start).Seconds())
	return err
}

// GetStatus reports a node as live if it is neither killed nor paused, and no responsive node's gossip marks it down.
func (c *cluster) GetStatus(ctx context.Context) (status driver.Status, err error) {
	states, err := c.callAllNodes(ctx, "getState")
	for _, n := range c.nodes {
		isConvicted := slices.ContainsFunc(states, func(state nodeState) bool {
			return state.LiveAddresses != nil && !slices.Contains(state.LiveAddresses, n.address)
		})
		status.Servers = append(status.Servers, driver.Server{Name: n.name, IsLive: n.isResponsive() && !isConvicted})
	}
	return status, err
}

func (c *cluster) GetCounters(ctx context.Context) map[string]driver.Counters {
	result := map[string]driver.Counters{}
	for _, n := range c.nodes {
		if n.hasExited() {
			result[n.name] = driver.Counters{driver.CPUSeconds: (n.command.ProcessState.UserTime() + n.command.ProcessState.SystemTime()).Seconds()}
		} else if process, err := procfs.NewProc(n.command.Process.Pid); err == nil {
			if stat, err := process.Stat(); err == nil {
				result[n.name] = driver.Counters{driver.CPUSeconds: stat.CPUTime(), driver.RSSBytes: float64(stat.ResidentMemory())}
			}
		}
	}
	states, _ := c.callAllNodes(ctx, "getState") // A node that does not answer has no counters.
	for index, state := range states {
		if counters := result[c.nodes[index].name]; counters != nil {
			for counter, value := range state.Counters {
				counters[counter] = value
			}
		}
	}
	return result
}

func (c *cluster) GetGeneratorArguments() []string {
	return []string{
		"--generator-workload", c.workloadPath, "--sessions", strconv.Itoa(c.sessionCount),
		"--speculation-delay", c.readSpeculationDelay.String(),
	}
}

func (c *cluster) Close() error {
	for _, n := range c.nodes {
		_ = n.command.Process.Kill() // It fails only if the process has exited.
	}
	for _, n := range c.nodes {
		<-n.exited
	}
	if c.isTemporary {
		return os.RemoveAll(c.dataDirectory)
	}
	return nil
}

func (c *cluster) signalNode(name string, signal syscall.Signal) error {
	for _, n := range c.nodes {
		if n.name == name {
			n.isPaused.Store(signal != syscall.SIGCONT)
			return n.command.Process.Signal(signal)
		}
	}
	return fmt.Errorf("no node is named %q", name)
}

func (c *cluster) KillNode(name string) error   { return c.signalNode(name, syscall.SIGKILL) }
func (c *cluster) PauseNode(name string) error  { return c.signalNode(name, syscall.SIGSTOP) }
func (c *cluster) ResumeNode(name string) error { return c.signalNode(name, syscall.SIGCONT) }
func (c *cluster) GetNodes() driver.Nodes       { return c }
func (c *cluster) IsPageCacheExcluded() bool    { return false }

// FlushRegion and CompactRegion do nothing: Cassandra flushes whole tables, on its own triggers.
func (c *cluster) FlushRegion(context.Context, []byte) error   { return nil }
func (c *cluster) CompactRegion(context.Context, []byte) error { return nil }

func (c *cluster) MoveRegion(context.Context, []byte) error  { return errors.ErrUnsupported }
func (c *cluster) SplitRegion(context.Context, []byte) error { return errors.ErrUnsupported }
func (c *cluster) MergeRegion(context.Context, []byte) error { return errors.ErrUnsupported }
func (c *cluster) DrainServer(context.Context, string) error { return errors.ErrUnsupported }
func (c *cluster) WipeNode(string) error                     { return errors.ErrUnsupported }
func (c *cluster) StartNode(context.Context, string) error   { return errors.ErrUnsupported }
func (c *cluster) IsolateNode(context.Context, string) error { return errors.ErrUnsupported }
func (c *cluster) HealNode(context.Context, string) error    { return errors.ErrUnsupported }
func (c *cluster) AddServer(context.Context) (string, error) { return "", errors.ErrUnsupported }
