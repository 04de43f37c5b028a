package server_test

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/openbug"
)

// countChangeFileBytes returns the size of all copies of the table's change files.
func (f *fixture) countChangeFileBytes() (totalBytes uint64) {
	type copyID struct{ incarnation, number, serverID uint64 }
	sizes := map[copyID]uint64{}
	for _, reference := range f.listChangeFiles() {
		for _, serverID := range reference.File.ReplicaServerIds {
			sizes[copyID{reference.File.Incarnation, reference.File.Number, serverID}] = reference.File.SizeBytes
		}
	}
	for _, sizeBytes := range sizes {
		totalBytes += sizeBytes
	}
	return totalBytes
}

func TestMovesAfterSplitsKeepThreeCopiesOfTheChanges(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		formatKey := func(index int) []byte { return fmt.Appendf(nil, "row%03d", index) }
		f.setChangeRetention(time.Hour)
		value := make([]byte, 64<<10)
		for index := range serverCount {
			_, _ = rand.Read(value)
			f.mutateRow(newPut(string(formatKey(index)), string(value)))
		}
		require.NoError(t, f.table.Flush(t.Context()))
		initialBytes := f.countChangeFileBytes()
		for index := 1; index < serverCount; index++ {
			require.NoError(t, f.table.SplitRegion(t.Context(), formatKey(index)))
		}
		for index, name := range f.listServerNames() {
			require.NoError(t, f.table.MoveRegion(t.Context(), formatKey(index), name))
		}
		time.Sleep(time.Minute)
		finalBytes := f.countChangeFileBytes()
		openbug.RequireCorrect(t, finalBytes <= initialBytes*11/10, "the change files grew from %d to %d bytes", initialBytes, finalBytes)
	})
}
