package cli

import (
	"cmp"
	"fmt"
	"log/slog"
	"net"
	"os"
	"runtime"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/network/security"
)

// nodeFlags are the flags that servers and coordinators share.
type nodeFlags struct {
	name, machineID, dataDirectory string
	peerListen, httpListen         string
	httpHosts                      []string
	certificateDirectory           string
	insecure                       bool
	logLevel                       string
	clockOffsetFile                string
}

func (f *nodeFlags) addFlags(command *cobra.Command, peerPort, httpPort int) {
	flags := command.Flags()
	flags.StringVar(&f.name, "name", "", "name of this node, unique in the cluster (default: the host name)")
	flags.StringVar(&f.machineID, "machine-id", "", "nodes with equal ids fail together (default: the host name; servers on one kernel share one)")
	flags.StringVar(&f.dataDirectory, "data-dir", "", "directory of this node's data (required)")
	flags.StringVar(&f.peerListen, "peer-listen", fmt.Sprint("127.0.0.1:", peerPort), "address for other nodes")
	flags.StringVar(&f.httpListen, "http-listen", fmt.Sprint("127.0.0.1:", httpPort), "address of /metrics, /healthz and the console")
	flags.StringSliceVar(&f.httpHosts, "http-host", nil, "further DNS names by which browsers reach a console without TLS")
	flags.StringVar(&f.certificateDirectory, "certs", "", "directory with a node certificate; enables TLS on every port")
	flags.BoolVar(&f.insecure, "insecure", false, "allow plaintext beyond loopback: anyone who reaches a port has full access")
	flags.StringVar(&f.logLevel, "log-level", "info", "debug, info, warn or error")
	flags.StringVar(&f.clockOffsetFile, "clock-offset-file", "", "file with a duration to add to the wall clock, for fault tests")
	cobra.CheckErr(flags.MarkHidden("clock-offset-file"))
	cobra.CheckErr(command.MarkFlagRequired("data-dir"))
}

// nodeProcess is what every node derives from its flags.
type nodeProcess struct {
	*nodeFlags
	hostName string
	// bootID identifies the running kernel. It is empty if --machine-id is given.
	bootID      string
	logger      *slog.Logger
	clock       clock.Clock
	credentials *security.Credentials
}

// newProcess checks the flags. listenAddresses are the role's own ports.
func (f *nodeFlags) newProcess(listenAddresses ...string) (*nodeProcess, error) {
	hostName, err := os.Hostname()
	if err != nil {
		return nil, err
	}
	process := &nodeProcess{nodeFlags: f, hostName: hostName, clock: clock.System{}}
	if f.machineID == "" && runtime.GOOS == "linux" {
		content, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
		if err != nil {
			return nil, fmt.Errorf("identify the machine; pass --machine-id instead: %w", err)
		}
		process.bootID = strings.TrimSpace(string(content))
	}
	f.name, f.machineID = cmp.Or(f.name, hostName), cmp.Or(f.machineID, hostName)
	process.logger, err = f.newLogger()
	if err != nil {
		return nil, err
	}
	if f.clockOffsetFile != "" {
		process.clock = clock.NewFileOffset(f.clockOffsetFile)
	}
	process.credentials, err = security.Load(f.certificateDirectory)
	if err != nil {
		return nil, err
	}
	listenAddresses = append(listenAddresses, f.peerListen, f.httpListen)
	if err := security.CheckListenAddresses(process.credentials, f.insecure, listenAddresses...); err != nil {
		return nil, err
	}
	process.logger.Info("starting", "version", version)
	followCertificate(process.credentials, process.logger)
	return process, nil
}

func (f *nodeFlags) newLogger() (*slog.Logger, error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(f.logLevel)); err != nil {
		return nil, fmt.Errorf("--log-level: %w", err)
	}
	return slog.New(slog.NewJSONHandler(&logOutput{output: os.Stderr}, &slog.HandlerOptions{Level: level})).With("node", f.name), nil
}

// getAdvertisedAddress replaces a wildcard host with the host name.
func (p *nodeProcess) getAdvertisedAddress(listenAddress string) string {
	host, port, err := net.SplitHostPort(listenAddress)
	if err == nil && (host == "" || net.ParseIP(host).IsUnspecified()) {
		return net.JoinHostPort(p.hostName, port)
	}
	return listenAddress
}
