package sql

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

var testDefinitions = map[string]schema.Definition{
	"readings": {Key: "{meter_id:10}#{time:unix}", Columns: "meter_id bigint, time timestamptz, kwh numeric, volts double precision, quality text, pulses bigint binary, is_valid boolean"},
	"meters":   {Key: "{meter_id:10}", Columns: "meter_id bigint, serial text, feeder_id bigint, rate numeric, installed timestamptz, token bytea"},
	// The keys of these two do not sort in the order of their types.
	"events":  {Key: "{kind}#{meter_id}#{time:unix}", Columns: "kind text, meter_id bigint, time timestamptz, note text"},
	"feeders": {Key: "{feeder_id}", Columns: "feeder_id bigint, name text"},
}

const testFamily = "m"

// A testWrite replaces a row, or deletes it if row is nil.
type testWrite struct {
	key string
	row []schema.Value
}

type testTable struct {
	schema *schema.Schema
	writes []testWrite
}

func (t *testTable) addWrite(isDeletion bool, row ...schema.Value) {
	key := []byte(t.schema.KeyStart)
	for index, part := range t.schema.KeyParts {
		key, _ = t.schema.AppendPart(key, index, row[part.Column])
	}
	if isDeletion {
		row = nil
	}
	t.writes = append(t.writes, testWrite{string(key), row})
}

// listRows returns the result of the writes, in key order.
func (t *testTable) listRows() (rows [][]schema.Value) {
	latest := map[string][]schema.Value{}
	for _, write := range t.writes {
		latest[write.key] = write.row
	}
	for _, key := range slices.Sorted(maps.Keys(latest)) {
		if latest[key] != nil {
			rows = append(rows, latest[key])
		}
	}
	return rows
}

func pickItem[Item any](random *rand.Rand, items ...Item) Item { return items[random.IntN(len(items))] }

// generateTables returns readings around both changes of daylight saving time in Europe and a new
// year, with NULLs and gaps, followed by corrections and deletions. Meter 12 has no readings, and
// meter 101 only has readings.
func generateTables(seed uint64) map[string]*testTable {
	random, tables := rand.New(rand.NewPCG(seed, 1)), map[string]*testTable{}
	for name, definition := range testDefinitions {
		definition.Family = testFamily
		parsed, err := schema.Parse(definition)
		if err != nil {
			panic(err)
		}
		tables[name] = &testTable{schema: parsed}
	}
	orNull := func(v schema.Value) schema.Value { return pickItem(random, v, v, v, v, v, v, v, schema.Value{}) }
	// Equal numbers have equal scales, because either of 1.0 and 1.00 may stand for their group.
	newNumeric := func() schema.Value {
		coefficient := random.Int64N(3000) - 100
		return orNull(pickItem(random, schema.NewNumeric(10*coefficient+1, 3), schema.NewNumeric(10*coefficient+3, 3), schema.NewNumeric(coefficient%30*100, 2)))
	}
	var keys [][2]schema.Value
	for _, meterID := range []int64{1, 2, 3, 4, 10, 11, 42, 100, 101} {
		for _, start := range []string{"2026-03-28T18:00:00Z", "2026-10-24T18:00:00Z", "2026-12-31T18:00:00Z"} {
			instant, _ := time.Parse(time.RFC3339, start)
			for range 32 {
				instant = instant.Add(pickItem(random, 15*time.Minute, 30*time.Minute, time.Hour, time.Hour, 2*time.Hour))
				keys = append(keys, [2]schema.Value{schema.NewBigint(meterID), schema.NewTimestamp(instant.UnixMicro())})
			}
		}
	}
	for index := range len(keys) * 5 / 4 {
		key := keys[index%len(keys)]
		if index >= len(keys) {
			key = pickItem(random, keys...)
		}
		tables["readings"].addWrite(index >= len(keys) && index%3 == 0, key[0], key[1], newNumeric(), orNull(schema.NewDouble(220+float64(random.IntN(80))/4)),
			orNull(schema.NewText(pickItem(random, "A", "A", "E", "e", ""))), orNull(schema.NewBigint(random.Int64N(40)-5)), orNull(schema.NewBoolean(random.IntN(4) > 0)))
		if index%12 == 0 {
			tables["events"].addWrite(index%120 == 0, schema.NewText(pickItem(random, "outage", "out", "out of range", "sag", "Ärger")), key[0], key[1],
				orNull(schema.NewText(pickItem(random, "phase 1", "50% drop", `a_b\c`, `say "x", y`))))
		}
	}
	for _, meterID := range []int64{1, 2, 3, 4, 10, 11, 12, 42, 100} {
		tables["meters"].addWrite(false, schema.NewBigint(meterID), schema.NewText(fmt.Sprint("S-", meterID*7)), orNull(schema.NewBigint(pickItem[int64](random, 2, 7, 7, 10))),
			newNumeric(), orNull(pickItem(random, keys...)[1]), orNull(schema.NewBytea(string([]byte{byte(meterID), 0, 255}))))
	}
	for _, feederID := range []int64{2, 7, 10, 31} {
		tables["feeders"].addWrite(false, schema.NewBigint(feederID), schema.NewText(pickItem(random, "north", "south", "South")))
	}
	return tables
}

