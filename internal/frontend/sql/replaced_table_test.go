package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

func TestStatementReadsNoReplacementOfItsTable(t *testing.T) {
	tables := generateTables(1)
	runCluster(t, 1, map[string]*testTable{"feeders": tables["feeders"], "meters": tables["meters"]}, func(t *testing.T, _ *memcluster.Cluster, clusterClient *client.Client, session *Session) {
		replaceFeeders := func() {
			require.NoError(t, clusterClient.Table("feeders").Drop(t.Context()))
			loadTable(t, clusterClient, "feeders", tables["feeders"])
		}
		for _, text := range []string{
			"SELECT name FROM feeders UNION ALL SELECT name FROM feeders",
			"SELECT serial FROM meters UNION ALL SELECT name FROM feeders",
			"SELECT (SELECT max(name) FROM feeders WHERE feeder_id > m.meter_id) FROM meters m",
			"SELECT name FROM meters m, LATERAL (SELECT name FROM feeders WHERE feeder_id > m.meter_id LIMIT 1) f",
		} {
			statement, rowCount := prepareQuery(t, session, text), 0
			_, err := statement.Execute(t.Context(), nil, func([]value.Value) error {
				if rowCount++; rowCount == 1 {
					replaceFeeders()
				}
				return nil
			})
			require.ErrorIs(t, err, client.ErrTableNotFound, text)
			_, err = statement.Execute(t.Context(), nil, func([]value.Value) error { return nil })
			require.NoError(t, err, "a repetition reads the new table: %s", text)
		}
		replaceFeeders()
		require.Equal(t, []string{"4"}, runQuery(t.Context(), session, "SELECT count(*) FROM feeders").rows, "before its first row, a statement follows the replacement")
		for text, rowCount := range map[string]int{"SELECT serial FROM meters UNION ALL SELECT name FROM feeders": 13, "SELECT '' UNION ALL SELECT name FROM feeders": 5} {
			replaceFeeders()
			require.Len(t, runQuery(t.Context(), session, text).rows, rowCount, "also if its first row precedes the scan: %s", text)
		}
	})
}

// The scan finds the meters with one request, and then reads their rows in batches.
func TestKeyTimeScanReadsNoReplacementOfItsTable(t *testing.T) {
	events := generateTables(1)["events"]
	events.writes = nil
	for meterID := range int64(1100) {
		events.addWrite(false, schema.NewText("sag"), schema.NewBigint(meterID), schema.NewTimestamp(18e14), schema.NewText("note"))
	}
	runCluster(t, 1, map[string]*testTable{"events": events}, func(t *testing.T, _ *memcluster.Cluster, clusterClient *client.Client, _ *Session) {
		var scanErr error
		rowCount := 0
		for _, scanErr = range clusterClient.Table("events").Scan(t.Context(), client.Range{}, client.ScanOptions{KeyTimes: client.TimeRange{Start: 17e14, End: 19e14}}) {
			if rowCount++; rowCount == 1000 {
				require.NoError(t, clusterClient.Table("events").Drop(t.Context()))
				loadTable(t, clusterClient, "events", events)
			}
		}
		require.ErrorIs(t, scanErr, client.ErrTableNotFound)
	})
}
