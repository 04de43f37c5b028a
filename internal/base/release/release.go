// Package release names this binary's release and the cluster versions that it supports.
// Package clusterversion says what a version selects.
package release

// Name is the release of this binary.
const Name = "0.6.1"

// ClusterVersion is a cluster version.
type ClusterVersion uint32

// The oldest and the newest cluster version that this binary supports.
const (
	MinClusterVersion ClusterVersion = 3
	MaxClusterVersion ClusterVersion = 4
)
