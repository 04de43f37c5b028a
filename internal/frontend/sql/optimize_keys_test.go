package sql

import (
	"context"
	"fmt"
	"iter"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/postgrestest"
)

// formatRowList returns more than maxComparedRowCount rows of a meter and a number, and then lastRow.
func formatRowList(lastRow string) string {
	var rows []string
	for index := range maxComparedRowCount {
		rows = append(rows, fmt.Sprintf("(%d, %d)", index%13, index%17))
	}
	return "(" + strings.Join(append(rows, lastRow), ", ") + ")"
}

func TestLongListsOfRowsEqualPostgres(t *testing.T) {
	t.Parallel()
	connection, tables := postgrestest.Start(t), generateTables(1)
	loadPostgres(t, connection, tables)
	var cases []testCase
	for _, lastRow := range []string{"(42, 1)", "(42, NULL)", "(NULL, 20)", "('42', '20')", "(42.0, 20.5)", "(10000000000, 1::smallint)", "(42, r.meter_id - 22)", "((SELECT 42), 20)", "(42, 1 / 0)"} {
		for _, format := range []string{
			"SELECT (r.meter_id, pulses) IN %s, count(*) FROM readings r GROUP BY 1", "SELECT count(*) FROM readings r WHERE (r.meter_id, pulses) NOT IN %s",
			"SELECT count(*) FROM readings r WHERE (r.meter_id, pulses) IN %s OR r.meter_id = 100", "SELECT count(*) FROM readings r WHERE (pulses, r.meter_id) IN %s",
			"SELECT count(*), count(serial) FROM readings r LEFT JOIN meters USING (meter_id) WHERE (r.meter_id, pulses) IN %s",
			"SELECT count(*), count(r.time) FROM meters m LEFT JOIN readings r ON r.meter_id = m.feeder_id WHERE (m.meter_id, feeder_id) IN %s",
			"SELECT count(*) FROM readings r WHERE (r.meter_id, round(kwh)) IN %s", "SELECT count(*) FROM readings r WHERE (r.meter_id, volts - 220) IN %s",
		} {
			text := fmt.Sprintf(format, formatRowList(lastRow))
			cases = append(cases, testCase{zone: "UTC", text: text, expected: queryPostgres(t, connection, text)})
		}
	}
	runCluster(t, 1, tables, func(t *testing.T, _ *memcluster.Cluster, _ *client.Client, session *Session) {
		checkCases(t, session, cases)
	})
}

func TestLongListOfRowsIsSearched(t *testing.T) {
	session := newMemorySession(SessionOptions{}, generateTables(1))
	session.disablesPushdown = false
	plan := strings.Join(runQuery(t.Context(), session, "EXPLAIN SELECT * FROM readings WHERE (meter_id, pulses) IN "+formatRowList("(42, 1)")).rows, "\n")
	require.Contains(t, plan, "Filter: "+searchRowsFunction.Name)
	require.Contains(t, plan, "Key ranges: 14,")
}

// A rowListCounter counts the scans whose key filter has several alternatives.
type rowListCounter struct {
	Database
	listCount int
}

func (d *rowListCounter) SelectRows(ctx context.Context, tableName string, tableID uint64, query *aggregate.Select) iter.Seq2[[]schema.Value, error] {
	if query.KeyFilter != nil && len(query.KeyFilter.Children) > 1 {
		d.listCount++
	}
	return d.Database.SelectRows(ctx, tableName, tableID, query)
}

func TestScanForEachMeterDerivesTheRangesOfARowListOnce(t *testing.T) {
	database := &rowListCounter{Database: newMemorySession(SessionOptions{}, generateTables(1)).options.Database}
	for condition, listCount := range map[string]int{
		"r.meter_id IN (m.meter_id, m.meter_id + 1)": 1, "r.meter_id BETWEEN m.meter_id AND m.meter_id + 1": 1, "r.meter_id > m.meter_id": 1, "r.time = m.installed": 9,
	} {
		database.listCount = 0
		actual := runQuery(t.Context(), NewSession(SessionOptions{Database: database}),
			"SELECT (SELECT count(*) + m.meter_id FROM readings r WHERE "+condition+" AND (r.meter_id, pulses) IN (VALUES (1, 2), (3, 4))) FROM meters m")
		require.Empty(t, actual.errorCode, actual.errorMessage)
		require.Equal(t, listCount, database.listCount, condition)
	}
}
