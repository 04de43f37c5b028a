package integration

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/backup"
	"github.com/kobalt-grid/regiondb/internal/frontend/consumer"
	"github.com/kobalt-grid/regiondb/internal/frontend/localcluster"
	"github.com/kobalt-grid/regiondb/internal/frontend/pointintime"
	"github.com/kobalt-grid/regiondb/internal/frontend/replicate"
	"github.com/kobalt-grid/regiondb/internal/protocol/objectstore"
)

// This file writes and checks what the samples hold since release 0.4.0.

const (
	changedTableName, replicaTableName = "changed", "replica"
	continuousBackupName, historyName  = "continuous-backup", "history.json"
	// sampleChangeRetention is the maximum, so that the sample's changes do not expire.
	sampleChangeRetention = 10 * 366 * 24 * time.Hour
	changedRowCount       = 20
	changeRoundCount      = 4
	// The cursor of the history follows cursorRound, and the continuous backup ends after lastBackupRound.
	cursorRound, lastBackupRound = 2, 3
	// clockMargin exceeds the difference between cluster time and the local clock.
	clockMargin = 100 * time.Millisecond
)

// sampleHistory is what a user would have kept outside the cluster.
type sampleHistory struct {
	// Instants has a time after each round of writeChangeRound.
	Instants map[int]time.Time   `json:"instants"`
	Cursor   client.ChangeCursor `json:"cursor"`
}

func newSilentMonitor() *consumer.Monitor {
	return &consumer.Monitor{Logger: slog.New(slog.DiscardHandler)}
}

func createChangedTable(f *fixture, name string) *client.Table {
	spec := client.TableSpec{Name: name, Families: []client.Family{{Name: family, MaxVersions: 1}}, ChangeRetention: sampleChangeRetention}
	require.NoError(f.t, f.client.CreateTable(f.t.Context(), spec))
	return f.client.Table(name)
}

// writeChangeRound overwrites every row, and then deletes one row and a range of one row.
// It returns an instant before any later write.
func writeChangeRound(f *fixture, table *client.Table, round int) time.Time {
	t, ctx := f.t, f.t.Context()
	for index := range changedRowCount {
		_, err := table.Mutate(ctx, client.NewMutation(formatKey(0, index)).SetAt(family, "v", int64(round), formatSampleValue(index, round)))
		require.NoError(t, err)
	}
	_, err := table.Mutate(ctx, client.NewMutation(formatKey(0, round)).DeleteRow())
	require.NoError(t, err)
	require.NoError(t, table.DeleteRange(ctx, client.Range{Start: formatKey(0, changedRowCount-round), End: formatKey(0, changedRowCount-round+1)}))
	time.Sleep(clockMargin)
	defer time.Sleep(clockMargin)
	return time.Now()
}

func requireRowsOfRound(f *fixture, name string, round int) {
	expectedValues, actualValues := map[string]string{}, map[string]string{}
	for index := range changedRowCount {
		if index != round && index != changedRowCount-round {
			expectedValues[string(formatKey(0, index))] = string(formatSampleValue(index, round))
		}
	}
	for row, err := range f.client.Table(name).Scan(f.t.Context(), client.Range{}, client.ScanOptions{}) {
		require.NoError(f.t, err)
		require.Len(f.t, row.Cells, 1)
		actualValues[string(row.Key)] = string(row.GetValue(family, "v"))
	}
	require.Equal(f.t, expectedValues, actualValues, "table %s after round %d", name, round)
}

// writeChangeSample leaves rounds 1 and 2 in change files that both halves of a split share, round 3
// in their own files, and round 4 in the log. The continuous backup has round 1 in its files, and
// rounds 2 and 3 in segments.
func writeChangeSample(f *fixture, sampleDirectory string) {
	t, ctx, table := f.t, f.t.Context(), createChangedTable(f, changedTableName)
	store := objectstore.Directory(filepath.Join(sampleDirectory, continuousBackupName))
	history := sampleHistory{Instants: map[int]time.Time{1: writeChangeRound(f, table, 1)}}
	_, err := backup.Create(ctx, f.client, changedTableName, store, backup.Options{})
	require.NoError(t, err)

	history.Instants[2] = writeChangeRound(f, table, 2)
	_, history.Cursor = readSampleChanges(f, client.NewChangeCursor(client.Range{}, 0))
	require.NoError(t, table.Flush(ctx))
	require.NoError(t, table.SplitRegion(ctx, formatKey(0, changedRowCount/2)))
	followUntil(f, store, history.Instants[2])
	history.Instants[3] = writeChangeRound(f, table, 3)
	followUntil(f, store, history.Instants[3])

	require.NoError(t, table.Alter(ctx, client.TableChange{SetFamilies: []client.Family{{Name: "added"}}}))
	require.NoError(t, table.Flush(ctx))
	history.Instants[4] = writeChangeRound(f, table, 4)
	content, err := json.MarshalIndent(history, "", "  ")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(sampleDirectory, historyName), append(content, '\n'), 0o644))
}

// followUntil continues the backup in store until it covers instant.
func followUntil(f *fixture, store objectstore.Store, instant time.Time) {
	ctx, cancel := context.WithCancel(f.t.Context())
	defer cancel()
	options, result := backup.FollowOptions{Monitor: newSilentMonitor(), BackupInterval: time.Hour}, make(chan error, 1)
	go func() { result <- backup.Follow(ctx, f.client, changedTableName, store, options) }()
	require.Eventually(f.t, func() bool { return options.Monitor.GetWatermark() >= instant.UnixMicro() }, waitTimeout, 50*time.Millisecond)
	cancel()
	require.ErrorIs(f.t, <-result, context.Canceled)
}

