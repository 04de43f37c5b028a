package cli

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"

	"github.com/prometheus/procfs"
	"github.com/spf13/cobra"

	"github.com/kobalt-grid/regiondb/internal/base/processors"
	"github.com/kobalt-grid/regiondb/internal/base/vfs"
	"github.com/kobalt-grid/regiondb/internal/base/wakeup"
	"github.com/kobalt-grid/regiondb/internal/frontend/console"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/server"
)

type serverFlags struct {
	nodeFlags
	coordinators             []string
	listen                   string
	advertise, peerAdvertise string
	rack, journalDirectory   string
	memoryMiB                int64
	bypassPageCache          bool
	confirmsReads            bool
}

func newServerCommand() *cobra.Command {
	var f serverFlags
	command := &cobra.Command{
		Use:   "server",
		Short: "Run a region server in the foreground",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return f.runServer(command.Context()) },
	}
	f.addFlags(command, 7401, 7301)
	flags := command.Flags()
	flags.StringSliceVar(&f.coordinators, "coordinators", []string{"127.0.0.1:7501"}, "peer addresses of all coordinators")
	flags.StringVar(&f.listen, "listen", "127.0.0.1:7101", "address for native clients")
	flags.StringVar(&f.advertise, "advertise", "", "address at which clients reach --listen (default: --listen, with the host name for a wildcard)")
	flags.StringVar(&f.peerAdvertise, "peer-advertise", "", "address at which nodes reach --peer-listen (default: likewise)")
	flags.StringVar(&f.rack, "rack", "", "replicas are placed in distinct racks when possible")
	flags.StringVar(&f.journalDirectory, "journal-dir", "", "directory for the journal, on a disk whose syncs do not wait for compactions (default: --data-dir)")
	flags.Int64Var(&f.memoryMiB, "memory-mib", 0, memoryFlagUsage)
	flags.BoolVar(&f.bypassPageCache, "bypass-page-cache", false, "keep files out of the page cache, so that the budget covers all caching")
	flags.BoolVar(&f.confirmsReads, "confirm-reads", true, "let the log's replicas confirm each read, so that none is stale after a pause that freezes this machine's clock; =false saves that round trip")
	return command
}

func (f *serverFlags) runServer(ctx context.Context) error {
	if os.Getpid() == 1 {
		return runAsInit()
	}
	process, err := f.newProcess(f.listen)
	if err != nil {
		return err
	}
	for _, address := range f.coordinators {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return fmt.Errorf("--coordinators entry is %q, expected HOST:PORT: %w", address, err)
		}
	}
	budget, err := applyMemoryBudget(f.memoryMiB)
	if err != nil {
		return err
	}
	processors.UseHugePages(ctx, int(budget.getHugePageBytes()), 0)
	if budget >= minHugeCodeBudget {
		go processors.UseHugeCodePages(ctx)
	}
	// Every port opens before the server joins, which fences a running server of the same name.
	httpServer, err := process.startHTTPServer()
	if err != nil {
		return err
	}
	defer httpServer.Close()
	node, err := server.Start(ctx, server.Config{
		Record: &pb.Server{
			Name: f.name, MachineId: f.machineID, BootId: process.bootID, Rack: f.rack,
			ClientAddress: cmp.Or(f.advertise, process.getAdvertisedAddress(f.listen)),
			PeerAddress:   cmp.Or(f.peerAdvertise, process.getAdvertisedAddress(f.peerListen)),
			HttpAddress:   process.getAdvertisedAddress(f.httpListen),
		},
		Coordinators: f.coordinators, ClientListenAddress: f.listen, PeerListenAddress: f.peerListen,
		DataDirectory: f.dataDirectory, EngineBytes: budget.getEngineBytes(), BypassPageCache: f.bypassPageCache,
		Budget:           budget.newServerBudget(process.credentials != nil),
		TrustsLease:      !f.confirmsReads,
		JournalDirectory: f.journalDirectory,
		ListMounts:       procfs.GetMounts,
		WatchDirectory:   vfs.WatchDirectory,
		GetCPUTime:       processors.GetCPUTime,
		GenerateLoad:     processors.GenerateLoad,
		GetRunDelay:      processors.GetRunDelay,
		OnJoining:        func(node *server.Server) { httpServer.openJoiningConsole(node) },
		ClientNetwork:    process.credentials.NewClientNetwork(transport.ClientTCP),
		PeerNetwork:      process.credentials.NewPeerNetwork(transport.TCP{}),
		Datagrams:        transport.UDP{},
		FS:               vfs.OS{}, WakeupMode: wakeup.Poller, Clock: process.clock, Logger: process.logger, Supervision: process.prepareSupervision(),
	})
	if err != nil {
		return err
	}
	loadCtx, cancel := context.WithCancel(context.WithoutCancel(ctx)) // The handover needs processors too.
	defer cancel()
	go processors.FollowLoad(loadCtx, node.GetMinProcessorCount)
	httpServer.openConsole(console.Config{Cluster: node, CheckHealth: node.CheckHealth, CheckReads: node.CheckReads, ProbePeers: node.ProbePeers, Metrics: node.GetMetrics()})
	select {
	case <-ctx.Done():
	case <-node.WatchStopped():
	}
	httpServer.Close()
	return node.Close()
}
