package region_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/region"
)

var purgeSeedCount = flag.Uint64("purge-seeds", 60, "number of seeds of TestDeletedFifthOfARegionIsPurgedAtOnce")

// ingestOperations commits the operations of keys as one file.
func (h *harness) ingestOperations(keys []string, operations map[string][]row.Operation) {
	h.t.Helper()
	ingestion, err := h.region.BeginIngestion(h.t.Context())
	require.NoError(h.t, err)
	defer ingestion.Release()
	require.NoError(h.t, ingestion.AddRows(&rowList{slices.Sorted(slices.Values(keys)), operations}))
	clusterTime, _ := h.clusterClock.ReadTime()
	require.NoError(h.t, ingestion.Commit(newRequestID(clusterTime, ingestion.UploadID), nil))
}

// cancelMeasurement starts a pause of writes, and cancels it at its first read of a file.
func (h *harness) cancelMeasurement() {
	ctx, cancel := context.WithCancel(h.t.Context())
	defer cancel()
	h.Files.SetReadHook(func() error { cancel(); return ctx.Err() })
	defer h.Files.SetReadHook(nil)
	if _, err := h.region.Quiesce(ctx); err == nil {
		h.region.Resume()
	}
}

// Each seed draws the sizes of the rows, the kind of deletion, and how each batch of deletions reaches the files.
func TestDeletedFifthOfARegionIsPurgedAtOnce(t *testing.T) {
	for seed := range *purgeSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runWithRegion(t, region.Config{}, &pb.Family{MaxVersions: 1}, func(h *harness) { checkPurgeOfAFifth(h, rand.New(rand.NewPCG(seed, 2018))) })
		})
	}
}

func checkPurgeOfAFifth(h *harness, random *rand.Rand) {
	// Every largeStride-th row has a value of largeBytes, and a fifth of those are deleted.
	type tableShape struct{ rowCount, largeStride, largeBytes int }
	shape := drawElement(random, tableShape{2000, 1, 300}, tableShape{5000, 100, 20_000}, tableShape{3000, 100, largeValueBytes}, tableShape{8000, 8, 3000}, tableShape{40_000, 1, 0})
	deletion := drawElement(random, []row.Operation{deleteRow()}, []row.Operation{{Kind: row.DeleteFamily, Family: []byte("f")}},
		[]row.Operation{{Kind: row.DeleteColumn, Family: []byte("f"), Qualifier: []byte("q")}}, []row.Operation{deleteRow(), setCell("other", "")})
	if shape.largeBytes == 0 { // The replacements would be most of the region.
		deletion = deletion[:1]
	}
	var keys, largeKeys []string
	operations := map[string][]row.Operation{}
	for index := range shape.rowCount {
		key, value := formatKey(index), fmt.Sprint(random.IntN(200))
		if index%shape.largeStride == 0 {
			largeKeys, value = append(largeKeys, key), value+generateValue(shape.largeBytes)
		}
		keys, operations[key] = append(keys, key), []row.Operation{setVersion("q", startTime, value)}
	}
	applyRows := func(keys []string) {
		for _, key := range keys {
			h.applyOperations(key, operations[key]...)
		}
	}
	// An ingestion must also measure the rows that are still in the memtable.
	isUnflushed := shape.largeBytes > 0 && random.IntN(4) == 0
	if isUnflushed {
		applyRows(keys)
	} else {
		h.ingestOperations(keys, operations)
		h.compactRegion()
	}

	random.Shuffle(len(largeKeys), func(left, right int) { largeKeys[left], largeKeys[right] = largeKeys[right], largeKeys[left] })
	deletedKeys := largeKeys[:len(largeKeys)/5]
	for batch := range slices.Chunk(deletedKeys, len(deletedKeys)/drawElement(random, 1, 2, 5)) {
		for _, key := range batch {
			operations[key] = deletion
		}
		if isUnflushed || random.IntN(2) == 0 {
			h.ingestOperations(batch, operations)
		} else {
			applyRows(batch)
		}
		drawElement(random, func() {}, h.flushRegion, h.restartRegion, func() { h.cancelMeasurement(); h.cancelMeasurement() }, func() {
			h.flushRegion()
			require.NoError(h.t, h.region.CompactNewerFiles(h.t.Context(), 1, h.getFileCount()))
		})()
	}
	oldestNumber := h.listFileNumbers()[0]
	h.runScheduler(10 * time.Second)
	require.NotContains(h.t, h.listFileNumbers(), oldestNumber, "shape=%+v, deletion=%+v, manifest=%v", shape, deletion, h.region.GetManifest())
	require.Len(h.t, listKeys(h.t, h.region), shape.rowCount-len(deletedKeys)*(2-len(deletion)))
}

