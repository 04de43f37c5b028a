package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"slices"
	"strings"
	"time"

	"al.essio.dev/pkg/shellescape"
	"github.com/spf13/cobra"

	"github.com/kobalt-grid/regiondb/internal/frontend/localcluster"
)

// clusterFlags are the flags of every cluster subcommand.
type clusterFlags struct {
	directory string
	timeout   time.Duration
}

func newClusterCommand() *cobra.Command {
	var f clusterFlags
	command := newCommandGroup("cluster", "Run a cluster of background processes on this machine")
	command.PersistentFlags().StringVar(&f.directory, "dir", "", "directory of the cluster's data, logs and cluster.json (required)")
	command.PersistentFlags().DurationVar(&f.timeout, "timeout", 2*time.Minute, "how long to wait for nodes to start or stop")
	cobra.CheckErr(command.MarkPersistentFlagRequired("dir"))

	type cluster = *localcluster.Cluster
	relay := &cobra.Command{Use: "relay", Hidden: true, RunE: func(command *cobra.Command, _ []string) error {
		loaded, err := localcluster.LoadCluster(f.directory)
		if err != nil {
			return err
		}
		return loaded.RunRelay(command.Context())
	}}
	command.AddCommand(
		f.newUpCommand(),
		f.newSubcommand("down", "Stop every node and keep the data", 0,
			func(ctx context.Context, c cluster, _ []string) error { return c.StopAll(ctx) }),
		f.newSubcommand("start-node NAME", "Start a stopped node again", 1,
			func(ctx context.Context, c cluster, names []string) error { return c.StartNode(ctx, names[0]) }),
		f.newSubcommand("stop-node NAME", "Stop one node cleanly", 1,
			func(ctx context.Context, c cluster, names []string) error { return c.StopNode(ctx, names[0]) }),
		f.newSubcommand("kill-node NAME", "End one node with SIGKILL, as in a crash", 1,
			func(_ context.Context, c cluster, names []string) error { return c.KillNode(names[0]) }),
		f.newSubcommand("add-server", "Create and start one more server", 0,
			func(ctx context.Context, c cluster, _ []string) error {
				node, err := c.AddServer(ctx)
				if err == nil {
					fmt.Fprintln(command.OutOrStdout(), node.Name)
				}
				return err
			}),
		f.newSubcommand("isolate NAME", "Cut a node off from all other nodes; clients still reach it", 1,
			func(ctx context.Context, c cluster, names []string) error { return c.IsolateNodes(ctx, names...) }),
		f.newSubcommand("heal", "End all cuts", 0,
			func(ctx context.Context, c cluster, _ []string) error { return c.RemoveCuts(ctx) }),
		relay,
	)
	return command
}

func (f *clusterFlags) newSubcommand(
	use, short string, argumentCount int, run func(context.Context, *localcluster.Cluster, []string) error,
) *cobra.Command {
	return &cobra.Command{
		Use: use, Short: short, Args: requireArguments(argumentCount, argumentCount),
		RunE: func(command *cobra.Command, arguments []string) error {
			cluster, err := localcluster.LoadCluster(f.directory)
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), f.timeout)
			defer cancel()
			return run(ctx, cluster, arguments)
		},
	}
}

func (f *clusterFlags) newUpCommand() *cobra.Command {
	options := localcluster.Options{Detach: true, Gateway: true}
	var direct bool
	var rackCount uint16
	command := &cobra.Command{
		Use:     "up",
		Short:   "Create a cluster, or restart the one in --dir with its data, addresses and options",
		Example: `  eval "$(regiondb cluster up --dir /tmp/regiondb)"`,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, cancel := context.WithTimeout(command.Context(), f.timeout)
			defer cancel()
			options.Directory, options.Relay, options.Racks = f.directory, !direct, localcluster.NameRacks(int(rackCount))
			if err := checkFixedOptions(command, options); err != nil {
				return err
			}
			cluster, err := localcluster.StartCluster(ctx, options)
			if err != nil {
				return err
			}
			seeds, scheme, output := cluster.GetSeeds(), "http", command.OutOrStdout()
			if command.Flags().Changed("servers") && len(seeds) != options.ServerCount {
				command.PrintErrf("warning: --servers is %d, but the cluster in %s has %d; cluster add-server adds one\n",
					options.ServerCount, f.directory, len(seeds))
			}
			fmt.Fprintf(output, "export REGIONDB_CLUSTER=%s\n", strings.Join(seeds[:min(3, len(seeds))], ","))
			nodes := cluster.ListNodes()
			first := nodes[slices.IndexFunc(nodes, func(node localcluster.Node) bool { return node.Address == seeds[0] })]
			postgresHost, postgresPort, _ := net.SplitHostPort(cluster.GetPostgresAddress())
			fmt.Fprintf(output, "export PGHOST=%s\nexport PGPORT=%s\nexport PGUSER=regiondb\nexport PGDATABASE=regiondb\n", postgresHost, postgresPort)
			if certificates := cluster.GetCertificateDirectory(); certificates != "" {
				scheme = "https"
				fmt.Fprintf(output, "export REGIONDB_CERTS=%s\n", shellescape.Quote(certificates))
				fmt.Fprintf(output, "export PGSSLMODE=verify-ca\nexport PGSSLROOTCERT=%[1]s/ca.crt\nexport PGSSLCERT=%[1]s/tls.crt\nexport PGSSLKEY=%[1]s/tls.key\n", shellescape.Quote(certificates))
			} else {
				fmt.Fprintf(output, "export BIGTABLE_EMULATOR_HOST=%s\n", cluster.GetGatewayAddress())
			}
			// Standard output is for eval, which would hide this line.
			command.PrintErrf("%d servers are ready; Bigtable gateway: %s; console: %s://%s/\n", len(seeds), cluster.GetGatewayAddress(), scheme, first.HTTPAddress)
			return nil
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.ServerCount, "servers", 5, "number of servers, at least 3")
	flags.IntVar(&options.CoordinatorCount, "coordinators", 3, "number of coordinators: 1, 3 or 5")
	flags.Uint16Var(&rackCount, "racks", 0, "assign the servers and the coordinators to this number of racks in turn")
	flags.IntVar(&options.MemoryMiB, "memory-mib", 0, "memory budget of each server (default 2048)")
	flags.BoolVar(&options.TLS, "tls", false, "create certificates in DIR/certs and require them on every port")
	flags.BoolVar(&direct, "direct", false, "connect nodes without the relay: faster writes, but isolate is unavailable")
	return command
}

// checkFixedOptions refuses a flag that contradicts how the existing cluster in options.Directory was created.
func checkFixedOptions(command *cobra.Command, options localcluster.Options) error {
	existing, err := localcluster.LoadCluster(options.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	stored := existing.GetOptions()
	for _, option := range []struct {
		flagName      string
		given, stored any
	}{
		{"coordinators", options.CoordinatorCount, stored.CoordinatorCount},
		{"racks", len(options.Racks), len(stored.Racks)},
		{"tls", options.TLS, stored.TLS},
		{"direct", !options.Relay, !stored.Relay},
	} {
		if command.Flags().Changed(option.flagName) && option.given != option.stored {
			return fmt.Errorf("--%s is %v, but the cluster in %s was created with %v; omit the flag, or use another --dir",
				option.flagName, option.given, options.Directory, option.stored)
		}
	}
	return nil
}
