// Command cassandra runs the workloads of regiondb bench on Apache Cassandra.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/testing/bench"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

const replicationFactor = 3

type options struct {
	peerDirectory, dataDirectory, workloadPath string
	heapMiB, sessionCount                      int
	settings, collectorFlags, serverFlags      []string
	tableOptions                               []string
	readSpeculationDelay, jitWarmupDuration    time.Duration
	timerSlack                                 time.Duration
}

// backend implements bench.Backend.
type backend struct {
	options
	command *cobra.Command
}

func (b *backend) OpenCluster(ctx context.Context, w *workload.Workload) (driver.Cluster, error) {
	flags := b.command.Flags()
	switch {
	case flags.Changed("echo") || flags.Changed("echo-fraction"):
		return nil, errors.New("--echo and --echo-fraction are unsupported: Cassandra has no echo request")
	case w.Cluster.Servers < replicationFactor:
		return nil, fmt.Errorf("cluster.servers=%d, expected at least %d", w.Cluster.Servers, replicationFactor)
	case slices.ContainsFunc(w.Faults, func(fault workload.Fault) bool { return fault.Action == workload.ResetClients }):
		return nil, errors.New("the fault reset_clients is unsupported: sessions stay open for the whole benchmark")
	}
	b.workloadPath = flags.Lookup("workload").Value.String()
	return startCluster(ctx, b.options, w)
}

func (b *backend) OpenStore(context.Context) (driver.Store, error) {
	w, err := workload.Load(b.workloadPath)
	if err != nil {
		return nil, err
	}
	generatorCount, err := b.command.Flags().GetInt("generators")
	if err != nil {
		return nil, err
	}
	if b.sessionCount == 0 {
		b.sessionCount = w.Clients
	}
	return newStore(w, (b.sessionCount+generatorCount-1)/generatorCount, b.readSpeculationDelay), nil
}

func (b *backend) OpenFleetNetwork(string) (transport.Network, error) {
	return nil, errors.New("--listen and --leader are unsupported: Cassandra listens on loopback only")
}

func main() {
	b := &backend{}
	b.command = bench.NewCommand(b)
	b.command.SilenceUsage = true
	flags := b.command.Flags()
	flags.StringVar(&b.peerDirectory, "peer-directory", "", "the `DIRECTORY` that contains conf and target")
	flags.StringVar(&b.dataDirectory, "dir", "", "keep the cluster's data and logs in this new `DIRECTORY` (default: a temporary one)")
	flags.IntVar(&b.heapMiB, "heap-mib", 4096, "heap size of each node")
	flags.IntVar(&b.sessionCount, "sessions", 4, "`COUNT` of driver sessions over all generators; 0 is one per client")
	flags.StringArrayVar(&b.settings, "set", nil, "override a setting of conf/cassandra.yaml with `NAME=VALUE`; repeatable")
	flags.StringSliceVar(&b.collectorFlags, "collector", []string{"-XX:+UseShenandoahGC", "-XX:ConcGCThreads=2"}, "JVM `FLAGS` that select the garbage collector")
	flags.StringArrayVar(&b.serverFlags, "server-flag", nil, "pass `FLAG` to each node's JVM; repeatable")
	flags.StringArrayVar(&b.tableOptions, "table-option", nil, "override an option of the table with `NAME=VALUE` in CQL; repeatable")
	flags.DurationVar(&b.readSpeculationDelay, "speculation-delay", 4*time.Millisecond, "delay of the driver's speculative executions of a single-row read; 0 disables all speculative executions")
	flags.DurationVar(&b.jitWarmupDuration, "jit-warmup", 15*time.Second, "minimum duration of the closed-loop reads that precede the warm-up")
	flags.DurationVar(&b.timerSlack, "timer-slack", 500*time.Microsecond, "timer slack of the nodes; a larger one makes Cassandra's idle workers poll less often")
	flags.StringVar(&b.workloadPath, "generator-workload", "", "the workload `FILE`, for a generator")
	flags.Lookup("generator-workload").Hidden = true

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	context.AfterFunc(ctx, stop)
	if b.command.ExecuteContext(ctx) != nil {
		os.Exit(1)
	}
}
