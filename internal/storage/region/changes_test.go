package region_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

func (h *harness) enableChangeLog() {
	schema := proto.CloneOf(h.region.GetManifest().Schema)
	schema.Version, schema.ChangeRetentionMicroseconds = schema.Version+1, 3600*second
	require.NoError(h.t, h.region.SetSchema(h.t.Context(), schema))
}

func TestStartRejectsManifestThatLostAChangeFileAfterOpen(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		h.enableChangeLog()
		h.applyOperations("r", setCell("q", "v"))
		h.flushRegion()
		noRecords := replayFunc(func(func(uint64, []byte) error) error { return nil })
		prepared, err := h.Engine.Open(h.t.Context(), &pb.Route{Epoch: 2}, h.region.GetManifest(), noRecords)
		require.NoError(h.t, err)
		manifest := proto.CloneOf(h.region.GetManifest())
		lost := manifest.ChangeLog.Files[0]
		manifest.RemoveLostFiles(func(reference *pb.FileReference) bool { return reference == lost })
		manifest.Logs = append(manifest.Logs, &pb.LogSource{Epoch: 2})
		require.ErrorContains(h.t, prepared.Start(2, manifest, h.Log, nil), "has changed")
	})
}

func TestCutLogsItsTimeWhileAWriteWaitsForAFile(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		h.enableChangeLog()
		h.applyOperations("r", appendValue("a"))
		h.setRegion(h.MoveRegion(h.region))
		h.restartRegion()
		h.clock.AddDuration(time.Minute)
		diskReady := make(chan struct{})
		h.Files.SetReadHook(func() error { <-diskReady; return nil })
		appended := h.submitMutation(row.RequestID{}, "r", appendValue("b"))

		cut, err := h.region.PrepareCut(h.t.Context())
		require.NoError(h.t, err)
		cut.PauseWrites()
		cut.FreezeMemtable()
		require.False(h.t, appended.isDone)
		close(diskReady)
		err = cut.FlushMemtable(h.t.Context())
		cut.Release()
		require.NoError(h.t, err)
		require.GreaterOrEqual(h.t, h.region.GetManifest().ChangeLog.TimeMark, startTime+60*second)
		synctest.Wait()
		require.NoError(h.t, appended.err)
		require.Equal(h.t, "ab", h.getValues("r"))
	})
}
