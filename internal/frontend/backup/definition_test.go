package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// setOwner makes owner the table's attribute and its only client, unless it is empty.
func (f fixture) setOwner(owner string) tableState {
	require.NoError(f, f.table.Alter(f.Context(), client.TableChange{SetAttributes: map[string][]byte{"owner": []byte(owner)}}))
	right := map[string]client.Right{"": client.RightNone, "billing": client.RightRead, "grid": client.RightWrite}[owner]
	require.NoError(f, f.table.Grant(f.Context(), "client", right))
	return f.changeRows(len(owner))
}

func (f fixture) requireOwner(state tableState, expectedOwner string, expectedRight client.Right) {
	f.Helper()
	require.Equal(f, state.rows, f.restoreRows("restored", RestoreOptions{At: state.instant, ShouldGrant: true}))
	info, err := f.client.Table("restored").Describe(f.Context())
	require.NoError(f, err)
	require.Equal(f, expectedOwner, string(info.Attributes["owner"]))
	require.Equal(f, expectedRight, info.Grants["client"])
	require.NoError(f, f.client.Table("restored").Purge(f.Context()))
}

func (f fixture) rewriteSegmentHeaders(rewrite func(*segmentHeader)) {
	tree, err := listSegments(f.Context(), f.store)
	require.NoError(f, err)
	for _, stored := range tree {
		header, entries, err := readSegment(f.Context(), f.store, stored)
		require.NoError(f, err)
		rewrite(&header)
		content, err := encodeSegment(header, entries)
		require.NoError(f, err)
		require.NoError(f, writeBytes(f.Context(), f.store, stored.Name, content))
	}
}

func TestInstantOfAStoppedFollowerHasItsOwnAttributesAndGrants(t *testing.T) {
	runWithRetention(t, time.Hour, func(f fixture) {
		f.coverPastInstants()
		first := f.changeRows(0)
		second := f.setOwner("billing")
		f.coverPastInstants()
		third := f.changeRows(1)
		fourth := f.setOwner("grid")
		f.coverPastInstants()
		f.requireOwner(first, "", "")
		f.requireOwner(second, "billing", client.RightRead)
		f.requireOwner(third, "billing", client.RightRead)
		f.requireOwner(fourth, "grid", client.RightWrite)
	})
}

// requireOwnerAttribute restores state without its grants.
func (f fixture) requireOwnerAttribute(state tableState, expectedOwner string) {
	f.Helper()
	require.Equal(f, state.rows, f.restoreRows("restored", RestoreOptions{At: state.instant}))
	info, err := f.client.Table("restored").Describe(f.Context())
	require.NoError(f, err)
	require.Equal(f, expectedOwner, string(info.Attributes["owner"]))
	require.NoError(f, f.client.Table("restored").Purge(f.Context()))
}

// undoChangeWithoutFollower returns a state whose owner no segment has.
func (f fixture) undoChangeWithoutFollower() tableState {
	f.setOwner("billing")
	f.coverPastInstants()
	unread := f.setOwner("grid")
	f.setOwner("billing")
	f.coverPastInstants()
	return unread
}

// convertToRelease5 removes what release 0.5.0 did not write.
func (f fixture) convertToRelease5() {
	f.rewriteManifests(func(manifest *pb.BackupManifest) { manifest.ClusterVersion, manifest.Table.LastGrantChange = 0, nil })
	f.rewriteSegmentHeaders(func(header *segmentHeader) {
		header.Definition = &tableDefinition{Grants: header.Definition.Grants, Attributes: header.Definition.Attributes, Watermark: header.Definition.Watermark}
	})
}

func TestInstantWithAttributesAndGrantsThatNoFollowerReadIsExactOrRefused(t *testing.T) {
	for name, convert := range map[string]func(fixture){"this release": func(fixture) {}, "release 0.5.0": fixture.convertToRelease5} {
		t.Run(name, func(t *testing.T) {
			runWithRetention(t, time.Hour, func(f fixture) {
				unread := f.undoChangeWithoutFollower()
				convert(f)
				f.requireOwnerAttribute(unread, "grid")
				f.requireRestoreFailure("refused", RestoreOptions{At: unread.instant, ShouldGrant: true}, "omit --grants")

				standby := startCluster(f.T, f.store)
				standby.requireRestoreFailure("restored", RestoreOptions{At: unread.instant}, "the table's attributes at")
				backupID := f.listObjects(completeDirectory)[0].Name[len(completeDirectory):]
				standby.restoreRows("restored", RestoreOptions{ID: backupID})
				options := RestoreOptions{ID: backupID, At: unread.instant, MayReplaceRows: true}
				require.Equal(f, unread.rows, standby.restoreRows("restored", options))
				options.ShouldGrant = true
				standby.requireRestoreFailure("restored", options, "omit --grants")
			})
		})
	}
}

func TestLaterSegmentDecidesTheAttributesOfSegmentsOfRelease5(t *testing.T) {
	runWithRetention(t, time.Hour, func(f fixture) {
		unread := f.undoChangeWithoutFollower()
		unchanged := f.changeRows(0)
		f.coverPastInstants()
		f.coverPastInstants()
		f.convertToRelease5()
		f.coverPastInstants()
		standby := startCluster(f.T, f.store)
		standby.requireRestoreFailure("restored", RestoreOptions{At: unread.instant}, "the table's attributes at")
		standby.requireOwnerAttribute(unchanged, "billing")
	})
}

func TestGrantsBeforeClusterVersion4AreRefused(t *testing.T) {
	runWithRetention(t, time.Hour, func(f fixture) {
		unread := f.undoChangeWithoutFollower()
		f.rewriteManifests(func(manifest *pb.BackupManifest) { manifest.ClusterVersion, manifest.Table.LastGrantChange = 3, nil })
		f.rewriteSegmentHeaders(func(header *segmentHeader) { header.Definition.LastGrantChange = lastChange{} })
		f.requireRestoreFailure("refused", RestoreOptions{At: unread.instant, ShouldGrant: true}, "omit --grants")
	})
}
