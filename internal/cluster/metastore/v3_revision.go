package metastore

import (
	"context"

	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

const v3RevisionKey = "cluster/v3-revision"

// LoadV3Revision returns a revision from which the cluster version is at least 3, or zero if none is known yet.
// AllocateID returns revisions, so releases up to 0.4.0 had no part in a snapshot with a higher id.
//
// Each increase of the version rewrites the cluster's id. A call at version 3 therefore stores that entry's revision.
func (s *Store) LoadV3Revision(ctx context.Context) (uint64, error) {
	stored := &pb.Counter{}
	if revision, err := ReadRecord(ctx, s.kv, v3RevisionKey, stored); revision != 0 || err != nil {
		return stored.Value, err
	}
	id, err := GetEntry(ctx, s.kv, clusterIDKey)
	if len(id.GetValue()) == 0 || clusterversion.Version(id.Value[0]) < clusterversion.V3 {
		return 0, err
	}
	if stored.Value = uint64(id.Revision); clusterversion.Version(id.Value[0]) == clusterversion.V3 {
		_, err = SwapRecord(ctx, s.kv, v3RevisionKey, 0, stored)
	}
	return stored.Value, err
}
