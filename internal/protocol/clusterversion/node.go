package clusterversion

import (
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/base/release"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// Release is the release of this binary.
const Release = release.Name

// GetOwnVersion returns what a node of this binary registers.
func GetOwnVersion() *pb.NodeVersion {
	return &pb.NodeVersion{Release: Release, MinClusterVersion: uint32(Oldest), MaxClusterVersion: uint32(Latest)}
}

// GetServerVersion returns the version that server registered.
func GetServerVersion(server *pb.Server) *pb.NodeVersion {
	if server.GetVersion() == nil {
		return &pb.NodeVersion{Release: "0.3.0 or earlier", MinClusterVersion: 1, MaxClusterVersion: 1}
	}
	return server.Version
}

// CheckSupport returns an error that names the versions, unless the node with name supports version.
func CheckSupport(name string, node *pb.NodeVersion, version Version) error {
	if uint32(version) < node.MinClusterVersion || uint32(version) > node.MaxClusterVersion {
		return fmt.Errorf("%s has release %s, which does not support cluster version %d", name, node.Release, version)
	}
	return nil
}