// readSampleChanges describes the changes after cursor, in order for each row key or start key of a range.
func readSampleChanges(f *fixture, cursor client.ChangeCursor) (map[string][]string, client.ChangeCursor) {
	descriptions := map[string][]string{}
	for batch, err := range f.client.Table(changedTableName).ReadChanges(f.t.Context(), cursor, client.ChangeOptions{}) {
		require.NoError(f.t, err)
		cursor = batch.Cursor
		for _, change := range batch.Changes {
			key, description := change.Key, fmt.Sprintf("unexpected change %+v", change)
			switch {
			case change.Kind == client.ChangePut && len(change.Cells) == 1:
				description = fmt.Sprintf("put %d %q", change.Cells[0].Timestamp, change.Cells[0].Value)
			case change.Kind == client.ChangeDelete && change.DeletesRow:
				description = "delete"
			case change.Kind == client.ChangeDeleteRange:
				key, description = change.Keys.Start, fmt.Sprintf("delete to %s", change.Keys.End)
			case change.Kind == client.ChangeFamilies:
				key, description = change.Keys.Start, fmt.Sprintf("%d families", len(change.Families))
			}
			descriptions[string(key)] = append(descriptions[string(key)], description)
		}
	}
	return descriptions, cursor
}

func listExpectedChanges(firstRound int) map[string][]string {
	descriptions := map[string][]string{}
	addChange := func(key []byte, format string, arguments ...any) {
		descriptions[string(key)] = append(descriptions[string(key)], fmt.Sprintf(format, arguments...))
	}
	for round := firstRound; round <= changeRoundCount; round++ {
		if round == changeRoundCount {
			addChange(nil, "2 families")
			addChange(formatKey(0, changedRowCount/2), "2 families")
		}
		for index := range changedRowCount {
			addChange(formatKey(0, index), "put %d %q", round, formatSampleValue(index, round))
		}
		addChange(formatKey(0, round), "delete")
		addChange(formatKey(0, changedRowCount-round), "delete to %s", formatKey(0, changedRowCount-round+1))
	}
	return descriptions
}

func requireChangeSample(f *fixture, sampleDirectory string) {
	t, ctx := f.t, f.t.Context()
	content, err := os.ReadFile(filepath.Join(sampleDirectory, historyName))
	require.NoError(t, err)
	var history sampleHistory
	require.NoError(t, json.Unmarshal(content, &history))

	requireRowsOfRound(f, changedTableName, changeRoundCount)
	changes, _ := readSampleChanges(f, client.NewChangeCursor(client.Range{}, 0))
	require.Equal(t, listExpectedChanges(1), changes)
	changes, _ = readSampleChanges(f, history.Cursor)
	require.Equal(t, listExpectedChanges(cursorRound+1), changes)
	stageInstant := pointintime.Stage
	if filepath.Base(sampleDirectory) == "v0.4.0" { // It recorded no change of attributes, so only its rows restore.
		stageInstant = pointintime.StageRows
	}
	for round := 1; round <= changeRoundCount; round++ {
		staging, err := stageInstant(ctx, f.client, changedTableName, client.Range{}, history.Instants[round])
		require.NoError(t, err)
		requireRowsOfRound(f, staging.Name, round)
		require.NoError(t, staging.Discard(ctx))
	}

	// The zero instant selects the latest one that is covered.
	for round, instant := range map[int]time.Time{cursorRound: history.Instants[cursorRound], lastBackupRound: {}} {
		name, store := fmt.Sprint("continuous_", round), objectstore.Directory(filepath.Join(sampleDirectory, continuousBackupName))
		restored, err := backup.Restore(ctx, f.client, name, store, backup.RestoreOptions{At: instant})
		if !instant.IsZero() && filepath.Base(sampleDirectory) == "v0.4.0" { // Its segments have no attributes.
			require.ErrorContains(t, err, "attributes at")
			_, err = backup.Restore(ctx, f.client, name, store, backup.RestoreOptions{ID: restored.ID})
			require.NoError(t, err)
			restored, err = backup.Restore(ctx, f.client, name, store, backup.RestoreOptions{ID: restored.ID, At: instant, MayReplaceRows: true})
		}
		require.NoError(t, err)
		require.Positive(t, restored.ChangeCount)
		requireRowsOfRound(f, name, round)
	}
}

// writeReplicaSample replicates a snapshot and a round of changes from a temporary cluster.
func writeReplicaSample(f *fixture) {
	source := newFixture(f.t, localcluster.Options{ServerCount: 3})
	table := createChangedTable(source, replicaTableName)
	for round := 1; round <= 2; round++ {
		writeChangeRound(source, table, round)
		require.NoError(f.t, replicate.Run(f.t.Context(), source.client, f.client, replicaTableName, replicate.Options{Monitor: newSilentMonitor(), IsOnce: true}))
	}
}

func requireReplicaSample(f *fixture) {
	t, ctx, table := f.t, f.t.Context(), f.client.Table(replicaTableName)
	requireRowsOfRound(f, replicaTableName, 2)
	_, err := table.Mutate(ctx, client.NewMutation(formatKey(0, 0)).DeleteRow())
	require.ErrorIs(t, err, client.ErrInvalid)
	promotion, err := replicate.Promote(ctx, f.client, replicaTableName)
	require.NoError(t, err)
	require.True(t, promotion.WasFollower)
	require.NotZero(t, promotion.CompleteUntil, "the stored progress")
	writeChangeRound(f, table, 3)
	requireRowsOfRound(f, replicaTableName, 3)
}
