package localcluster

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/security"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// GetOptions returns the stored options, and the current numbers of nodes.
func (c *Cluster) GetOptions() Options {
	current := c.description.Load()
	options := c.getLaunchOptions(current)
	options.CoordinatorCount = len(current.listNodes(RoleCoordinator))
	return options
}

// setMemoryBudget stores a new memoryMiB, unless that is zero. It fails while a process has the former budget.
func (c *Cluster) setMemoryBudget(memoryMiB int) error {
	return c.updateDescription(func(current *description) error {
		formerMiB := cmp.Or(current.Options.MemoryMiB, defaultMemoryMiB)
		if memoryMiB == 0 || memoryMiB == formerMiB {
			return nil
		}
		if slices.ContainsFunc(append(listNames(current.listNodes(RoleServer)), GatewayName), c.IsNodeRunning) {
			return fmt.Errorf("--memory-mib is %d, but the cluster in %s runs with %d; run cluster down first", memoryMiB, c.directory, formerMiB)
		}
		current.Options.MemoryMiB = memoryMiB
		return nil
	})
}

// selectRegisteredServers makes the servers that the running coordinators know the only seeds, and returns their
// names. A server that an operator has removed would join again if it were started.
func (c *Cluster) selectRegisteredServers(ctx context.Context) (names []string, err error) {
	registered, err := c.listRegisteredServers(ctx)
	if err != nil {
		return nil, fmt.Errorf("list the servers of the cluster: %w", err)
	}
	err = c.updateDescription(func(current *description) error {
		current.Seeds = nil
		for _, node := range current.listNodes(RoleServer) {
			if slices.ContainsFunc(registered, func(server *pb.Server) bool { return server.Name == node.Name }) {
				names, current.Seeds = append(names, node.Name), append(current.Seeds, node.Address)
			}
		}
		return nil
	})
	return names, err
}

func (c *Cluster) listRegisteredServers(ctx context.Context) (servers []*pb.Server, err error) {
	current, certificateDirectory := c.description.Load(), ""
	if current.Options.TLS {
		certificateDirectory = filepath.Join(c.getCertificateRoot(), "node")
	}
	credentials, err := security.Load(certificateDirectory)
	if err != nil {
		return nil, err
	}
	var addresses []string
	for _, coordinator := range current.listNodes(RoleCoordinator) {
		addresses = append(addresses, coordinator.Peer.Listen)
	}
	remote := metastore.NewRemote(credentials.NewPeerNetwork(transport.TCP{}), metastore.NewCoordinatorDirectory(addresses))
	defer remote.Close()
	return metastore.NewStore(remote).ListServers(ctx)
}
