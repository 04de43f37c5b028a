package sql

import (
	"context"
	"fmt"
	"iter"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

// A batch then has three meters under the default budget, so the comparisons with PostgreSQL cross its end.
func init() { batchMemoryDivisor = 1 << 20 }

// A countingDatabase counts the rows of meters that the engine consumes.
type countingDatabase struct {
	Database
	meterCount int
}

func (d *countingDatabase) SelectRows(ctx context.Context, tableName string, tableID uint64, query *aggregate.Select) iter.Seq2[[]schema.Value, error] {
	return func(yield func([]schema.Value, error) bool) {
		d.Database.SelectRows(ctx, tableName, tableID, query)(func(row []schema.Value, err error) bool {
			if tableName == "meters" {
				d.meterCount++
			}
			return yield(row, err)
		})
	}
}

func TestJoinOfEveryMeterStreams(t *testing.T) {
	const meterCount = 600
	tables := generateTables(1)
	tables["meters"].writes, tables["readings"].writes = nil, tables["readings"].writes[:1]
	for meterID := range int64(meterCount) {
		tables["meters"].addWrite(false, schema.NewBigint(meterID))
	}
	runCluster(t, 1, tables, func(t *testing.T, _ *memcluster.Cluster, cluster *client.Client, _ *Session) {
		session := NewSession(SessionOptions{Database: NewDatabase(cluster), StatementMemoryBytes: 32 << 10})
		for _, text := range []string{
			"SELECT m.meter_id FROM meters m LEFT JOIN readings r ON r.meter_id = m.meter_id GROUP BY 1 HAVING count(r.time) = 0",
			"SELECT meter_id FROM meters m WHERE NOT EXISTS (SELECT FROM readings r WHERE r.meter_id = m.meter_id)",
		} {
			actual := runQuery(t.Context(), session, "SELECT count(*) FROM ("+text+") s")
			require.Equal(t, []string{fmt.Sprint(meterCount - 1)}, actual.rows, "%s: %s", text, actual.errorMessage)
		}
		database := &countingDatabase{Database: NewDatabase(cluster)}
		unbounded := NewSession(SessionOptions{Database: database, StatementMemoryBytes: 1 << 50})
		for text, maxMeterCount := range map[string]int{
			"SELECT FROM meters m WHERE NOT EXISTS (SELECT FROM readings r WHERE r.meter_id = m.meter_id) LIMIT 10":                 20,
			"SELECT FROM meters m LEFT JOIN readings r USING (meter_id) LIMIT 10":                                                   20,
			"SELECT FROM meters m LEFT JOIN readings r USING (meter_id) WHERE coalesce(r.pulses * 0, 0) + m.meter_id > 99 LIMIT 10": 180,
		} {
			database.meterCount = 0
			require.Len(t, runQuery(t.Context(), unbounded, text).rows, 10, text)
			require.LessOrEqual(t, database.meterCount, maxMeterCount, text)
		}
		require.Equal(t, value.OutOfMemory, runQuery(t.Context(), session, "SELECT * FROM meters m LEFT JOIN readings r ON r.pulses = m.meter_id").errorCode)
	})
}
