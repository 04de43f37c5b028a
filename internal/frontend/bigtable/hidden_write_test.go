package bigtable

import (
	"encoding/binary"
	"fmt"
	"iter"
	"maps"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/kobalt-grid/regiondb/client"
)

const hiddenText = "would be hidden"

// regionChanges apply to the region of k1, which also has k0 and k2.
var regionChanges = map[string]func(*fixture) error{
	"none":     func(*fixture) error { return nil },
	"flush":    func(f *fixture) error { return f.native.Flush(f.t.Context()) },
	"move":     func(f *fixture) error { return f.native.MoveRegion(f.t.Context(), []byte("k1"), "") },
	"split":    func(f *fixture) error { return f.native.SplitRegion(f.t.Context(), []byte("k2")) },
	"failover": func(f *fixture) error { f.KillServer(f.findOwner("k1")); return nil },
	"new family and move": func(f *fixture) error {
		require.NoError(f.t, f.native.Alter(f.t.Context(), client.TableChange{SetFamilies: []client.Family{{Name: "c"}}}))
		return f.native.MoveRegion(f.t.Context(), []byte("k1"), "")
	},
	"merge": func(f *fixture) error {
		require.NoError(f.t, f.native.SplitRegion(f.t.Context(), []byte("k1")))
		return f.native.MergeRegion(f.t.Context(), []byte("k0"))
	},
}

func runInBothGranularities(t *testing.T, test func(t *testing.T, f *fixture)) {
	t.Run("MILLIS", func(t *testing.T) { runWithFixture(t, test) })
	t.Run("MICROS", func(t *testing.T) {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.useMicroseconds()
			test(t, f)
		})
	})
}

func TestWriteFromASlowClockIsRefusedIfAServerTimestampHidesIt(t *testing.T) {
	runInBothGranularities(t, func(t *testing.T, f *fixture) {
		ctx := t.Context()
		require.NoError(t, f.mutateRow(ctx, "k0", formatSetNow("makes native writes wait for the end of their millisecond")))
		for name, writeAtServerTime := range map[string]func(key string) error{
			"native": func(key string) error { return f.setNatively(key, "old") },
			"server": func(key string) error { return f.mutateRow(ctx, key, "mutations "+formatSetCell("old")) },
			"append": func(key string) error {
				return getError(f.data.ReadModifyWriteRow(ctx, parseMessage[bigtablepb.ReadModifyWriteRowRequest](
					`table_name: %q row_key: %q rules { family_name: "a" column_qualifier: "q" append_value: "old" }`, tableName, key)))
			},
			"ingestion": func(key string) error {
				return f.native.Ingest(ctx, client.SortedRun{Rows: func([]byte) iter.Seq2[*client.Mutation, error] {
					return maps.All(map[*client.Mutation]error{client.NewMutation([]byte(key)).Set("a", "q", []byte("old")): nil})
				}})
			},
		} {
			for _, lag := range []time.Duration{0, time.Millisecond, 2 * time.Millisecond, 50 * time.Millisecond, 9 * time.Second} {
				key := fmt.Sprint("k1-", name, lag)
				require.NoError(t, writeAtServerTime(key))
				write := formatSetAt(time.Now().Add(-lag), "new")
				if f.mutateRow(ctx, key, write) == nil {
					require.Equal(t, "new", f.readNewestValue(key), key)
					continue
				}
				require.NotZero(t, lag, key)
				requireStatus(t, codes.InvalidArgument, hiddenText, f.mutateRow(ctx, key, write))
				requireStatus(t, codes.InvalidArgument, hiddenText, getError(f.data.CheckAndMutateRow(ctx, parseMessage[bigtablepb.CheckAndMutateRowRequest](
					`table_name: %q row_key: %q true_%s`, tableName, key, write))))
				require.Equal(t, []string{"old"}, f.readValues(t, fmt.Sprintf("rows { row_keys: %q }", key)))
			}
		}
	})
}

