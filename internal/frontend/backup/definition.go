package backup

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/frontend/consumer"
	"github.com/kobalt-grid/regiondb/internal/frontend/pointintime"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// Grants and attributes are no changes, so a follower reads them for each segment. That can be
// long after the segment's instants, if it was stopped or had no coordinator.

// tableDefinition has what a table had when a segment was written.
type tableDefinition struct {
	Grants     map[string]client.Right `json:"grants"`
	Attributes map[string][]byte       `json:"attributes"`
	// Watermark is that of the cursor when the definition was read. Later segments repeat it while no read succeeds.
	Watermark           int64      `json:"watermark"`
	LastGrantChange     lastChange `json:"last_grant_change,omitzero"`
	LastAttributeChange lastChange `json:"last_attribute_change,omitzero"`
}

// lastChange is zero if the table had no recorded change, or if release 0.5.0 wrote the segment.
type lastChange struct {
	Sequence uint64 `json:"sequence"`
	Time     int64  `json:"time"`
}

func newDefinition(table *pb.Table, watermark int64) *tableDefinition {
	definition := &tableDefinition{Grants: decodeGrants(table), Attributes: table.Attributes, Watermark: watermark}
	definition.LastGrantChange = lastChange{table.LastGrantChange.GetSequence(), table.LastGrantChange.GetUnixMicroseconds()}
	if changes := table.AttributeChanges; len(changes) > 0 {
		definition.LastAttributeChange = lastChange{changes[len(changes)-1].Sequence, changes[len(changes)-1].UnixMicroseconds}
	}
	return definition
}

// recordDefinition follows the reading of a segment's changes. After a failure the header keeps the previous definition.
func (f *follower) recordDefinition(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, segmentInterval)
	defer cancel()
	table, previous := f.cluster.Table(f.tableName), f.header.Definition
	if f.hasLeader.Load() {
		if info, err := table.Describe(ctx); err == nil && info.ID == f.header.Cursor.TableID {
			f.header.Definition = newDefinition(extension.GetStoredTable(info), f.header.Cursor.GetWatermark())
		}
	} else if info, err := table.DescribeLastKnown(ctx); err == nil && info.ID == f.header.Cursor.TableID && previous != nil {
		// A server's catalog may be older than previous or than a backup, so it only lowers rights.
		ascendingRights := []client.Right{client.RightRead, client.RightWrite, client.RightAdmin}
		for name, right := range previous.Grants {
			if lastKnown, isGranted := info.Grants[name]; !isGranted {
				delete(previous.Grants, name)
			} else if slices.Index(ascendingRights, lastKnown) < slices.Index(ascendingRights, right) {
				previous.Grants[name] = lastKnown
			}
		}
	}
}

// readDefinitions returns the distinct readings around the instant, newest first: from the first
// one that follows it to the last one that was stored before it. It returns none if none follows it.
func (r *replay) readDefinitions(ctx context.Context, covered coverage) (definitions []*tableDefinition, _ error) {
	path, backupTime := covered.listPath(math.MaxInt64), covered.cursor.GetWatermark()
	readOwnDefinition := func(stored *segment) (*tableDefinition, error) {
		header, _, err := readSegment(ctx, r.store, stored)
		if read := header.Definition; read != nil && read.Watermark == stored.watermark && read.Watermark >= backupTime {
			return read, err
		}
		return nil, err
	}
	for index := len(r.path) - 1; len(definitions) == 0; index++ {
		if index == len(path) {
			return nil, nil
		} else if read, err := readOwnDefinition(path[index]); err != nil {
			return nil, err
		} else if read != nil {
			definitions = append(definitions, read)
		}
	}
	for _, stored := range slices.Backward(path[:len(r.path)-1]) {
		if read, err := readOwnDefinition(stored); err != nil {
			return nil, err
		} else if read == nil {
			continue
		} else if definitions = append(definitions, read); stored.ModificationTime.Add(pb.MaxClockLead).UnixMicro() < r.instant {
			return definitions, nil
		}
	}
	return append(definitions, newDefinition(covered.manifest.Table, backupTime)), nil
}

// selectDefinition returns the one of readDefinitions whose grants or attributes are those of instant, or nil.
// Without a recorded change, they must be equal in all readings around it.
func selectDefinition(definitions []*tableDefinition, instant int64, getLastChange func(*tableDefinition) lastChange, isEqual func(a, b *tableDefinition) bool) *tableDefinition {
	index := slices.IndexFunc(definitions, func(read *tableDefinition) bool { return getLastChange(read).Time <= instant })
	if index < 0 {
		return nil
	}
	selected := definitions[index]
	sequence := getLastChange(selected).Sequence
	hasUnseenChange := index > 0 && getLastChange(definitions[index-1]).Sequence != sequence+1
	if hasUnseenChange || sequence == 0 && slices.ContainsFunc(definitions[index:], func(read *tableDefinition) bool { return !isEqual(read, selected) }) {
		return nil
	}
	return selected
}

// selectExactDefinition gives r.definition the grants and attributes of the instant. If they are unknown,
// it has no grants, and the attributes of the backup.
func (r *replay) selectExactDefinition(ctx context.Context, covered coverage) error {
	definitions, err := r.readDefinitions(ctx, covered)
	granted := selectDefinition(definitions, r.instant, func(d *tableDefinition) lastChange { return d.LastGrantChange },
		func(a, b *tableDefinition) bool { return maps.Equal(a.Grants, b.Grants) })
	altered := selectDefinition(definitions, r.instant, func(d *tableDefinition) lastChange { return d.LastAttributeChange },
		func(a, b *tableDefinition) bool { return maps.EqualFunc(a.Attributes, b.Attributes, bytes.Equal) })
	r.hasUnknownGrants, r.hasUnknownAttributes = granted == nil, altered == nil
	r.definition = &tableDefinition{Attributes: covered.manifest.Table.Attributes}
	if altered != nil {
		r.definition.Attributes = altered.Attributes
	}
	if granted != nil {
		r.definition.Grants = granted.Grants
	}
	return err
}

// checkDefinition refuses a restore that would apply grants or attributes of another time than its instant.
func (r *replay) checkDefinition(backupID string, createsTable, shouldGrant bool) error {
	const cause = "%w: the table's %s at %s are unknown, because `backup --follow` did not read them then, or is of release 0.4.0; %s"
	switch {
	case r == nil:
	case createsTable && r.hasUnknownAttributes:
		return fmt.Errorf(cause, pointintime.ErrNotCovered, "attributes", consumer.FormatTime(r.instant),
			"create the table with the backup's by --backup "+backupID+" without --at, and then add --at and --all")
	case shouldGrant && r.hasUnknownGrants:
		return fmt.Errorf(cause, pointintime.ErrNotCovered, "grants", consumer.FormatTime(r.instant), "omit --grants")
	}
	return nil
}
