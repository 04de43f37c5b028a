package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/kobalt-grid/regiondb/internal/testing/verify"
	"github.com/kobalt-grid/regiondb/internal/testing/verify/load"
)

func newVerifyCommand() *cobra.Command {
	var options verify.Options
	var connection connectionFlags
	var reportPath, apiName string
	command := &cobra.Command{
		Use:   "verify",
		Short: "Record a load under random faults and check every promise",
		Long: `Starts a local cluster, records every call and reply of concurrent clients while
seeded faults hit servers and coordinators, and checks the history against the
promises in docs/guarantees.md. After a violation it keeps the history and the
nodes' logs, and exits with status 1.

With --cluster it loads a new table of an existing cluster, and moves, splits,
merges, flushes and compacts that table's regions. Node faults are then up to you.
List every server, so that each is probed for stale reads. REGIONDB_CLUSTER is
ignored.`,
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.DurationVar(&options.Duration, "duration", time.Minute, "time during which faults begin")
	flags.Uint64Var(&options.Load.Seed, "seed", 0, "seed of the operations and faults (default: a random one)")
	flags.StringSliceVar(&options.FaultNames, "faults", nil, "inject only these kinds, `KIND[,KIND...]` (default: all)")
	flags.StringVar(&reportPath, "report", "", "write the JSON report to `FILE`")
	flags.StringVar(&apiName, "api", "native", "API of the reads and writes: native or bigtable")
	flags.StringVar(&options.Directory, "dir", "", "keep the history and the nodes' data and logs in this new `DIRECTORY` (default: a temporary one)")
	flags.DurationVar(&options.FinalReadTimeout, "final-read-timeout", 5*time.Minute, "how long to wait for the cluster after the load, to read every row")
	flags.StringVar(&connection.cluster, "cluster", "", "use the cluster of these servers, `HOST:PORT[,HOST:PORT...]`, instead of starting one")
	flags.StringVar(&connection.certificateDirectory, "certs", "", "with --cluster: use TLS with the administrator's certificates in `DIRECTORY`")
	flags.StringVar(&options.Load.GatewayAddress, "gateway", "", "with --cluster and --api bigtable: also use the gateway at `HOST:PORT`")
	flags.StringVar(&options.EarlierExecutable, "upgrade-from", "", "start with this earlier `BINARY`, and upgrade, roll back and finalize between and during the faults")
	command.MarkFlagsMutuallyExclusive("cluster", "faults")
	command.MarkFlagsMutuallyExclusive("cluster", "upgrade-from")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		switch {
		case options.Duration <= 0:
			return fmt.Errorf("--duration is %v, expected a positive duration", options.Duration)
		case apiName != "native" && apiName != "bigtable":
			return fmt.Errorf("--api is %q, expected native or bigtable", apiName)
		case flags.Changed("gateway") && (apiName != "bigtable" || !flags.Changed("cluster")):
			return errors.New("--gateway needs --cluster and --api bigtable")
		case flags.Changed("cluster"):
			options.Load.Client, err = connection.getConfig()
			if err != nil {
				return err
			}
			defer connection.startCertificateReload(command)()
		case flags.Changed("certs"):
			return errors.New("--certs needs --cluster")
		}
		if apiName == "bigtable" {
			options.Load.OpenStore = load.OpenBigtableStore
		}
		if !flags.Changed("seed") {
			options.Load.Seed = uint64(rand.Uint32())
		}
		return runVerify(command, options, reportPath)
	}
	return command
}

func runVerify(command *cobra.Command, options verify.Options, reportPath string) error {
	fmt.Fprintf(command.OutOrStdout(), "seed %d, running for %v\n", options.Load.Seed, options.Duration)
	report, err := verify.Run(command.Context(), options)
	if err != nil {
		return err
	}
	report.WriteSummary(command.OutOrStdout())
	if reportPath != "" {
		content, err := json.MarshalIndent(report, "", "  ")
		if err != nil {
			return err
		}
		if err := os.WriteFile(reportPath, append(content, '\n'), 0o644); err != nil {
			return err
		}
	}
	if report.ViolationCount > 0 {
		return fmt.Errorf("seed %d has %d violations; the history is in %s", report.Seed, report.ViolationCount, report.Directory)
	}
	return nil
}
