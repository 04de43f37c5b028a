package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

func TestBatchesAreBoundedInCountAndBytes(t *testing.T) {
	regions := make([]metastore.Region, maxBatchRegionCount+3)
	regions[maxBatchRegionCount+1].Route = &pb.Route{StartKey: make([]byte, maxBatchBytes)}
	regions[maxBatchRegionCount+2].Route = &pb.Route{RegionId: 1}
	require.Equal(t, []batch{{0, 400}, {400, 401}, {401, 402}, {402, 403}}, divideIntoBatches(regions))
}
