package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/network/security"
)

// The default --timeout of commands that act on every region of a table, and of
// those that copy or rewrite data.
const (
	tableChangeTimeout = 5 * time.Minute
	maintenanceTimeout = time.Hour
)

// connectionFlags are the flags with which a command reaches a cluster.
type connectionFlags struct {
	cluster              string
	certificateDirectory string
	timeout              time.Duration
	// credentials is set by getConfig, and nil without TLS.
	credentials *security.Credentials
}

func (f *connectionFlags) addFlags(command *cobra.Command, defaultTimeout time.Duration) {
	flags := command.Flags()
	flags.StringVar(&f.cluster, "cluster", "", "any servers, as `HOST:PORT[,HOST:PORT...]` (default $REGIONDB_CLUSTER)")
	flags.StringVar(&f.certificateDirectory, "certs", "", "use TLS with the certificates in `DIRECTORY` (default $REGIONDB_CERTS)")
	flags.DurationVar(&f.timeout, "timeout", defaultTimeout, "time limit of each operation, retries included")
}

// getConfig returns the client configuration that the flags and the environment select.
func (f *connectionFlags) getConfig() (_ client.Config, err error) {
	seeds := strings.Fields(strings.ReplaceAll(cmp.Or(f.cluster, os.Getenv("REGIONDB_CLUSTER")), ",", " "))
	if len(seeds) == 0 {
		return client.Config{}, errors.New("no cluster is given: pass --cluster HOST:PORT or set REGIONDB_CLUSTER")
	}
	f.credentials, err = security.Load(cmp.Or(f.certificateDirectory, os.Getenv("REGIONDB_CERTS")))
	return client.Config{Seeds: seeds, TLS: f.credentials.NewDialConfig(), Timeout: f.timeout}, err
}

// startCertificateReload loads renewals of the certificate of getConfig, which a command can
// outlast, until stop is called. A command that ends within 2 s logs no expiry warning.
func (f *connectionFlags) startCertificateReload(command *cobra.Command) (stop func()) {
	ctx, cancel := context.WithCancel(command.Context())
	var reload sync.WaitGroup
	reload.Go(func() {
		if clock.Sleep(ctx, 2*time.Second) {
			f.credentials.FollowFiles(ctx, nil, slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)))
		}
	})
	return func() {
		cancel()
		reload.Wait()
	}
}

// invocation is one run of a client command.
type invocation struct {
	ctx    context.Context
	client *client.Client
	printer
	credentials *security.Credentials
}

// newClientCommand completes command with the connection flags, and has it call
// run with an open client.
func newClientCommand(command *cobra.Command, defaultTimeout time.Duration, run func(*invocation, []string) error) *cobra.Command {
	var connection connectionFlags
	connection.addFlags(command, defaultTimeout)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		config, err := connection.getConfig()
		if err != nil {
			return err
		}
		cluster, err := client.Open(config)
		if err != nil {
			return err
		}
		defer cluster.Close()
		defer connection.startCertificateReload(command)()
		output := bufio.NewWriter(command.OutOrStdout())
		err = run(&invocation{command.Context(), cluster, printer{output}, connection.credentials}, arguments)
		return cmp.Or(err, output.Flush())
	}
	return command
}

// newCommandGroup returns a command that only has subcommands, and fails on an
// unknown one.
func newCommandGroup(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	group.AddCommand(subcommands...)
	return group
}

// requireArguments accepts between minCount and maxCount arguments, and
// otherwise shows the command's usage line. A negative maxCount is unbounded.
func requireArguments(minCount, maxCount int) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		if len(arguments) < minCount || (maxCount >= 0 && len(arguments) > maxCount) {
			return fmt.Errorf("got %s, expected: %s", english.Plural(len(arguments), "argument", ""), command.UseLine())
		}
		return nil
	}
}