func TestOriginOfTimestampsSurvivesChangesOfTheRegion(t *testing.T) {
	for name, changeRegion := range regionChanges {
		for _, hasServerTimestamp := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ",hasServerTimestamp=", hasServerTimestamp), func(t *testing.T) {
				runWithFixture(t, func(t *testing.T, f *fixture) {
					lower := formatSetNow("lower")
					time.Sleep(5 * time.Millisecond)
					higher := formatSetNow("higher")
					if hasServerTimestamp {
						higher = "mutations " + formatSetCell("higher")
					}
					require.NoError(t, f.mutateRow(t.Context(), "k1", higher))
					require.NoError(t, changeRegion(f))
					f.readValues(t, "") // An attempt at a failed owner would make the outcome unknown.
					if err := f.mutateRow(t.Context(), "k1", lower); hasServerTimestamp {
						requireStatus(t, codes.InvalidArgument, hiddenText, err)
					} else {
						require.NoError(t, err)
					}
					require.Equal(t, "higher", f.readNewestValue("k1"))
				})
			})
		}
	}
}

func TestLowerTimestampIsAcceptedUnlessItIsCurrentAndHiddenByAServerTimestamp(t *testing.T) {
	runInBothGranularities(t, func(t *testing.T, f *fixture) {
		ctx, lower := t.Context(), formatSetAt(time.Now().Add(-time.Second), "lower")
		require.NoError(t, f.mutateRow(ctx, "k1-bigtable", formatSetNow("higher")))
		require.NoError(t, getError(f.native.Mutate(ctx, client.NewMutation([]byte("k1-native")).SetAt("a", "q", time.Now().UnixMilli()*1000, nil))))
		for _, key := range []string{"k1-bigtable", "k1-native"} {
			require.NoError(t, f.setNatively("k0", "raises the bound of the region"))
			require.NoError(t, f.mutateRow(ctx, key, lower), key)
		}
		for name, write := range map[string]string{
			"back-dated":      formatSetAt(time.Now().Add(-11*time.Second), "lower"),
			"row deletion":    deleteText + lower,
			"family deletion": `mutations { delete_from_family { family_name: "a" } }` + lower,
			"range deletion":  `mutations { delete_from_column { family_name: "a" column_qualifier: "q" time_range { start_timestamp_micros: 1000 } } }` + lower,
			"later version":   lower + "mutations " + formatSetCell("later"),
		} {
			require.NoError(t, f.setNatively("k1-"+name, "server"))
			require.NoError(t, f.mutateRow(ctx, "k1-"+name, write), name)
		}
	})
}

func TestOtherOperationsOfAMutationLeaveTheOriginOfItsCells(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const (
			trimText  = `mutations { delete_from_column { family_name: "a" column_qualifier: "q" time_range { end_timestamp_micros: 1000 } } }`
			otherText = `mutations { set_cell { family_name: "b" timestamp_micros: -1 } }`
		)
		ctx, lower := t.Context(), formatSetAt(time.Now().Add(-time.Second), "lower")
		require.NoError(t, f.mutateRow(ctx, "k1-trim", formatSetNow("higher")+trimText))
		require.NoError(t, f.native.MoveRegion(ctx, []byte("k1"), ""))
		require.NoError(t, f.mutateRow(ctx, "k1-trim", lower+trimText), "the region has no server timestamp")

		require.NoError(t, f.mutateRow(ctx, "k1-other", formatSetNow("higher")+otherText))
		require.NoError(t, getError(f.data.CheckAndMutateRow(ctx, parseMessage[bigtablepb.CheckAndMutateRowRequest](
			`table_name: %q row_key: "k1-else" true_%s false_%s`, tableName, otherText, formatSetNow("higher")))))
		require.NoError(t, f.setNatively("k1-server", "server"))
		require.NoError(t, f.mutateRow(ctx, "k1-server", trimText))
		require.NoError(t, f.mutateRow(ctx, "k1-other", lower+otherText))
		require.NoError(t, f.mutateRow(ctx, "k1-else", lower))
		requireStatus(t, codes.InvalidArgument, hiddenText, f.mutateRow(ctx, "k1-server", lower))
	})
}

func TestWriteIsNotHiddenAfterAStepOfClusterTime(t *testing.T) {
	for _, isCorrected := range []bool{false, true} {
		runInBothGranularities(t, func(t *testing.T, f *fixture) {
			f.setClusterTimeOffset(5 * time.Minute)
			require.NoError(t, f.setNatively("k0", "advances the clock of the region"))
			if isCorrected {
				f.setClusterTimeOffset(0)
			}
			require.NoError(t, f.setNatively("k1", "server"))
			requireStatus(t, codes.InvalidArgument, hiddenText, f.mutateRow(t.Context(), "k1", formatSetNow("hidden")))
			futureCell := fmt.Sprintf(`mutations { set_cell { family_name: "a" timestamp_micros: %d } }`, time.Now().Add(time.Hour).UnixMilli()*1000)
			requireStatus(t, codes.InvalidArgument, hiddenText, f.mutateRow(t.Context(), "k1", formatSetNow("hidden")+futureCell))
			lower := formatSetAt(time.Now().Add(-time.Second), "lower")
			require.NoError(t, f.mutateRow(t.Context(), "k2", formatSetNow("higher")))
			require.NoError(t, f.mutateRow(t.Context(), "k2", lower))
		})
	}
}

