package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/pointintime"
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

func TestInstantWithAttributesAndGrantsThatNoFollowerReadIsRefused(t *testing.T) {
	runWithRetention(t, time.Hour, func(f fixture) {
		f.setOwner("billing")
		f.coverPastInstants()
		unread := f.setOwner("grid")
		f.setOwner("billing")
		f.coverPastInstants()
		f.requireUncovered(unread.instant, "attributes")

		backupID := f.listObjects(completeDirectory)[0].Name[len(completeDirectory):]
		f.restoreRows("restored", RestoreOptions{ID: backupID})
		options := RestoreOptions{ID: backupID, At: unread.instant, MayReplaceRows: true}
		require.Equal(f, unread.rows, f.restoreRows("restored", options))
		options.ShouldGrant = true
		f.requireRestoreFailure("restored", options, "omit --grants")
	})
}

func TestSegmentsOfRelease5RestoreAnInstantBetweenEqualDefinitions(t *testing.T) {
	runWithRetention(t, time.Hour, func(f fixture) {
		f.setOwner("billing")
		f.coverPastInstants()
		unchanged := f.changeRows(0)
		f.coverPastInstants()
		beforeChange := f.changeRows(1)
		f.setOwner("grid")
		f.coverPastInstants()
		f.rewriteSegmentHeaders(func(header *segmentHeader) {
			header.Definition.LastAttributeChange, header.Definition.LastGrantChange = lastChange{}, lastChange{}
		})
		f.requireOwner(unchanged, "billing", client.RightRead)
		_, err := Restore(f.Context(), f.client, "refused", f.store, RestoreOptions{At: beforeChange.instant})
		require.ErrorIs(f, err, pointintime.ErrNotCovered)
	})
}