// A memoryDatabase returns every row of a table, so it serves only sessions without pushdown.
type memoryDatabase struct {
	tables map[string]*testTable
	rows   map[string][][]schema.Value
}

func newMemorySession(options SessionOptions, tables map[string]*testTable) *Session {
	database := memoryDatabase{tables, map[string][][]schema.Value{}}
	for name, table := range tables {
		database.rows[name] = table.listRows()
	}
	options.Database = database
	session := NewSession(options)
	session.disablesPushdown = true
	return session
}

func (d memoryDatabase) FindSchema(_ context.Context, tableName string, _ bool) (*schema.Schema, uint64, error) {
	if d.tables[tableName] == nil {
		return nil, 0, client.ErrTableNotFound
	}
	return d.tables[tableName].schema, 1, nil
}

func (d memoryDatabase) SelectRows(_ context.Context, tableName string, _ uint64, query *aggregate.Select) iter.Seq2[[]schema.Value, error] {
	return func(yield func([]schema.Value, error) bool) {
		for _, row := range d.rows[tableName] {
			if len(query.Aggregates) > 0 || !yield(mapSlice(query.Columns, func(column int) schema.Value { return row[column] }), nil) {
				return
			}
		}
	}
}

// An outcome is what a client sees of a statement, as text.
type outcome struct {
	errorCode, errorMessage string
	// columns has each name and type OID.
	columns, rows []string
}

// runQuery returns the outcome of the last statement, or of the first that fails. parameters are text forms.
func runQuery(ctx context.Context, session *Session, text string, parameters ...string) (result outcome) {
	defer session.EndImplicitTransaction()
	statements, err := Parse(text)
	for index := 0; err == nil && index < len(statements); index++ {
		result, err = runStatement(ctx, session, statements[index], parameters)
	}
	if err != nil {
		session.FailTransaction()
		failure, _ := errors.AsType[*value.Error](err)
		return outcome{errorCode: failure.Code, errorMessage: fmt.Sprint(failure.Message, " ", failure.Cause)}
	}
	return result
}

func runStatement(ctx context.Context, session *Session, parsed ParsedStatement, parameters []string) (result outcome, err error) {
	defer value.RecoverError(&err)
	statement, err := session.Prepare(ctx, parsed, nil)
	if err != nil {
		return result, err
	}
	context := session.NewContext(ctx)
	var values []value.Value
	for index, parameter := range parameters {
		values = append(values, statement.ParameterTypes[index].Parse(&context, parameter))
	}
	for _, column := range statement.Columns {
		result.columns = append(result.columns, fmt.Sprint(column.Name, ":", column.Type.OID))
	}
	_, err = statement.Execute(ctx, values, func(row []value.Value) error {
		fields := slices.Repeat([]string{"NULL"}, len(row))
		for index, field := range row {
			if !field.IsNull() {
				fields[index] = statement.Columns[index].Type.Format(&context, field)
			}
		}
		result.rows = append(result.rows, strings.Join(fields, "|"))
		return nil
	})
	return result, err
}
