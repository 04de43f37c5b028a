package localcluster

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"
)

// Roles of a node.
const (
	RoleServer      = "server"
	RoleCoordinator = "coordinator"
	RoleGateway     = "gateway"
)

const (
	descriptionFileName = "cluster.json"
	descriptionVersion  = 1
)

// Node is one process of a cluster.
type Node struct {
	Name string `json:"name"`
	Role string `json:"role"`
	Rack string `json:"rack,omitempty"`
	// PID is zero after the node was stopped.
	PID int `json:"pid"`
	// Address is a server's client port or a coordinator's peer port.
	Address       string `json:"address"`
	HTTPAddress   string `json:"http_address"`
	DataDirectory string `json:"data_directory,omitempty"`
	// Peer is the node-to-node port, and Raft a coordinator's consensus port.
	Peer Endpoint `json:"peer,omitzero"`
	Raft Endpoint `json:"raft,omitzero"`
	// IsReplacement is set by ReplaceNode.
	IsReplacement bool `json:"replacement,omitempty"`
}

// getIdentifyingArgument returns an argument that only the node's process has.
func (n *Node) getIdentifyingArgument() string { return cmp.Or(n.DataDirectory, n.Address) }

// Endpoint is a port that other nodes may reach through the relay.
type Endpoint struct {
	Listen    string `json:"listen"`
	Advertise string `json:"advertise"`
}

// description is the content of cluster.json.
type description struct {
	Version         int      `json:"version"`
	Seeds           []string `json:"seeds"`
	Nodes           []Node   `json:"nodes"`
	Options         Options  `json:"options"`
	RelayPID        int      `json:"relay_pid,omitempty"`
	RelayAddress    string   `json:"relay_address,omitempty"`
	Gateway         *Node    `json:"gateway,omitempty"`
	GatewayAddress  string   `json:"gateway_address,omitempty"`
	PostgresAddress string   `json:"postgres_address,omitempty"`
	// Bootstrapped is set once the coordinators have formed a cluster.
	Bootstrapped bool `json:"bootstrapped"`
}

func (d *description) findNode(name string) (*Node, error) {
	if name == GatewayName && d.Gateway != nil {
		return d.Gateway, nil
	}
	index := slices.IndexFunc(d.Nodes, func(node Node) bool { return node.Name == name })
	if index < 0 {
		return nil, fmt.Errorf("cluster has no node named %q", name)
	}
	return &d.Nodes[index], nil
}

func (d *description) listNodes(role string) []Node {
	return slices.DeleteFunc(slices.Clone(d.Nodes), func(node Node) bool { return node.Role != role })
}

func readDescription(directory string) (*description, error) {
	path := filepath.Join(directory, descriptionFileName)
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read cluster description: %w", err)
	}
	var loaded description
	if err := json.Unmarshal(content, &loaded); err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	if loaded.Version != descriptionVersion {
		return nil, fmt.Errorf("parse %s: version=%d, expected %d", path, loaded.Version, descriptionVersion)
	}
	if err := loaded.adoptDirectory(directory); err != nil {
		return nil, err
	}
	return &loaded, nil
}

// adoptDirectory handles a directory that was copied or moved. The stored paths and processes are
// then those of the original, which no command on this directory may touch.
func (d *description) adoptDirectory(directory string) error {
	own, err := os.Stat(directory)
	if len(d.Nodes) == 0 || err != nil {
		return err
	}
	storedDirectory := filepath.Dir(filepath.Dir(d.Nodes[0].DataDirectory))
	stored, err := os.Stat(storedDirectory)
	if err == nil && os.SameFile(own, stored) {
		return nil
	}
	for index, node := range d.Nodes {
		if err != nil && isRunning(node.PID, node.DataDirectory) {
			return fmt.Errorf("%s still runs in %s, which was moved; move it back, and run `regiondb cluster down` there", node.Name, storedDirectory)
		}
		d.Nodes[index].PID, d.Nodes[index].DataDirectory = 0, filepath.Join(directory, node.Name, filepath.Base(node.DataDirectory))
	}
	if d.RelayPID = 0; d.Gateway != nil {
		d.Gateway.PID = 0
	}
	return nil
}

func writeDescription(directory string, current *description) error {
	content, err := json.MarshalIndent(current, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(directory, descriptionFileName), append(content, '\n'), 0o644)
}

// updateDescription applies change to cluster.json under a lock that also
// excludes other processes. It saves the changes even if change fails, because
// they may record processes that are already running.
func (c *Cluster) updateDescription(change func(*description) error) error {
	lock, err := os.Open(c.directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", c.directory, err)
	}
	current, err := readDescription(c.directory)
	if err != nil {
		return err
	}
	changeErr := change(current)
	c.description.Store(current)
	if err := writeDescription(c.directory, current); err != nil {
		return err
	}
	return changeErr
}
