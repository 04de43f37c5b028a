package bulk

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestImportWithoutBulkNeedsNoCoordinator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := memcluster.Start(t, memcluster.Options{ServerCount: 3})
		f := fixture{T: t, client: cluster.OpenClient()}
		table := f.createTable("readings")
		f.setCell(table, "a", "m", "q", 1, "1")
		for name := range cluster.Coordinators {
			cluster.KillCoordinator(name)
		}
		options := ImportOptions{KeyTemplate: "{key}", Family: "m", ReportWarning: func(message string) { t.Error(message) }}
		_, err := Import(t.Context(), cluster.OpenClient().Table("readings"), []Source{newSource("input.csv", strings.NewReader("key,q\nb,2\n"))}, options)
		require.NoError(t, err)
		require.Len(t, f.listRows(table, nil), 2)
	})
}
