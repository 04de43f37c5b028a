package server_test

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

var selectSeedCount = flag.Uint64("select-seeds", 6, "number of tables of TestSelectEqualsModel")

// listResults returns the results before the error, if there is one. It calls onResult after each.
func listResults(ctx context.Context, table *client.Table, query *aggregate.Select, onResult func()) (results [][]schema.Value, _ error) {
	for values, err := range extension.Select(table, ctx, query) {
		if err != nil {
			return results, err
		}
		if results = append(results, slices.Clone(values)); onResult != nil {
			onResult()
		}
	}
	return results, nil
}

func (m *selectModel) compareSelects(count int) {
	for range count {
		query := m.drawSelect()
		results, err := listResults(m.f.t.Context(), m.f.table, query, nil)
		require.NoError(m.f.t, err)
		if expected, actual := formatResults(query, m.evaluateSelect(query)), formatResults(query, results); !slices.Equal(expected, actual) {
			lines, _ := query.Explain()
			require.Equal(m.f.t, expected, actual, "%q: %+v, filter %+v", lines, query, query.Filter)
		}
	}
}

// compareKeyTimes checks the three reads that take a range of key times.
func (m *selectModel) compareKeyTimes() {
	ctx, t := m.f.t.Context(), m.f.t
	start := drawOne(m, m.times...).UnixMicro()
	times, keys := client.TimeRange{Start: start, End: drawOne(m, 0, start+1, start+86400e6)}, client.Range{Start: []byte(drawOne(m, "", drawOne(m, m.sortedKeys...)))}
	var expectedKeys, actualKeys []string
	var expectedSum, actualSum schema.Value
	for _, key := range m.sortedKeys {
		if values := m.rows[key]; keys.Contains([]byte(key)) && times.Contains(values[timeColumn].GetInt64()) {
			expectedKeys, expectedSum = append(expectedKeys, key), aggregate.FunctionSum.Combine(expectedSum, values[kwhColumn])
		}
	}
	rowCount, err := m.f.table.CountKeyTimes(ctx, keys, times)
	require.NoError(t, err)
	require.EqualValues(t, len(expectedKeys), rowCount)
	for group, err := range m.f.table.Aggregate(ctx, keys, client.AggregateOptions{Family: family, Qualifier: "kwh", GroupPrefixLength: m.IntN(24), KeyTimes: times}) {
		require.NoError(t, err)
		sum, _ := schema.ParseNumeric([]byte(group.Sum))
		actualSum = aggregate.FunctionSum.Combine(actualSum, sum)
	}
	require.Equal(t, expectedSum.String(), actualSum.String())
	options := client.ScanOptions{KeyTimes: times, Reverse: m.IntN(2) == 0, Limit: drawOne(m, 0, 3, 150)}
	for stored, err := range m.f.table.Scan(ctx, keys, options) {
		require.NoError(t, err)
		actualKeys = append(actualKeys, string(stored.Key))
	}
	if options.Reverse {
		slices.Reverse(expectedKeys)
	}
	if options.Limit > 0 && options.Limit < len(expectedKeys) {
		expectedKeys = expectedKeys[:options.Limit]
	}
	require.Equal(t, expectedKeys, actualKeys)
}

// The rows of files take the vector path, and the corrections the row path.
func TestSelectEqualsModel(t *testing.T) {
	for seed := range *selectSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
				m, other := newSelectModel(f, 123000+seed), f.OpenClient().Table(tableName)
				for _, changeRegions := range []func(key []byte) error{
					func([]byte) error { return nil },
					func(key []byte) error { return other.SplitRegion(t.Context(), key) },
					func(key []byte) error { return other.MoveRegion(t.Context(), key, "") },
					func(key []byte) error { return other.SplitRegion(t.Context(), key) },
					func([]byte) error { return other.Compact(t.Context()) },
				} {
					require.NoError(t, changeRegions([]byte(drawOne(m, m.sortedKeys...))))
					m.compareSelects(40)
					m.compareKeyTimes()
				}
			})
		})
	}
}

func (f *fixture) setSchema(definition client.TableSchema) *schema.Schema {
	definition.Family = family
	require.NoError(f.t, f.table.SetSchema(f.t.Context(), definition))
	parsed, err := schema.Parse(schema.Definition(definition))
	require.NoError(f.t, err)
	return parsed
}

func TestSchemaNeedsClusterVersion4(t *testing.T) {
	runCluster(t, memcluster.Options{ClusterVersion: clusterversion.V3}, func(t *testing.T, f *fixture) {
		definition := client.TableSchema{Key: "{key}", Columns: "key text"}
		require.ErrorContains(t, f.table.SetSchema(t.Context(), definition), "upgrade finalize")
		f.FinalizeUpgrade()
		f.setSchema(definition)
		change := client.TableChange{SetAttributes: map[string][]byte{schema.Attribute: []byte(`{"key":"{other}","columns":"key text"}`)}}
		require.ErrorContains(t, f.table.Alter(t.Context(), change), "not among the columns")
	})
}

