package coordinator

import (
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/cluster/metastore"
)

// A transaction replaces at most this many regions, or manifests and routes of
// about this size.
const (
	maxBatchRegionCount = 400
	maxBatchBytes       = 512 << 10
)

// batch is a range of indexes.
type batch struct{ start, end int }

// divideIntoBatches cuts regions into runs that each fit one transaction.
func divideIntoBatches(regions []metastore.Region) (batches []batch) {
	byteCount := 0
	for index, region := range regions {
		size := proto.Size(region.Route) + proto.Size(region.Manifest)
		if index == 0 || index-batches[len(batches)-1].start == maxBatchRegionCount || byteCount+size > maxBatchBytes {
			batches, byteCount = append(batches, batch{start: index}), 0
		}
		batches[len(batches)-1].end = index + 1
		byteCount += size
	}
	return batches
}
