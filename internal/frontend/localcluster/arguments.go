package localcluster

import (
	"cmp"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/kobalt-grid/regiondb/internal/network/security"
)

// defaultMemoryMiB suits servers that share one machine.
const defaultMemoryMiB = 2048

// buildArguments returns the command line of a node.
func (c *Cluster) buildArguments(current *description, node *Node) []string {
	options := current.Options
	arguments := []string{node.Role}
	if options.TLS {
		arguments = append(arguments, "--certs", filepath.Join(c.getCertificateRoot(), "node"))
	}
	if node.Role != RoleCoordinator {
		arguments = append(arguments, "--memory-mib", strconv.Itoa(cmp.Or(options.MemoryMiB, defaultMemoryMiB)))
	}
	if node.Role == RoleGateway {
		_, port, _ := net.SplitHostPort(node.Address)
		return append(arguments, "--listen", node.Address, "--exclusive-address", node.Address+",localhost:"+port,
			"--postgres-listen", current.PostgresAddress, "--cluster", strings.Join(current.Seeds, ","))
	}
	arguments = append(arguments, "--name", node.Name, "--machine-id", node.Name, "--data-dir", node.DataDirectory,
		"--peer-listen", node.Peer.Listen, "--http-listen", node.HTTPAddress)
	if node.Rack != "" {
		arguments = append(arguments, "--rack", node.Rack)
	}
	if options.ClockFaults {
		arguments = append(arguments, "--clock-offset-file", c.getClockOffsetPath(node.Name))
	}
	var peerAddresses, members []string
	for _, coordinator := range current.listNodes(RoleCoordinator) {
		peerAddresses = append(peerAddresses, coordinator.Peer.Advertise)
		members = append(members, coordinator.Name+"="+coordinator.Peer.Advertise+"/"+coordinator.Raft.Advertise)
	}
	if node.Role == RoleCoordinator {
		return append(arguments, "--raft-listen", node.Raft.Listen, "--members", strings.Join(members, ","),
			"--bootstrap="+strconv.FormatBool(!current.Bootstrapped), "--replace="+strconv.FormatBool(node.IsReplacement))
	}
	return overrideFlags(append(arguments,
		"--coordinators", strings.Join(peerAddresses, ","), "--peer-advertise", node.Peer.Advertise,
		"--listen", node.Address, "--bypass-page-cache="+strconv.FormatBool(options.BypassPageCache),
	), options.ServerFlags)
}

// overrideFlags appends overrides to arguments, and removes the flags that they would repeat.
// Each flag of arguments has a value, either after "=" or as the next element.
func overrideFlags(arguments, overrides []string) []string {
	for _, override := range overrides {
		name, _, _ := strings.Cut(override, "=")
		if index := slices.Index(arguments, name); index >= 0 && strings.HasPrefix(name, "--") {
			arguments = slices.Delete(arguments, index, index+2)
		}
		arguments = slices.DeleteFunc(arguments, func(argument string) bool { return strings.HasPrefix(argument, name+"=") })
	}
	return append(arguments, overrides...)
}

// GetCertificateDirectory returns the administrator's credentials, or "" for a
// cluster without TLS.
func (c *Cluster) GetCertificateDirectory() string {
	if !c.description.Load().Options.TLS {
		return ""
	}
	return filepath.Join(c.getCertificateRoot(), "admin")
}

func (c *Cluster) getCertificateRoot() string {
	return filepath.Join(c.directory, "certs")
}

func (c *Cluster) createCertificates() error {
	_, err := security.CreateCertificates(c.getCertificateRoot(), nil, nil)
	return err
}