func TestDeletedRangeAndDeletedLargeRowsAddUp(t *testing.T) {
	runWithDefaultRegion(t, func(h *harness) {
		for index := range 1000 {
			h.applyOperations(formatKey(index), setCell("q", generateValue(1000)))
		}
		h.applyOperations("large", setCell("q", generateValue(largeValueBytes)))
		h.flushRegion()
		initialBytes := h.getFileBytes()
		h.deleteRows(0, 100)
		h.applyOperations("large", deleteRow())
		h.runScheduler(10 * time.Second)
		require.Less(h.t, h.getFileBytes(), initialBytes-largeValueBytes)
	})
}

func TestLargeRowThatIsDeletedDuringItsFlushLeavesAtOnce(t *testing.T) {
	runWithRegion(t, region.Config{}, &pb.Family{}, func(h *harness) {
		h.putRows(0, 5000, "small")
		h.applyOperations("large", setCell("q", generateValue(largeValueBytes)))
		h.Files.SetFinishHook(func(context.Context) error { time.Sleep(3 * time.Second); return nil })
		flushed := make(chan error, 1)
		go func() { flushed <- h.region.Flush(h.t.Context()) }()
		synctest.Wait()
		h.Files.SetFinishHook(nil)
		h.applyOperations("large", deleteRow())
		h.runScheduler(10 * time.Second)
		require.NoError(h.t, <-flushed)
		require.Less(h.t, h.getFileBytes(), uint64(largeValueBytes))
	})
}

func TestDeletionsThatHideLittleCauseNoPurge(t *testing.T) {
	for name, applyDeletions := range map[string]func(*harness){
		"ingested replacements of absent rows": func(h *harness) {
			keys, operations := []string{}, map[string][]row.Operation{}
			for index := range 2000 {
				key := formatKey(index) + "absent"
				keys, operations[key] = append(keys, key), []row.Operation{deleteRow(), setCell("q", "v")}
			}
			h.ingestOperations(keys, operations)
		},
		"rows that a compaction of the newer files has removed": func(h *harness) {
			for range 10 {
				h.applyOperations("temporary", setCell("q", generateValue(largeValueBytes/2)))
				h.flushRegion()
				h.applyOperations("temporary", deleteRow())
				h.applyOperations("kept", setCell("q", "v"))
				h.flushRegion()
				require.NoError(h.t, h.region.CompactNewerFiles(h.t.Context(), 1, 3))
			}
		},
	} {
		runWithDefaultRegion(t, func(h *harness) {
			h.createFilledRegions(1)
			applyDeletions(h)
			oldestNumber := h.listFileNumbers()[0]
			h.runScheduler(20 * time.Second)
			require.Contains(h.t, h.listFileNumbers(), oldestNumber, name)
		})
	}
}

func TestLargeRowLeavesAtOnceAfterSeveralCanceledMeasurements(t *testing.T) {
	runWithRegion(t, region.Config{}, &pb.Family{}, func(h *harness) {
		initialBytes := h.putLargeAndSmallRows(largeValueBytes)
		for _, index := range []int{1000, 1, 2} {
			h.applyOperations(formatKey(index), deleteRow())
			h.cancelMeasurement()
		}
		h.runScheduler(10 * time.Second)
		require.Less(h.t, h.getFileBytes(), initialBytes-largeValueBytes/2)
	})
}
