package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"github.com/kobalt-grid/regiondb/internal/base/clock"
	"github.com/kobalt-grid/regiondb/internal/base/metrics"
	"github.com/kobalt-grid/regiondb/internal/base/processors"
	"github.com/kobalt-grid/regiondb/internal/base/vfs"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/cluster/metastore/etcd"
	"github.com/kobalt-grid/regiondb/internal/coordinator"
	"github.com/kobalt-grid/regiondb/internal/frontend/console"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/network/security"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// releaseCheckTimeout bounds the delay that an unreachable coordinator adds to the start of another.
const releaseCheckTimeout = 250 * time.Millisecond

const directoryCheckInterval = time.Second

type coordinatorFlags struct {
	nodeFlags
	members            []string
	raftListen, rack   string
	bootstrap, replace bool
}

// deferredVersionSource is set when the coordinator has started, before its member first dials.
type deferredVersionSource struct{ rpc.VersionSource }

func newCoordinatorCommand() *cobra.Command {
	var f coordinatorFlags
	command := &cobra.Command{
		Use:   "coordinator",
		Short: "Run a coordinator in the foreground",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return f.runCoordinator(command.Context()) },
	}
	f.addFlags(command, 7501, 7701)
	flags := command.Flags()
	flags.StringVar(&f.raftListen, "raft-listen", "127.0.0.1:7601", "address for the other coordinators' consensus traffic")
	flags.StringSliceVar(&f.members, "members", nil,
		"all 1, 3 or 5 coordinators as NAME=PEER_ADDRESS/RAFT_ADDRESS, in the same order on each (default: this one alone)")
	flags.StringVar(&f.rack, "rack", "", "failure domain of this machine; the status warns if one has a majority of the coordinators")
	flags.BoolVar(&f.bootstrap, "bootstrap", false, "create a new cluster if every coordinator is empty and has this flag")
	flags.BoolVar(&f.replace, "replace", false, "take over the member NAME, which ran at other addresses")
	return command
}

func (f *coordinatorFlags) runCoordinator(ctx context.Context) error {
	// A recovery is over before the count could follow its load, and on one processor
	// each of its steps would wait behind etcd's syncs and the collector.
	const minProcessorCount = 4
	defer processors.ReserveHeadroom()()
	go processors.FollowLoad(ctx, func() int { return minProcessorCount })
	process, err := f.newProcess(f.raftListen)
	if err != nil {
		return err
	}
	members, err := f.parseMembers(process)
	if err != nil {
		return err
	}
	network := process.credentials.NewPeerNetwork(transport.TCP{})
	var raftTLS *etcd.TLSFiles
	if process.credentials != nil {
		files := process.credentials.GetFiles()
		raftTLS = &etcd.TLSFiles{
			CertificateFile: files.Certificate, KeyFile: files.Key, AuthorityFile: files.Authority, NodeHostname: security.NodeServerName,
		}
	}
	var peerAddresses []string
	for _, member := range members {
		peerAddresses = append(peerAddresses, member.PeerAddress)
	}
	// Joining the metastore would replace the data directory. The coordinator repeats the check if it times out.
	if err := metastore.CheckRunningCluster(ctx, network, peerAddresses, releaseCheckTimeout, process.logger); err != nil {
		return fmt.Errorf("start coordinator %s: %w", f.name, err)
	}
	var version deferredVersionSource
	member, err := etcd.NewMember(etcd.Config{
		Name: f.name, Coordinators: members, Directory: filepath.Join(f.dataDirectory, "metastore"), RaftListenAddress: f.raftListen,
		TLS: raftTLS, Network: rpc.PeerNetwork{Network: network, VersionSource: &version}, Logger: process.logger,
		Bootstrap: f.bootstrap, Replace: f.replace,
	})
	if err != nil {
		return err
	}
	hasDirectoryChanged := vfs.WatchDirectory(f.dataDirectory)
	listener, err := network.Listen(f.peerListen)
	if err != nil {
		return fmt.Errorf("--peer-listen: %w", err)
	}
	peerServer := rpc.NewServer(process.logger)
	defer peerServer.Close()
	member.Register(peerServer)
	node, err := coordinator.Start(ctx, coordinator.Config{
		Name: f.name, MachineID: f.machineID, Rack: f.rack,
		Coordinators: members, CoordinatorDirectory: member.GetCoordinatorDirectory(), Metastore: member,
		PeerServer: peerServer, Network: network, Clock: process.clock, Logger: process.logger,
	})
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	defer node.Close()
	version.VersionSource = node
	node.ServePeers(listener)

	checkHealth := func() error {
		if impairment := member.GetImpairment(); impairment != "" {
			return errors.New(impairment)
		}
		if member.IsReady() && node.IsVersionSupported() {
			return nil
		}
		return fmt.Errorf("joining the metastore; awaited: %s", cmp.Or(strings.Join(member.GetBlockers(), ", "), "nobody"))
	}
	httpServer, err := process.startHTTPServer()
	if err != nil {
		return err
	}
	defer httpServer.Close()
	httpServer.openConsole(console.Config{
		Cluster: node, CheckHealth: checkHealth,
		Metrics: prometheus.Gatherers{metrics.NewRegistry(node.SampleMetrics), prometheus.GathererFunc(metrics.GatherEtcdMetrics)},
	})
	runContext, stopMember := context.WithCancelCause(node.GetContext())
	defer stopMember(nil)
	go func() { // etcd's open files would stay in the former directory.
		for clock.Sleep(runContext, directoryCheckInterval) {
			if hasDirectoryChanged() {
				stopMember(fmt.Errorf("%s is on another disk than at the start, as after a mount: start the coordinator again", f.dataDirectory))
			}
		}
	}()
	if err := member.Run(runContext); err != nil || ctx.Err() != nil {
		return err
	}
	return context.Cause(runContext)
}

func (f *coordinatorFlags) parseMembers(process *nodeProcess) ([]*pb.Coordinator, error) {
	if len(f.members) == 0 {
		return []*pb.Coordinator{{
			Name:        f.name,
			PeerAddress: process.getAdvertisedAddress(f.peerListen),
			RaftAddress: process.getAdvertisedAddress(f.raftListen),
		}}, nil
	}
	members := make([]*pb.Coordinator, len(f.members))
	for index, text := range f.members {
		name, addresses, _ := strings.Cut(text, "=")
		peerAddress, raftAddress, _ := strings.Cut(addresses, "/")
		for _, address := range []string{peerAddress, raftAddress} {
			if _, _, err := net.SplitHostPort(address); err != nil {
				return nil, fmt.Errorf("--members entry is %q, expected NAME=HOST:PEER_PORT/HOST:RAFT_PORT: %w", text, err)
			}
		}
		members[index] = &pb.Coordinator{Name: name, PeerAddress: peerAddress, RaftAddress: raftAddress}
	}
	return members, nil
}
