package server_test

import (
	"testing"
	"time"

	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/openbug"
)

func TestForwardStepOfMostClocksExpiresNoCellEarly(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		startTime, rows := time.Now(), f.putExpiringRows()
		f.stepClocks(10*time.Minute, coordinatorNames[:2]...)
		f.scanTable()
		f.stepClocks(0, coordinatorNames[:2]...)
		rowCount := len(f.scanTable())
		openbug.RequireCorrect(t, rowCount == len(rows), "%d of %d rows with a TTL of 5m remain after %v", rowCount, len(rows), time.Since(startTime).Round(time.Second))
	})
}
