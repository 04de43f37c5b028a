// Command hbase runs the workloads of regiondb bench on Apache HBase. The script
// bench builds and starts it.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/testing/bench"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
	"github.com/kobalt-grid/regiondb/peers/hbase/client"
	"github.com/kobalt-grid/regiondb/peers/hbase/cluster"
)

const (
	defaultMemoryMiB = 8192
	minMemoryMiB     = 1024
	// minServerCount is the replication factor of HDFS.
	minServerCount = 3
)

// backend implements bench.Backend.
type backend struct {
	command       *cobra.Command
	options       cluster.Options
	masterAddress string
	isCrossCheck  bool
}

func (b *backend) OpenCluster(ctx context.Context, w *workload.Workload) (driver.Cluster, error) {
	b.options.ServerCount = w.Cluster.Servers
	b.options.MemoryMiB = cmp.Or(b.options.MemoryMiB, w.Cluster.MemoryMiBPerServer, defaultMemoryMiB)
	flags := b.command.Flags()
	switch {
	case flags.Changed("echo") || flags.Changed("echo-fraction"):
		return nil, errors.New("--echo and --echo-fraction are unsupported: HBase has no echo request")
	case b.options.ServerCount < minServerCount:
		return nil, fmt.Errorf("cluster.servers=%d, expected at least %d", b.options.ServerCount, minServerCount)
	case b.options.MemoryMiB < minMemoryMiB:
		return nil, fmt.Errorf("a server has %d MiB, expected at least %d; set --memory-mib", b.options.MemoryMiB, minMemoryMiB)
	}
	for _, setting := range b.options.Settings {
		if !strings.Contains(setting, "=") {
			return nil, fmt.Errorf("--set=%q, expected NAME=VALUE", setting)
		}
	}
	started, err := cluster.Start(ctx, b.options)
	if err != nil || !b.isCrossCheck {
		return started, err
	}
	rateScale, err := flags.GetFloat64("rate-scale")
	return crossCheckedCluster{started, ctx, w.ScaleRates(rateScale)}, err
}

func (b *backend) OpenStore(context.Context) (driver.Store, error) {
	return &client.Store{MasterAddress: b.masterAddress}, nil
}

func (b *backend) OpenFleetNetwork(string) (transport.Network, error) {
	return nil, errors.New("--listen and --leader are unsupported: HBase listens on loopback only")
}

func newCommand() *cobra.Command {
	b := &backend{}
	b.command = bench.NewCommand(b)
	b.command.SilenceUsage = true
	flags := b.command.Flags()
	flags.StringVar(&b.options.Directory, "dir", "", "keep the cluster's data and logs in this new `DIRECTORY` (default: a temporary one)")
	flags.IntVar(&b.options.MemoryMiB, "memory-mib", 0, fmt.Sprintf("memory of a RegionServer plus its DataNode (default: the workload's, or %d)", defaultMemoryMiB))
	flags.StringArrayVar(&b.options.Settings, "set", nil, "override a setting of cluster/settings.properties with `NAME=VALUE`; repeatable")
	flags.StringSliceVar(&b.options.CollectorFlags, "collector", []string{"-XX:+UseG1GC", "-XX:MaxGCPauseMillis=20"}, "JVM `FLAGS` that select the RegionServers' garbage collector")
	flags.StringArrayVar(&b.options.ServerFlags, "server-flag", nil, "pass `FLAG` to each RegionServer's JVM; repeatable")
	flags.BoolVar(&b.isCrossCheck, "cross-check", false, "afterwards, send uniform gets at the same rate with HBase's Java client")
	flags.StringVar(&b.masterAddress, "master", "", "the Master's `HOST:PORT`, for a generator")
	flags.Lookup("master").Hidden = true
	b.options.ClassPath = os.Getenv("CLASSPATH")
	b.command.AddCommand(&cobra.Command{
		Use: "exec -- COMMAND...", Short: "Run a command as a client of a small temporary cluster",
		Args: cobra.MinimumNArgs(1), RunE: runWithCluster,
	})
	return b.command
}

func runWithCluster(command *cobra.Command, arguments []string) error {
	started, err := cluster.Start(command.Context(), cluster.Options{
		ClassPath: os.Getenv("CLASSPATH"), ServerCount: minServerCount, MemoryMiB: 2 * minMemoryMiB,
		// HBase's default timeouts, and the log retention that a migration needs.
		Settings: []string{"zookeeper.session.timeout=90000", "dfs.client.socket-timeout=60000", "hbase.master.logcleaner.ttl=604800000"},
	})
	if err != nil {
		return err
	}
	child := exec.CommandContext(command.Context(), arguments[0], arguments[1:]...)
	child.Cancel = func() error { return child.Process.Signal(syscall.SIGTERM) }
	child.Env, child.Stdout, child.Stderr = append(os.Environ(), started.GetClientEnvironment()...), os.Stdout, os.Stderr
	return errors.Join(child.Run(), started.Close())
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	context.AfterFunc(ctx, stop)
	if newCommand().ExecuteContext(ctx) != nil {
		os.Exit(1)
	}
}
