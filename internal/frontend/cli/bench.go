package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/kobalt-grid/regiondb/internal/frontend/localcluster"
	"github.com/kobalt-grid/regiondb/internal/network/security"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/testing/bench"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/gateway"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/native"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

// benchBackend implements bench.Backend. It ignores REGIONDB_CLUSTER, so that a
// benchmark loads an existing cluster only when its command line says so.
type benchBackend struct {
	target          native.Target
	local           localcluster.Options
	isInsecure      bool
	apiName         string
	changeRetention *time.Duration
}

func newBenchCommand() *cobra.Command {
	backend := &benchBackend{}
	command := bench.NewCommand(backend)
	flags := command.Flags()
	backend.changeRetention = addChangeRetentionFlag(command)
	flags.StringSliceVar(&backend.target.Seeds, "cluster", nil, "use the cluster of these servers, `HOST:PORT[,HOST:PORT...]`, instead of starting one")
	flags.StringVar(&backend.target.CertificateDirectory, "certs", "", "with --cluster: use TLS with the certificates in `DIRECTORY` (a node's, with --listen)")
	flags.StringVar(&backend.apiName, "api", "native", "API of the traffic: native, or bigtable for gRPC and a gateway per generator")
	flags.BoolVar(&backend.isInsecure, "insecure", false, "allow --listen beyond loopback without TLS")
	flags.BoolVar(&backend.local.TLS, "tls", false, "start the local cluster with TLS")
	flags.StringVar(&backend.local.Directory, "dir", "", "keep the local cluster's data and logs in this new `DIRECTORY` (default: a temporary one)")
	flags.StringArrayVar(&backend.local.ServerFlags, "server-flag", nil, "pass `FLAG` to each server of the local cluster; repeatable")
	flags.StringVar(&backend.local.EarlierExecutable, "upgrade-from", "", "start the local cluster with this earlier `BINARY`; a rolling_restart upgrades and finalizes it")
	for _, localFlag := range []string{"upgrade-from", "tls", "dir", "server-flag"} {
		command.MarkFlagsMutuallyExclusive("cluster", localFlag)
	}
	command.PreRunE = func(*cobra.Command, []string) error {
		if backend.apiName != "native" && !backend.UsesGateways() {
			return fmt.Errorf("--api is %q, expected native or bigtable", backend.apiName)
		}
		return nil
	}
	return command
}

// UsesGateways implements bench.CallbackBackend.
func (b *benchBackend) UsesGateways() bool { return b.apiName == "bigtable" }

func (b *benchBackend) OpenCluster(ctx context.Context, w *workload.Workload) (driver.Cluster, error) {
	if len(b.target.Seeds) > 0 {
		cluster, err := native.Attach(ctx, b.target)
		if err == nil {
			cluster.ChangeRetention = *b.changeRetention
		}
		return cluster, err
	}
	if b.target.CertificateDirectory != "" {
		return nil, errors.New("--certs needs --cluster; --tls secures a local cluster")
	}
	cluster, err := native.StartLocal(ctx, w, b.local)
	if err == nil {
		cluster.ChangeRetention = *b.changeRetention
	}
	return cluster, err
}

func (b *benchBackend) OpenStore(ctx context.Context) (driver.Store, error) {
	if len(b.target.Seeds) == 0 {
		return nil, errors.New("--leader needs --cluster")
	}
	if b.UsesGateways() {
		return gateway.OpenStore(ctx, b.target)
	}
	return native.OpenStore(ctx, b.target)
}

func (b *benchBackend) OpenFleetNetwork(listenAddress string) (transport.Network, error) {
	credentials, err := security.Load(b.target.CertificateDirectory)
	if err == nil && listenAddress != "" {
		err = security.CheckListenAddresses(credentials, b.isInsecure, listenAddress)
	}
	return credentials.NewClientNetwork(transport.TCP{}), err
}
