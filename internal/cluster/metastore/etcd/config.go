package etcd

import (
	"fmt"
	"log/slog"
	"net"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/internal/base/vfs"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// Config configures a Member.
type Config struct {
	// Name selects this coordinator's slot.
	Name string
	// Coordinators holds the name and advertised addresses of each of 1, 3 or 5
	// slots. Every coordinator has the same names in the same order.
	Coordinators []*pb.Coordinator
	Directory    string
	// RaftListenAddress defaults to the advertised RaftAddress.
	RaftListenAddress string
	// TLS is nil for plaintext Raft traffic.
	TLS *TLSFiles
	// Network reaches the other coordinators' peer ports.
	Network transport.Network
	// Bootstrap permits a new cluster if every coordinator is empty and sets it.
	Bootstrap bool
	// Replace permits taking the slot from an occupant at other addresses.
	Replace bool
	// ExclusionLease is how long after its stop a voter refuses to restart in a
	// bare majority without witnesses. It must be equal on all slots. Zero means 20 s.
	ExclusionLease time.Duration
	// ProbedFS takes the writes that test the disk. Nil means vfs.OS.
	ProbedFS vfs.FS
	Logger   *slog.Logger
}

// TLSFiles names the PEM files that authenticate Raft connections.
type TLSFiles struct {
	CertificateFile, KeyFile, AuthorityFile string
	// NodeHostname is a DNS name that only node certificates
	// carry. Both ends then verify it instead of each other's address.
	NodeHostname string
}

// findSlot validates the coordinator list and returns the index of c.Name.
func (c *Config) findSlot() (int, error) {
	if count := len(c.Coordinators); count != 1 && count != 3 && count != 5 {
		return 0, fmt.Errorf("%d coordinators are configured, expected 1, 3 or 5", count)
	}
	names := listNames(c.Coordinators)
	var addresses []string
	for slot, coordinator := range c.Coordinators {
		if coordinator.Name == "" || slices.Index(names, coordinator.Name) != slot {
			return 0, fmt.Errorf("coordinator name %q is empty or repeated", coordinator.Name)
		}
		for _, address := range []string{coordinator.PeerAddress, coordinator.RaftAddress} {
			if _, _, err := net.SplitHostPort(address); err != nil {
				return 0, fmt.Errorf("coordinator %q: %w", coordinator.Name, err)
			}
			if slices.Contains(addresses, address) {
				return 0, fmt.Errorf("coordinator %q: address %s is repeated", coordinator.Name, address)
			}
			addresses = append(addresses, address)
		}
	}
	slot := slices.Index(names, c.Name)
	if slot < 0 {
		return 0, fmt.Errorf("coordinator name %q is not among %q", c.Name, names)
	}
	return slot, nil
}

func listNames(coordinators []*pb.Coordinator) []string {
	names := make([]string, len(coordinators))
	for slot, coordinator := range coordinators {
		names[slot] = coordinator.Name
	}
	return names
}

func (c *Config) getMajority() int {
	return len(c.Coordinators)/2 + 1
}

// getMinVoterCount returns the size of the smallest group whose quorum is a
// majority of the slots.
func (c *Config) getMinVoterCount() int {
	return max(1, len(c.Coordinators)-1)
}

func (c *Config) formatRaftURL(address string) string {
	if c.TLS != nil {
		return "https://" + address
	}
	return "http://" + address
}
