package localcluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
)

// GatewayName names the gateway in the methods that start, stop or kill a node.
const GatewayName = RoleGateway

// GetGatewayAddress returns the address of the Bigtable API, or "" without Options.Gateway.
func (c *Cluster) GetGatewayAddress() string {
	return c.description.Load().GatewayAddress
}

// GetPostgresAddress returns the address of the gateway's SQL port, or "" without Options.Gateway.
func (c *Cluster) GetPostgresAddress() string {
	return c.description.Load().PostgresAddress
}

// ListGatewayNames returns GatewayName if the cluster has a gateway.
func (c *Cluster) ListGatewayNames() []string {
	if c.GetGatewayAddress() == "" {
		return nil
	}
	return []string{GatewayName}
}

// startGateway starts the gateway unless it runs, and waits until it listens.
func (c *Cluster) startGateway(ctx context.Context) error {
	err := c.updateDescription(func(current *description) error {
		if current.PostgresAddress == "" {
			if err := c.ports.allocateAddresses(&current.PostgresAddress); err != nil {
				return err
			}
		}
		if current.Gateway != nil {
			return nil
		}
		if err := c.ports.allocateAddresses(&current.GatewayAddress); err != nil {
			return err
		}
		current.Gateway = &Node{Name: GatewayName, Role: RoleGateway, Address: current.GatewayAddress}
		return nil
	})
	if err != nil {
		return err
	}
	return c.StartNode(ctx, GatewayName)
}

// Gateway is a plaintext gateway on loopback that belongs to no Cluster.
type Gateway struct {
	Address, PostgresAddress string

	directory string
	ports     portAllocator
	process   *child
}

// StartGateway runs the current executable, and waits until it listens.
func StartGateway(ctx context.Context, seeds []string, certificateDirectory string) (_ *Gateway, err error) {
	g := &Gateway{}
	defer func() {
		if err != nil {
			err = errors.Join(fmt.Errorf("start a gateway: %w", err), g.Close())
		}
	}()
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	g.directory, err = os.MkdirTemp("", "regiondb-gateway-")
	if err != nil {
		return nil, err
	}
	if err := g.ports.allocateAddresses(&g.Address, &g.PostgresAddress); err != nil {
		return nil, err
	}
	logPath := filepath.Join(g.directory, "gateway.log")
	g.process, err = startChild(Options{Executable: executable, Environment: []string{"GOMAXPROCS="}}, logPath, []string{
		RoleGateway, "--listen", g.Address, "--postgres-listen", g.PostgresAddress, "--cluster", strings.Join(seeds, ","),
		"--certs", certificateDirectory, "--plaintext", "--memory-mib", strconv.Itoa(defaultMemoryMiB),
	})
	if err != nil {
		return nil, err
	}
	return g, waitUntil(ctx, func() error {
		if g.process.hasExited() {
			output, _ := os.ReadFile(logPath)
			return permanentError{fmt.Errorf("process exited: %s", output)}
		}
		return errors.Join(probeListener(g.Address), probeListener(g.PostgresAddress))
	})
}

// GetUsage returns the resource use of the process.
func (g *Gateway) GetUsage() Usage { return g.process.getUsage() }

// Close kills the process and deletes its files.
func (g *Gateway) Close() (err error) {
	if g.process != nil {
		err = stopProcess(context.Background(), g.process.pid, g.Address, syscall.SIGKILL)
	}
	g.ports.releaseBlocks()
	return errors.Join(err, os.RemoveAll(g.directory))
}

func probeListener(address string) error {
	connection, err := net.DialTimeout("tcp", address, probeTimeout)
	if err != nil {
		return err
	}
	return connection.Close()
}
