package bulk

import (
	"bytes"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// countExpiredCells returns how many of cells, which are in a row's order, the
// TTLs of families hide at now.
func countExpiredCells(cells []client.Cell, families []client.Family, now time.Time) (expiredCount int64) {
	for _, family := range families {
		if family.TTL == 0 {
			continue
		}
		cutoff, versionIndex := now.Add(-family.TTL).UnixMicro(), 0
		var previous *client.Cell
		for index := range cells {
			cell := &cells[index]
			if string(cell.Family) != family.Name {
				continue
			}
			if previous == nil || !bytes.Equal(cell.Qualifier, previous.Qualifier) {
				versionIndex = 0
			}
			if cell.Timestamp != row.ServerTimestamp && cell.Timestamp < cutoff && versionIndex >= family.MinVersions {
				expiredCount++
			}
			previous, versionIndex = cell, versionIndex+1
		}
	}
	return expiredCount
}
