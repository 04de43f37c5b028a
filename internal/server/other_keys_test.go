package server_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
	"github.com/kobalt-grid/regiondb/internal/testing/memcluster"
)

const (
	earlierSeconds, selectedSeconds, laterSeconds = 1700000000, 1750000000, 1790000000
	typedColumns                                  = "id bigint, time timestamptz, " + qualifier + " bigint"
)

func (f *fixture) getLastGroup(options client.AggregateOptions) (group client.Group, err error) {
	f.table.Aggregate(f.t.Context(), client.Range{}, options)(func(next client.Group, nextErr error) bool {
		group, err = next, nextErr
		return true
	})
	return group, err
}

// readKeyTimes returns the row count or "error" from each reader of times.
func (f *fixture) readKeyTimes(table *schema.Schema, times client.TimeRange) map[string]string {
	ctx, outcomes := f.t.Context(), map[string]string{}
	recordOutcome := func(reader string, rowCount int, err error) {
		if outcomes[reader] = strconv.Itoa(rowCount); err != nil {
			require.ErrorIs(f.t, err, client.ErrInvalid, reader)
			require.ErrorContains(f.t, err, "does not fit the schema's key", reader)
			outcomes[reader] = "error"
		}
	}
	for _, options := range []client.ScanOptions{{}, {Reverse: true}, {Limit: 100}} {
		rowCount, scanErr := 0, error(nil)
		options.KeyTimes = times
		for _, scanErr = range f.table.Scan(ctx, client.Range{}, options) {
			rowCount++
		}
		recordOutcome(fmt.Sprint("scan ", options.Reverse, options.Limit), rowCount, scanErr)
	}
	rowCount, err := f.table.CountKeyTimes(ctx, client.Range{}, times)
	recordOutcome("count", int(rowCount), err)
	group, err := f.getLastGroup(client.AggregateOptions{Family: family, Qualifier: qualifier, KeyTimes: times})
	recordOutcome("aggregate", int(group.Count), err)
	for _, isReverse := range []bool{false, true} {
		query := &aggregate.Select{Schema: table, Columns: []int{0}, IsReverse: isReverse, Filter: aggregate.NewTimeFilter(1, row.TimeRange(times))}
		results, err := listResults(ctx, f.table, query, nil)
		recordOutcome(fmt.Sprint("select ", isReverse), len(results), err)
	}
	return outcomes
}

func TestEveryReaderTreatsOtherKeysAlikeInEveryLayout(t *testing.T) {
	type otherKey struct {
		key     string
		isError bool
	}
	for template, otherKeys := range map[string][]otherKey{
		"{id:3}#{time:unix}": {
			{"config", false}, {"002#status", false}, {"002#1750000000123", false}, {"002#175000000", false}, {"0021", false},
			{"002_1750000000", true}, {"0021#1750000000", true}, {"02x#1750000000", true}, {"002_1700000000", false},
		},
		"{time:unix}#{id:3}": {{"1700000000#total", false}, {"1750000000#total", true}},
	} {
		checkLayouts := func(t *testing.T, f *fixture) {
			random := rand.New(rand.NewPCG(1, 2))
			writeReadings := func(seconds int) {
				for id := 1; id <= 3; id++ {
					key := strings.NewReplacer("{id:3}", fmt.Sprintf("%03d", id), "{time:unix}", strconv.Itoa(seconds)).Replace(template)
					f.mutateRow(newPut(key, "1"))
				}
			}
			flushTable := func() { require.NoError(t, f.table.Flush(t.Context())) }
			for _, other := range otherKeys {
				require.NoError(t, f.table.DeleteRange(t.Context(), client.Range{}))
				require.NoError(t, f.table.Compact(t.Context()))
				times := client.TimeRange{Start: selectedSeconds * 1e6, End: (selectedSeconds + 100) * 1e6}
				requireOutcomes := func(layout string) {
					for _, skipsOtherKeys := range []bool{false, true} {
						table := f.setSchema(client.TableSchema{Key: template, Columns: typedColumns, SkipsOtherKeys: skipsOtherKeys})
						expected := "3"
						if other.isError && !skipsOtherKeys {
							expected = "error"
						}
						for reader, actual := range f.readKeyTimes(table, times) {
							require.Equal(t, expected, actual, "%s of key %q %s, SkipsOtherKeys=%t", reader, other.key, layout, skipsOtherKeys)
						}
					}
				}
				days := []int{earlierSeconds, selectedSeconds, laterSeconds}
				otherIndex := 2 * random.IntN(2)
				for index, seconds := range days {
					if writeReadings(seconds); index == otherIndex {
						f.mutateRow(newPut(other.key, "1"))
					}
					if index < len(days)-1 {
						flushTable()
					}
				}
				requireOutcomes("beside a memtable")
				flushTable()
				requireOutcomes("in three files")
				require.NoError(t, f.table.Compact(t.Context()))
				requireOutcomes("in one file")
			}
		}
		t.Run(template, func(t *testing.T) { runCluster(t, memcluster.Options{}, checkLayouts) })
	}
}