func TestSuspendedSelectReadsEachRowOnceAfterRegionChanges(t *testing.T) {
	for _, isReverse := range []bool{false, true} {
		t.Run(fmt.Sprint("reverse=", isReverse), func(t *testing.T) {
			runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
				f.putLongKeyRows()
				query := &aggregate.Select{Schema: f.setSchema(client.TableSchema{Key: "{id:4}{padding}", Columns: "id bigint, padding text"}), Columns: []int{0, 1}, IsReverse: isReverse}
				query.Filter = &aggregate.Predicate{Operator: aggregate.OperatorIn}
				for id := range int64(longKeyRowCount) { // More ranges than one request takes.
					if id%10 != 3 {
						query.Filter.Values = append(query.Filter.Values, schema.NewBigint(id))
					}
				}
				changes, resultCount := f.listRegionChanges(), 0
				results, err := listResults(t.Context(), f.table, query, func() {
					if resultCount++; resultCount%400 == 1 && len(changes) > 0 {
						changes[0]()
						changes = changes[1:]
					}
				})
				require.NoError(t, err)
				var ids []schema.Value
				for _, result := range results {
					ids = append(ids, result[0])
				}
				if isReverse {
					slices.Reverse(ids)
				}
				require.Equal(t, query.Filter.Values, ids)
				require.NotZero(t, f.client.GetCounters().RetryCount, "every page was fetched before the regions changed")
			})
		})
	}
}

func TestSelectNamesRowsThatDoNotFit(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		definition := client.TableSchema{Key: "{id}#{time:unix}", Columns: "id bigint, time timestamptz, " + qualifier + " numeric"}
		query := &aggregate.Select{Schema: f.setSchema(definition), Columns: []int{0, 2}}
		requireResults := func(expectedResults, expectedMessage string) {
			t.Helper()
			results, err := listResults(t.Context(), f.table, query, nil)
			require.Equal(t, expectedResults, fmt.Sprint(results))
			if expectedMessage == "" {
				require.NoError(t, err)
				return
			}
			require.ErrorIs(t, err, client.ErrInvalid)
			require.ErrorContains(t, err, expectedMessage)
		}
		f.mutateRow(newPut("1#1700000000", "1.50"))
		f.mutateRow(newPut("2#1700000000", "NaN"))
		requireResults("[[1 1.50]]", `row "2#1700000000" has the value "NaN" in column`)
		query.Filter = &aggregate.Predicate{Operator: aggregate.OperatorNotEqual, Values: []schema.Value{schema.NewBigint(2)}}
		requireResults("[[1 1.50]]", "")
		f.mutateRow(newPut("042#1700000000", "1"))
		requireResults("[]", `row "042#1700000000" does not fit`)

		definition.SkipsOtherKeys = true
		changed := f.setSchema(definition)
		requireResults("[]", schema.ErrChanged.Error())
		query.Schema = changed
		requireResults("[[1 1.50]]", "")

		// A skip scan fails only on a key that ends with a time in its range.
		definition.SkipsOtherKeys = false
		query.Schema, query.Columns = f.setSchema(definition), []int{0}
		query.Filter = &aggregate.Predicate{Operator: aggregate.OperatorGreater, Operand: aggregate.Operand{Column: 1}, Values: []schema.Value{schema.NewTimestamp(16e14)}}
		f.mutateRow(client.NewMutation([]byte("042#1700000000")).DeleteRow())
		f.mutateRow(newPut("1500000000", "1"))
		require.NoError(t, f.table.Flush(t.Context()))
		requireResults("[[1] [2]]", "")
		f.mutateRow(newPut("1700000000", "1"))
		require.NoError(t, f.table.Flush(t.Context()))
		requireResults("[[1]]", `row "1700000000" does not fit`)
		f.mutateRow(client.NewMutation([]byte("1700000000")).DeleteRow())
		require.NoError(t, f.table.Flush(t.Context()))
		requireResults("[[1] [2]]", "")
	})
}

func TestSelectBeyondItsLimitsIsRefused(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		parsed := f.setSchema(client.TableSchema{Key: "{id}", Columns: "id bigint, name text"})
		deep := aggregate.Predicate{}
		for range aggregate.MaxPredicateDepth {
			deep = aggregate.Predicate{Operator: aggregate.OperatorNot, Children: []aggregate.Predicate{deep}}
		}
		newList := func(values ...schema.Value) *aggregate.Predicate {
			return &aggregate.Predicate{Operator: aggregate.OperatorIn, Operand: aggregate.Operand{Column: 1}, Values: values}
		}
		for expectedMessage, query := range map[string]aggregate.Select{
			"nested over 32 deep":      {Filter: &deep},
			"over 2048 predicates":     {Columns: make([]int, aggregate.MaxTermCount+1)},
			"expected at most 1048576": {Filter: newList(schema.NewText(strings.Repeat("x", aggregate.MaxSelectBytes)))},
			"over 32768 constants":     {Filter: newList(make([]schema.Value, aggregate.MaxConstantCount+1)...)},
			"another type":             {Filter: newList(schema.NewBigint(1))},
		} {
			query.Schema = parsed
			_, err := listResults(t.Context(), f.table, &query, nil)
			require.ErrorIs(t, err, client.ErrInvalid)
			require.ErrorContains(t, err, expectedMessage)
		}
	})
}
