package consumer

import (
	"cmp"
	"slices"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// FamilyReport is one region's part of a change of families.
type FamilyReport struct {
	Keys row.Range
	// Time is the change time. The previous TTLs applied up to ExpiryTime.
	Time, ExpiryTime int64
	// HasExpiryTime is false if ExpiryTime is an estimate. Releases up to 0.4.0 recorded none.
	HasExpiryTime bool
}

// FamilyReports maps a schema version to its reports, which may span batches.
type FamilyReports map[uint64][]FamilyReport

// AddChanges adds the reports among changes, and retains no memory of changes.
func (f FamilyReports) AddChanges(changes []client.Change) {
	for index := range changes {
		if next := &changes[index]; next.Kind == client.ChangeFamilies {
			expiryTime := extension.GetExpiryTime(next)
			f[next.SchemaVersion] = append(f[next.SchemaVersion], FamilyReport{row.Range(next.Keys).Clone(), next.Time, cmp.Or(expiryTime, next.Time), expiryTime != 0})
		}
	}
}

// CoversKeys reports whether the reports of schemaVersion partition keys.
func (f FamilyReports) CoversKeys(schemaVersion uint64, keys client.Range) bool {
	ranges := slices.DeleteFunc([]row.Range{{End: keys.Start}, {Start: keys.End}}, row.Range.IsUnbounded)
	for _, report := range f[schemaVersion] {
		ranges = append(ranges, report.Keys)
	}
	return row.IsPartition(ranges)
}
