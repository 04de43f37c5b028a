package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/frontend/consumer"
	"github.com/kobalt-grid/regiondb/internal/frontend/pointintime"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// Grants and attributes are no changes, so a follower reads them for each segment. That can be
// long after the segment's instants, if it was stopped or had no coordinator.

// tableDefinition has what a table had when a segment was written.
type tableDefinition struct {
	Grants     map[string]client.Right `json:"grants"`
	Attributes map[string][]byte       `json:"attributes"`
	// ErasureDeadline is nil if a release up to 0.6.0 wrote the segment, and zero for the default.
	ErasureDeadline *time.Duration `json:"erasure_deadline_nanoseconds,omitempty"`
	// Watermark is that of the cursor when the definition was read. Later segments repeat it while no read succeeds.
	Watermark           int64      `json:"watermark"`
	LastGrantChange     lastChange `json:"last_grant_change,omitzero"`
	LastAttributeChange lastChange `json:"last_attribute_change,omitzero"`
	// HasLastChanges is false if release 0.5.0 wrote the segment. Such a reading cannot show a change that was undone.
	HasLastChanges bool `json:"has_last_changes,omitempty"`
}

// lastChange is zero if the table had no recorded change.
type lastChange struct {
	Sequence uint64 `json:"sequence"`
	Time     int64  `json:"time"`
}

func newDefinition(table *pb.Table, watermark int64) *tableDefinition {
	definition := &tableDefinition{Grants: decodeGrants(table), Attributes: table.Attributes, Watermark: watermark, HasLastChanges: true}
	definition.ErasureDeadline = new(time.Duration(table.Schema.GetErasureDeadlineMicroseconds()) * time.Microsecond)
	definition.LastGrantChange = lastChange{table.LastGrantChange.GetSequence(), table.LastGrantChange.GetUnixMicroseconds()}
	definition.LastAttributeChange = lastChange{table.GetLastAttributeChange().GetSequence(), table.GetLastAttributeChange().GetUnixMicroseconds()}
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

// readDefinitions returns the distinct readings with last changes around the instant, newest first: from one
// that follows it to the last one that was stored before it, or else to base. It returns none if none follows it.
func (r *replay) readDefinitions(ctx context.Context, covered coverage, base *tableDefinition) (definitions []*tableDefinition, _ error) {
	path := covered.listPath(math.MaxInt64)
	readOwnDefinition := func(stored *segment) (*tableDefinition, error) {
		header, _, err := readSegment(ctx, r.store, stored)
		if read := header.Definition; read != nil && read.Watermark == stored.watermark && read.Watermark >= base.Watermark {
			return read, err
		}
		return nil, err
	}
	for index := len(r.path) - 1; len(definitions) == 0; index++ {
		if index == len(path) {
			return nil, nil
		} else if read, err := readOwnDefinition(path[index]); err != nil {
			return nil, err
		} else if read != nil && read.HasLastChanges {
			definitions = append(definitions, read)
		} else if read != nil { // Release 0.5.0 may have written thousands of segments, so only the last one is tried.
			index = max(index, len(path)-2)
		}
	}
	for _, stored := range slices.Backward(path[:len(r.path)-1]) {
		if read, err := readOwnDefinition(stored); err != nil {
			return nil, err
		} else if read == nil || !read.HasLastChanges {
			continue
		} else if definitions = append(definitions, read); stored.ModificationTime.Add(pb.MaxClockLead).UnixMicro() < r.instant {
			return definitions, nil
		}
	}
	return append(definitions, base), nil
}

// selectDefinition returns the one of readDefinitions whose grants or attributes are those of instant, or nil.
// isRecorded tells whether the table has recorded every such change since the oldest of definitions.
func selectDefinition(definitions []*tableDefinition, instant int64, getLastChange func(*tableDefinition) lastChange, isRecorded bool) *tableDefinition {
	index := slices.IndexFunc(definitions, func(read *tableDefinition) bool { return getLastChange(read).Time <= instant })
	if index < 0 {
		return nil
	}
	sequence := getLastChange(definitions[index]).Sequence
	if hasUnseenChange := index > 0 && getLastChange(definitions[index-1]).Sequence != sequence+1; hasUnseenChange || sequence == 0 && !isRecorded {
		return nil
	}
	return definitions[index]
}

func getLastGrantChange(read *tableDefinition) lastChange     { return read.LastGrantChange }
func getLastAttributeChange(read *tableDefinition) lastChange { return read.LastAttributeChange }

// selectExactDefinition gives r.definition the grants and attributes of the instant. If they are unknown,
// it has no grants, and the attributes of the backup. It keeps the newest erasure deadline.
func (r *replay) selectExactDefinition(ctx context.Context, covered coverage) error {
	base := newDefinition(covered.manifest.Table, covered.cursor.GetWatermark())
	definitions, err := r.readDefinitions(ctx, covered, base)
	baseVersion := clusterversion.Version(covered.manifest.ClusterVersion)
	granted := selectDefinition(definitions, r.instant, getLastGrantChange, baseVersion >= clusterversion.V4)
	// A command that stores last changes runs at no version below 3.
	altered := selectDefinition(definitions, r.instant, getLastAttributeChange, baseVersion >= clusterversion.V3 || !slices.Contains(definitions, base))
	r.hasUnknownGrants, r.hasUnknownAttributes = granted == nil, altered == nil
	r.definition = &tableDefinition{Attributes: cmp.Or(altered, base).Attributes, ErasureDeadline: r.definition.ErasureDeadline}
	if granted != nil {
		r.definition.Grants = granted.Grants
	}
	return err
}

// findAttributesInCluster takes attributes that the segments leave unknown from the history of the backup's table, if the cluster still has it.
func (j *restoreJob) findAttributesInCluster(ctx context.Context) error {
	source, err := j.cluster.Table(j.manifest.Table.Name).Describe(ctx)
	if errors.Is(err, client.ErrTableNotFound) || err == nil && source.ID != j.manifest.Table.Id {
		return nil
	} else if err != nil {
		return err
	}
	clusterID, err := extension.GetClusterID(j.cluster.Table(source.Name), ctx)
	if err != nil || clusterID != j.manifest.ClusterId {
		return err
	}
	now, err := consumer.GetClusterTime(ctx, j.cluster, "")
	if now.FollowsV3(j.manifest.Parts[0].SnapshotId) {
		j.replay.hasUnknownAttributes = j.manifest.Table.ReplayAttributeChanges(extension.GetStoredTable(source), j.replay.instant) != nil
	}
	return err
}

// checkDefinition refuses a restore that would apply grants or attributes of another time than its instant.
func (j *restoreJob) checkDefinition(ctx context.Context, createsTable, shouldGrant bool) error {
	const cause = "%w: the table's %s at %s are unknown, because `backup --follow` did not read them then, or %s; %s"
	r := j.replay
	if r == nil {
		return nil
	}
	if createsTable && r.hasUnknownAttributes {
		if err := j.findAttributesInCluster(ctx); err != nil {
			return err
		} else if r.hasUnknownAttributes {
			return fmt.Errorf(cause, pointintime.ErrNotCovered, "attributes", consumer.FormatTime(r.instant), "is of a release before 0.6.0",
				"create the table with the backup's by --backup "+formatID(j.manifest)+" without --at, and then add --at and --all")
		}
	}
	if shouldGrant && r.hasUnknownGrants {
		return fmt.Errorf(cause, pointintime.ErrNotCovered, "grants", consumer.FormatTime(r.instant), "its backup precedes cluster version 4", "omit --grants")
	}
	return nil
}
