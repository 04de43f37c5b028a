package postgres

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCatalogNeedsNoCoordinator(t *testing.T) {
	runWithFixture(t, Config{}, func(t *testing.T, f *fixture) {
		for name := range f.Coordinators {
			f.KillCoordinator(name)
		}
		connection := f.openConnection(nil)
		for range 3 {
			start := time.Now()
			require.Equal(t, "readings", runQuery(connection, "SELECT tablename FROM pg_tables"))
			require.Less(t, time.Since(start), 5*time.Second, "in simulated time")
		}
	})
}
