package server_test

import (
	"testing"
	"time"

	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/openbug"
)

func TestThreeMachinesWithSpaceAcceptWritesBesideAFullRack(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	runCluster(t, memcluster.Options{Racks: []string{"a", "a", "a", "b"}}, func(t *testing.T, f *fixture) {
		f.fillDisk("server-4")
		time.Sleep(30 * time.Second)
		_, err := f.table.Mutate(t.Context(), newPut("row", "value"))
		openbug.RequireCorrect(t, err == nil, "a write failed although three machines have space: %v", err)
	})
}
