package sql

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

// otherKeys has further key templates for the tables of generateTables: unpadded, time first, without a separator, and with text around them.
var otherKeys = []map[string]string{
	{"readings": "r/{meter_id}/{time:unixms}", "meters": "{serial}#{meter_id:4}", "events": "{meter_id:5}#{time:unix}#{kind}"},
	{"readings": "{time:unix}#{meter_id}", "meters": "m{meter_id};", "events": "{meter_id:3}{kind}~{time:unixms}"},
	{"readings": "{meter_id:3}{time:unix}", "meters": "{meter_id:3}{serial}", "events": "{time:unix}{meter_id}|{kind}|"},
	{"readings": "{meter_id:19}x1{time:unix}!", "meters": "{meter_id}", "events": "{kind}#{meter_id:3}#{time:unix}"},
}

// changeLayout returns the rows of table under another key, with the text and binary encodings exchanged.
func changeLayout(t *testing.T, table *testTable, key string) *testTable {
	definition := table.schema.Definition
	definition.Key, definition.Columns = key, strings.NewReplacer(" binary", "", "precision", "precision binary", "installed timestamptz", "installed timestamptz binary").Replace(definition.Columns)
	parsed, err := schema.Parse(definition)
	require.NoError(t, err)
	changed, rows := &testTable{schema: parsed}, table.listRows()
	for _, index := range rand.New(rand.NewPCG(1, 4)).Perm(len(rows)) {
		changed.addWrite(false, rows[index]...)
	}
	return changed
}

func TestOtherLayoutsEqualPostgres(t *testing.T) {
	t.Parallel()
	runSeeds(t, 300, func(t *testing.T, seed uint64, tables map[string]*testTable, cases []testCase) {
		for _, keys := range otherKeys {
			changed := map[string]*testTable{"feeders": tables["feeders"]}
			for name, key := range keys {
				changed[name] = changeLayout(t, tables[name], key)
			}
			runCluster(t, seed, changed, func(t *testing.T, _ *memcluster.Cluster, _ *client.Client, session *Session) {
				checkCases(t, session, cases)
			})
		}
	})
}