func TestWriteIsRefusedBelowAPendingServerTimestamp(t *testing.T) {
	newMutation := func() *client.Mutation { return client.NewMutation([]byte("k1")) }
	for name, pending := range map[string]*client.Mutation{
		"blind":       newMutation().Set("a", "q", []byte("server")),
		"replacement": newMutation().DeleteRow().Set("a", "q", []byte("server")),
		"increment":   newMutation().Increment("a", "q", 1),
		"append":      newMutation().Append("a", "q", []byte("server")),
		"conditional": newMutation().If(client.ColumnExists("a", "q")).Else().Set("a", "q", []byte("server")),
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				const otherColumnText = `mutations { set_cell { family_name: "b" timestamp_micros: 1000 } }`
				ctx, write, owner := t.Context(), formatSetNow("hidden"), f.findOwner("k1")
				require.NoError(t, f.mutateRow(ctx, "k1", deleteText))
				for name := range f.Servers {
					f.Fabric.SetLinkDelay(owner, name, 50*time.Millisecond, 50*time.Millisecond)
				}
				time.Sleep(5 * time.Millisecond)
				pendingResults, results := make(chan error, 1), make(chan error, 3)
				go func() { pendingResults <- getError(f.native.Mutate(ctx, pending)) }()
				time.Sleep(20 * time.Millisecond)
				require.Empty(t, pendingResults)
				go func() { results <- f.mutateRow(ctx, "k1", write) }()
				go func() { results <- f.mutateRow(ctx, "k1", write+otherColumnText) }()
				go func() {
					results <- getError(f.data.CheckAndMutateRow(ctx, parseMessage[bigtablepb.CheckAndMutateRowRequest](
						`table_name: %q row_key: "k1" true_%s
						predicate_filter { chain { filters { family_name_regex_filter: "a" } filters { column_qualifier_regex_filter: "q" } } }`, tableName, write)))
				}()
				for range cap(results) {
					requireStatus(t, codes.InvalidArgument, hiddenText, <-results)
				}
				require.NoError(t, <-pendingResults)
				expectedValue := "server"
				if name == "increment" {
					expectedValue = string(binary.BigEndian.AppendUint64(nil, 1))
				}
				require.Equal(t, []string{expectedValue}, f.readValues(t, ""))
			})
		})
	}
}

func TestEntryIsRefusedBelowAPendingServerTimestampOfItsBatch(t *testing.T) {
	runInBothGranularities(t, func(t *testing.T, f *fixture) {
		entries := formatEntry("k1", "mutations "+formatSetCell("first")) + formatEntry("k1", formatSetNow("second"))
		time.Sleep(5 * time.Millisecond)
		entryCodes, err := f.mutateRows(t.Context(), entries)
		require.NoError(t, err)
		require.Equal(t, []int32{int32(codes.OK), int32(codes.InvalidArgument)}, entryCodes)
		require.Equal(t, []string{"first"}, f.readValues(t, ""))
	})
}

func TestDeletionOfOnlyTheNewestVersionHidesNoWrite(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		lower := formatSetAt(time.Now().Add(-time.Second), "lower")
		require.NoError(t, f.setNatively("k1", "server"))
		time.Sleep(5 * time.Millisecond)
		deletion := fmt.Sprintf(`mutations { delete_from_column { family_name: "a" column_qualifier: "q" time_range { start_timestamp_micros: %d } } }`, time.Now().UnixMilli()*1000)
		require.NoError(t, f.mutateRow(t.Context(), "k1", formatSetNow("client")))
		requireStatus(t, codes.InvalidArgument, hiddenText, f.mutateRow(t.Context(), "k1", deletion+lower))
	})
}

func (f *fixture) setClusterTimeOffset(offset time.Duration) {
	for name := range f.Coordinators {
		f.GetClock(name).SetOffset(offset)
	}
	time.Sleep(5 * time.Second)
}
