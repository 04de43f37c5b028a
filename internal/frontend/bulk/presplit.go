package bulk

import (
	"context"

	"github.com/kobalt-grid/regiondb/client"
)

// An import gives a region 1/spreadRegionCount of its staged rows, within these bounds.
// Files take about a quarter of the staged bytes.
const (
	spreadRegionCount              = 8
	minRegionBytes, maxRegionBytes = 32 << 20, 2 << 30
)

// splitRegions splits the regions that would receive too many rows, at the boundaries
// of parts. It moves the new regions to other servers while they are cheap to move.
func (s *stager) splitRegions(ctx context.Context, table *client.Table) error {
	regionBytes := min(max(s.rows.GetSize()/spreadRegionCount, minRegionBytes), maxRegionBytes)
	if s.rows.GetSize() <= regionBytes {
		return nil
	}
	regions, err := table.ListRegions(ctx)
	if err != nil {
		return err
	}
	partsPerRegion := max(int(regionBytes/(s.rows.GetSize()/int64(len(s.parts)))), 1)
	serverNames, moveCount := s.options.ServerNames, 0
	if len(serverNames) == 0 {
		serverNames = []string{""}
	}
	for _, region := range regions {
		for _, key := range selectSplitKeys(s.parts, client.Range{Start: region.StartKey, End: region.EndKey}, partsPerRegion) {
			if err := table.SplitRegion(ctx, key); err != nil {
				return err
			}
			if region.FileBytes+region.MemtableBytes > minRegionBytes {
				continue
			}
			if err := table.MoveRegion(ctx, key, serverNames[moveCount%len(serverNames)]); err != nil {
				return err
			}
			moveCount++
		}
	}
	return nil
}

// selectSplitKeys returns the start of every partsPerRegion-th of the parts that are wholly in region.
func selectSplitKeys(parts []client.Range, region client.Range, partsPerRegion int) (keys [][]byte) {
	insideCount := 0
	for _, part := range parts {
		if !region.Contains(part.Start) || len(region.End) > 0 && part.EndsAfter(region.End) {
			continue
		}
		if insideCount > 0 && insideCount%partsPerRegion == 0 {
			keys = append(keys, part.Start)
		}
		insideCount++
	}
	return keys
}
