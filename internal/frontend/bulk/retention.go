package bulk

import (
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// versionCounts counts the versions of one column in the input, and those that are older than the TTL.
type versionCounts struct{ total, old int }

// retentionChecker finds the cells of an input that the limits of their families would hide at once.
type retentionChecker struct {
	families []client.Family
	now      time.Time
	options  *ImportOptions
	// columns has the columns of the current row, by the hash of their names.
	columns                    map[xxh3.Uint128]versionCounts
	expiredCount, droppedCount int64
}

func (c *retentionChecker) findFamily(cell *client.Cell) *client.Family {
	return &c.families[slices.IndexFunc(c.families, func(family client.Family) bool { return family.Name == string(cell.Family) })]
}

func isOlderThanTTL(timestamp int64, ttl time.Duration, now time.Time) bool {
	return timestamp != row.ServerTimestamp && ttl > 0 && timestamp < now.UnixMicro()-ttl.Microseconds()
}

func (c *retentionChecker) isOld(cell *client.Cell) bool {
	return cell.Timestamp != row.ServerTimestamp && isOlderThanTTL(cell.Timestamp, c.findFamily(cell).TTL, c.now)
}

// keepsAllCells is a fast test of whether cells are of distinct columns, and younger than their TTLs.
func (c *retentionChecker) keepsAllCells(cells []client.Cell) bool {
	for index := range cells {
		if c.isOld(&cells[index]) || (index > 0 && cells[index-1].GetColumn().Compare(cells[index].GetColumn()) >= 0) {
			return false
		}
	}
	return true
}

// addVersion counts a cell of the current row. It returns an error if a cell is lost that the options do not give up.
func (c *retentionChecker) addVersion(columnName []byte, cell *client.Cell) error {
	family, columnHash := c.findFamily(cell), xxh3.Hash128(columnName)
	counts := c.columns[columnHash]
	countExpired := func() int { return max(min(counts.old, counts.total-family.MinVersions), 0) }
	previousExpiredCount := countExpired()
	if counts.total++; c.isOld(cell) {
		counts.old++
	}
	c.columns[columnHash] = counts
	if family.MaxVersions > 0 && counts.total > family.MaxVersions {
		if c.droppedCount++; !c.options.AcceptsDroppedVersions {
			return fmt.Errorf("has %d timestamps, but its family has --max-versions %d; add the time to --key, raise that limit, "+
				"or pass --accept-dropped-versions to keep only the newest", counts.total, family.MaxVersions)
		}
	}
	if countExpired() > previousExpiredCount {
		if c.expiredCount++; !c.options.AcceptsExpiredCells {
			return fmt.Errorf("has a cell from before %s, which is already expired under its family's TTL; raise the TTL, "+
				"or pass --accept-expired-cells to import only the other cells", c.now.Add(-family.TTL).UTC().Format(time.RFC3339))
		}
	}
	return nil
}

// checkTimestampUnits refuses a timestamp in nanoseconds, and one in milliseconds or seconds
// that a TTL would hide. As microseconds, every one of the latter is in 1970.
func checkTimestampUnits(cells []client.Cell, families []client.Family, now time.Time) error {
	for index := range cells {
		cell := &cells[index]
		if cell.Timestamp == row.ServerTimestamp {
			continue
		}
		if err := row.CheckTimestampLead(cell.Timestamp, now.UnixMicro()); err != nil {
			return err
		}
		if cell.Timestamp < row.YearMicroseconds && slices.ContainsFunc(families, func(family client.Family) bool {
			return family.Name == string(cell.Family) && family.MinVersions == 0 && isOlderThanTTL(cell.Timestamp, family.TTL, now)
		}) {
			return fmt.Errorf("%s, and is already expired under the TTL of family %q", row.DescribeTimestamp(cell.Timestamp, now.UnixMicro()), cell.Family)
		}
	}
	return nil
}
