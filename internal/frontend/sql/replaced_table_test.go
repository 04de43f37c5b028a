package sql

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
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

// Under the cached schema, the constant fits no key, so the scan sends no request.
func TestScanWithoutRangesFollowsAReplacement(t *testing.T) {
	newTable := func(key string, meterID int64) *testTable {
		parsed, err := schema.Parse(schema.Definition{Key: key, Columns: "meter_id bigint, serial text", Family: testFamily})
		require.NoError(t, err)
		created := &testTable{schema: parsed}
		created.addWrite(false, schema.NewBigint(meterID), schema.Value{})
		return created
	}
	runCluster(t, 1, map[string]*testTable{"meters": newTable("{meter_id:1}", 1)}, func(t *testing.T, _ *memcluster.Cluster, clusterClient *client.Client, session *Session) {
		require.Len(t, runQuery(t.Context(), session, "SELECT * FROM meters").rows, 1)
		meterID := int64(1)
		for index, format := range []string{
			"SELECT count(*) FROM meters WHERE meter_id = %d", "SELECT 1 FROM meters WHERE meter_id >= %d", "SELECT 1 FROM meters JOIN (VALUES (%d)) v (meter_id) USING (meter_id)",
		} {
			meterID *= 10
			require.NoError(t, clusterClient.Table("meters").Drop(t.Context()))
			loadTable(t, clusterClient, "meters", newTable(fmt.Sprintf("{meter_id:%d}", index+2), meterID))
			assert.Equal(t, []string{"1"}, runQuery(t.Context(), session, fmt.Sprintf(format, meterID)).rows, format)
		}
	})
}