func TestLimitOfAScanCountsNoOtherKeys(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		f.setSchema(client.TableSchema{Key: "{id:3}#{time:unix}", Columns: typedColumns})
		fitting := []string{"001#1750000000", "001#1750000001", "002#1750000000", "002#1750000001"}
		for _, key := range append([]string{"001#1750000000x", "001#status", "002#status", "002#total"}, fitting...) {
			f.mutateRow(newPut(key, "1"))
		}
		for _, isReverse := range []bool{false, true} {
			for limit := 1; limit <= len(fitting); limit++ {
				var keys []string
				for found, err := range f.table.Scan(t.Context(), client.Range{}, client.ScanOptions{KeyTimes: client.TimeRange{Start: 1}, Reverse: isReverse, Limit: limit}) {
					require.NoError(t, err)
					keys = append(keys, string(found.Key))
				}
				require.Equal(t, fitting[:limit], keys)
			}
			slices.Reverse(fitting)
		}
	})
}

func TestAggregateWithASchemaChecksKeysValuesAndThePrefix(t *testing.T) {
	runCluster(t, memcluster.Options{}, func(t *testing.T, f *fixture) {
		definition := client.TableSchema{Key: "{id:3}#{time:unix}", Columns: typedColumns}
		f.setSchema(definition)
		options := client.AggregateOptions{Family: family, Qualifier: qualifier, UsesSchema: true}
		requireOutcome := func(expected string) {
			t.Helper()
			group, err := f.getLastGroup(options)
			require.Contains(t, fmt.Sprint(group.Sum, " ", err), expected)
		}
		f.mutateRow(newPut("001#1750000000", "350"))
		f.mutateRow(newPut("001#total", "350"))
		requireOutcome(`row "001#total" does not fit`)
		definition.SkipsOtherKeys = true
		f.setSchema(definition)
		requireOutcome("350 <nil>")
		options.GroupPeriod = "day"
		for length, expected := range []string{"350 <nil>", "omit the prefix length", "omit the prefix length", "350 <nil>", "350 <nil>", "omit the prefix length"} {
			options.GroupPrefixLength = length
			requireOutcome(expected)
		}
		options.GroupPeriod, options.GroupPrefixLength = "", 0
		f.mutateRow(newPut("001#1750000001", "1.5"))
		requireOutcome(`row "001#1750000001" has the value "1.5"`)
	})
}

func TestLargeRowThatAQueryDoesNotNeedIsNoError(t *testing.T) {
	runWithSizeLimit(t, func(t *testing.T, f *fixture, _ *admission.Budget) {
		table := f.setSchema(client.TableSchema{Key: "{id:3}#{time:unix}", Columns: typedColumns})
		for _, key := range []string{"001#1750000000", "002#1750000000", "003#1750000000"} {
			f.mutateRow(newPut(key, "1"))
		}
		for _, key := range []string{"002#1700000000", "002#1750000000x"} {
			for _, name := range []string{"a", "b", "c"} {
				f.mutateRow(client.NewMutation([]byte(key)).Set(family, name, make([]byte, maxSizeBytes/2)))
			}
		}
		query := &aggregate.Select{Schema: table, Columns: []int{0, 2}, Filter: aggregate.NewTimeFilter(1, row.TimeRange{Start: selectedSeconds * 1e6})}
		for range 2 {
			results, err := listResults(t.Context(), f.table, query, nil)
			require.NoError(t, err)
			require.Equal(t, "[[1 1] [2 1] [3 1]]", fmt.Sprint(results))
			require.NoError(t, f.table.Flush(t.Context()))
		}
	})
}
