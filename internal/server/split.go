package server

import (
	"bytes"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

// maxSplitManifestBytes bounds the manifests of one split together, so that its commit delays no fence.
const maxSplitManifestBytes = 1 << 20

// splitRegion splits a region into parts that share its files.
func (s *Server) splitRegion(ctx context.Context, request *pb.SplitRegionRequest) (*pb.Empty, error) {
	return s.runTransition([]*pb.RegionTarget{request.Region}, func(regions []*ownedRegion) error {
		parent := regions[0]
		keys, err := parent.selectSplitKeys(request)
		if err != nil {
			return err
		}
		firstID, err := s.metastore.AllocateRegionIDs(ctx, len(keys)+1)
		if err != nil {
			return err
		}
		return parent.owner.replaceRegions(ctx, regions, func(manifests []*pb.Manifest) (parts []metastore.Region, _ error) {
			bounds := slices.Concat([][]byte{parent.route.StartKey}, keys, [][]byte{parent.route.EndKey})
			for index, manifest := range divideManifest(manifests[0], keys) {
				route := deriveRoute(parent.route, firstID+uint64(index), pb.RouteCause_ROUTE_CAUSE_SPLIT)
				route.StartKey, route.EndKey = bounds[index], bounds[index+1]
				parts = append(parts, metastore.Region{Route: route, Manifest: manifest})
				followed := proto.CloneOf(route)
				followed.Epoch = parent.route.Epoch
				if err := s.standbys.AddSplitPart(parent.Region, followed, proto.CloneOf(manifest)); err != nil {
					return nil, err
				}
			}
			return parts, nil
		})
	})
}

// selectSplitKeys returns at least one key, in ascending order and inside the region.
func (o *ownedRegion) selectSplitKeys(request *pb.SplitRegionRequest) (keys [][]byte, err error) {
	key := request.SplitKey
	if len(key) == 0 && request.ByLoad {
		maxPartCount := maxSplitManifestBytes / (proto.Size(o.GetManifest()) + proto.Size(o.route))
		if keys, err = o.FindLoadSplitKeys(max(2, min(int(request.PartCount), maxPartCount))); len(keys) > 0 {
			return keys, nil
		}
	} else if len(key) == 0 {
		key, err = o.FindSplitKey()
	}
	if err != nil {
		return nil, translateError(err)
	}
	if !getRange(o.route).Contains(key) || len(key) == 0 || bytes.Equal(key, o.route.StartKey) {
		return nil, rpc.Errorf(rpc.CodeInvalid, "split region %d: key %q is not inside (%q, %q)", o.route.RegionId, key, o.route.StartKey, o.route.EndKey)
	}
	return [][]byte{key}, nil
}

// divideManifest bisects, because each division halves the estimated sizes of the files.
func divideManifest(manifest *pb.Manifest, keys [][]byte) []*pb.Manifest {
	if len(keys) == 0 {
		return []*pb.Manifest{manifest}
	}
	middle := len(keys) / 2
	left, right := region.SplitManifest(manifest, keys[middle])
	return append(divideManifest(left, keys[:middle]), divideManifest(right, keys[middle+1:])...)
}
