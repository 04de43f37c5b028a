package cli

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"runtime/debug"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/metrics"
	"github.com/kobalt-grid/regiondb/internal/base/processors"
	"github.com/kobalt-grid/regiondb/internal/frontend/bigtable"
	"github.com/kobalt-grid/regiondb/internal/frontend/console"
	"github.com/kobalt-grid/regiondb/internal/frontend/postgres"
	"github.com/kobalt-grid/regiondb/internal/network/security"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
)

// gatewayGCPercent suits a live heap of a few megabytes, which decoded requests would
// otherwise double many times a second. The memory budget still limits the heap.
const gatewayGCPercent = 400

// minGatewayProcessorCount leaves processors that poll the network during scans and collections.
const minGatewayProcessorCount = 4

type gatewayFlags struct {
	connectionFlags
	listen, httpListen  string
	postgresListen      string
	stateDirectory      string
	exclusiveAddresses  []string
	hasSingleProxy      bool
	memoryMiB           int64
	plaintext, insecure bool
}

func newGatewayCommand() *cobra.Command {
	var f gatewayFlags
	command := &cobra.Command{
		Use:   "gateway",
		Short: "Serve the Bigtable API and SQL beside an application, in the foreground",
		Long: "Serve the Bigtable API and SQL beside an application, in the foreground. The gateway stores no rows,\n" +
			"and its callers' connections outlive every server.",
		Example: "  regiondb gateway --cluster db1:7101,db2:7101,db3:7101 --certs certs/clients/dashboard --plaintext\n" +
			"  export BIGTABLE_EMULATOR_HOST=127.0.0.1:7200",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return f.runGateway(command.Context()) },
	}
	f.addFlags(command, client.DefaultTimeout)
	flags := command.Flags()
	flags.StringVar(&f.listen, "listen", "127.0.0.1:7200", "address of the Bigtable API")
	flags.StringVar(&f.postgresListen, "postgres-listen", "", "`HOST:PORT` of SQL by PostgreSQL's protocol (default: none)")
	flags.StringVar(&f.httpListen, "http-listen", "", "address of /metrics and /healthz (default: none)")
	flags.StringVar(&f.stateDirectory, "state-dir", "", "`DIRECTORY` that outlives the process, for the writes of clients without cookies, such as Python and Node "+
		"(default: $STATE_DIRECTORY, /dev/shm in Kubernetes, or ~/.local/state/regiondb)")
	flags.StringSliceVar(&f.exclusiveAddresses, "exclusive-address", nil, "`HOST:PORT` that reaches only this gateway, without an HTTP/2 proxy, "+
		"so that cbt may write through it, and Python and Node clients also from beyond loopback; repeatable")
	flags.BoolVar(&f.hasSingleProxy, "single-proxy", false, "declare that no call passes more than one HTTP/2 proxy, "+
		"so that increments, conditional writes and administrative changes may pass it")
	flags.Int64Var(&f.memoryMiB, "memory-mib", 0, memoryFlagUsage)
	flags.BoolVar(&f.plaintext, "plaintext", false, "accept callers without TLS, and give them the rights of --certs")
	flags.BoolVar(&f.insecure, "insecure", false, "allow plaintext beyond loopback: anyone who reaches the port has the gateway's rights")
	allowEmptyValues(command, "http-listen", "postgres-listen")
	return command
}

func (f *gatewayFlags) runGateway(ctx context.Context) error {
	config, err := f.getConfig()
	if err != nil {
		return err
	}
	for _, address := range f.exclusiveAddresses {
		if address == "" || strings.Contains(address, "/") {
			return fmt.Errorf("--exclusive-address is %q, expected HOST:PORT", address)
		}
	}
	dialCredentials := f.credentials
	credentials, err := f.selectListenCredentials(dialCredentials)
	if err != nil {
		return err
	}
	if err := security.CheckListenAddresses(credentials, f.insecure, f.listen, cmp.Or(f.httpListen, f.listen), cmp.Or(f.postgresListen, f.listen)); err != nil {
		return err
	}
	budget, err := applyMemoryBudget(f.memoryMiB)
	if err != nil {
		return err
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gatewayGCPercent)
	}
	var postgresListener net.Listener
	if f.postgresListen != "" { // It is bound first, because a supervisor probes only --listen.
		if postgresListener, err = net.Listen("tcp", f.postgresListen); err != nil {
			return fmt.Errorf("--postgres-listen: %w", err)
		}
		defer postgresListener.Close()
	}
	listener, err := net.Listen("tcp", f.listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	defer listener.Close()
	port, stateLifetime := listener.Addr().(*net.TCPAddr).Port, bigtable.StateOutlivesAllCallers
	if f.stateDirectory == "" {
		f.stateDirectory, err = chooseStateDirectory(listStateRoots(), port)
		if err != nil {
			return err
		}
		stateLifetime = getHostEnvironment().getStateLifetime(f.stateDirectory)
	}
	logger := slog.New(slog.NewJSONHandler(&logOutput{output: os.Stderr}, nil))
	followCertificate(dialCredentials, logger)
	callBudget := budget.newGatewayBudget()
	gateway, err := bigtable.Start(listener, bigtable.Config{
		StateDirectory: f.stateDirectory, StateLifetime: stateLifetime, ExclusiveAddresses: f.exclusiveAddresses, HasSingleProxy: f.hasSingleProxy,
		Client: config, TLS: credentials.NewListenConfig(), Budget: callBudget, Logger: logger,
	})
	if err != nil {
		return err
	}
	defer gateway.Close()
	if postgresListener != nil {
		defer postgres.Start(postgresListener, postgres.Config{
			GetClient: gateway.GetCallerClient, HoldClient: gateway.HoldClient, TLS: credentials.NewListenConfig(), Logger: logger,
			MemoryBytes: callBudget.CapacityBytes / 2, BorrowMemory: callBudget.LendBytes,
		}).Close()
		logger.Info("serving SQL", "address", postgresListener.Addr().String())
	}
	go processors.FollowLoad(ctx, func() int { return minGatewayProcessorCount })
	if f.httpListen != "" {
		process := nodeProcess{nodeFlags: &nodeFlags{httpListen: f.httpListen}, logger: logger, credentials: credentials}
		httpServer, err := process.startHTTPServer()
		if err != nil {
			return err
		}
		defer httpServer.Close()
		httpServer.openConsole(console.Config{
			CheckHealth: dialCredentials.CheckExpiry,
			Metrics:     prometheus.Gatherers{metrics.NewRegistry(func(metrics.Emit) {}), gateway.GetMetrics()},
		})
	}
	logger.Info("serving the Bigtable API", "version", version, "address", listener.Addr().String(), "state_directory", f.stateDirectory)
	<-ctx.Done()
	return nil
}

// selectListenCredentials returns the certificate that callers see, or nil for plaintext.
func (f *gatewayFlags) selectListenCredentials(credentials *security.Credentials) (*security.Credentials, error) {
	if f.plaintext {
		return nil, nil
	}
	if identity := credentials.GetIdentity(); credentials != nil && identity.Role != transport.RoleNode {
		return nil, fmt.Errorf("certificate %q has role %v, but serving TLS needs a node certificate; "+
			"pass --plaintext to give local callers this certificate's rights", identity.Name, identity.Role)
	}
	return credentials, nil
}
