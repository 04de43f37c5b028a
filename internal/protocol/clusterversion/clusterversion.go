// Package clusterversion defines the cluster version, which selects the stored
// formats, the messages between nodes and the protocol rules.
//
// Invariants:
//   - The stored version never decreases, and only a finalization increases it, or the
//     first start of a cluster that was stopped below Oldest.
//   - Every node that registers supports the stored version.
//   - Nodes learn of an increase at different times. A node therefore accepts the
//     formats of every version that it supports, and produces those of the version
//     that it knows.
package clusterversion

import (
	"sync/atomic"

	"github.com/kobalt-grid/regiondb/internal/base/release"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// Version is a cluster version.
type Version = release.ClusterVersion

const (
	// V3 is the version of release 0.5.0.
	V3 Version = 3
	// V4 is the version of release 0.6.0.
	V4 Version = 4

	// Oldest is the oldest version at which this binary serves.
	Oldest = release.MinClusterVersion
	// Latest is the newest version that this binary supports, and that of a new cluster.
	Latest = release.MaxClusterVersion
)

// UpgradeStep ends the refusal of a cluster that runs below Oldest.
const UpgradeStep = "release " + Release + " needs version 3: upgrade the running cluster to 0.5.0 and run its `regiondb upgrade finalize`, " +
	"or stop every node and then start them all with " + Release

// Get returns the version in settings, which may be nil. Releases up to 0.3.0 stored none.
func Get(settings *pb.Settings) Version {
	return max(1, Version(settings.GetClusterVersion()))
}

// Cache holds the highest version that a node has read. The zero value holds Oldest.
// It is safe for concurrent use.
type Cache struct {
	version atomic.Uint32
}

// Get returns the cached version.
func (c *Cache) Get() Version {
	return max(Oldest, Version(c.version.Load()))
}

// Raise caches version, unless a higher one is cached.
func (c *Cache) Raise(version Version) {
	for {
		cached := c.version.Load()
		if cached >= uint32(version) || c.version.CompareAndSwap(cached, uint32(version)) {
			return
		}
	}
}
