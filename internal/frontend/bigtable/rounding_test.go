package bigtable

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"github.com/kobalt-grid/regiondb/client"
)

// useMicroseconds replaces the table with a native one, which keeps every version.
func (f *fixture) useMicroseconds() {
	f.Fabric.SetDelay(time.Microsecond, 2*time.Microsecond) // Several writes then fit in a millisecond.
	require.NoError(f.t, f.native.Drop(f.t.Context()))
	require.NoError(f.t, f.OpenClient().CreateTable(f.t.Context(), client.TableSpec{Name: tableID, Families: []client.Family{{Name: "a"}}}))
	require.NoError(f.t, f.mutateRow(f.t.Context(), "k0", deleteText))
	require.NoError(f.t, getError(f.native.Mutate(f.t.Context(), client.NewMutation([]byte("k0")).DeleteRow())))
}

func sleepIntoNextMillisecond() {
	time.Sleep(time.Until(time.Now().Truncate(time.Millisecond).Add(time.Millisecond + 10*time.Microsecond)))
}

// formatSetNow returns the mutations that set a:q as Google's clients do.
func formatSetNow(value string) string { return formatSetAt(time.Now(), value) }

func formatSetAt(cellTime time.Time, value string) string {
	return fmt.Sprintf(`mutations { set_cell { family_name: "a" column_qualifier: "q" timestamp_micros: %d value: %q } }`, cellTime.UnixMilli()*1000, value)
}

func (f *fixture) readNewestValue(key string) string {
	return f.readValues(f.t, fmt.Sprintf("rows { row_keys: %q }", key))[0]
}

func TestServerTimestampOfTheGatewayHidesNoLaterWrite(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.useMicroseconds()
		ctx, earlier := t.Context(), formatSetCell("earlier")
		setNatively := func(key string) {
			require.NoError(t, getError(f.native.Mutate(ctx, client.NewMutation([]byte(key)).Set("a", "q", []byte("native")))))
		}
		sleepIntoNextMillisecond()
		setNatively("k1")
		require.NoError(t, f.mutateRow(ctx, "k1", "mutations "+earlier))
		require.Equal(t, []string{"earlier", "native"}, f.readValues(t, ""), "rounding must not put a write behind an earlier one")

		for key, writeAtServerTime := range map[string]func(key string) error{
			"plain": func(key string) error { return f.mutateRow(ctx, key, "mutations "+earlier) },
			"twice": func(key string) error {
				return getError(f.mutateRows(ctx, strings.Repeat(formatEntry(key, "mutations "+earlier), 2)))
			},
			"conditional": func(key string) error {
				return getError(f.data.CheckAndMutateRow(ctx, parseMessage[bigtablepb.CheckAndMutateRowRequest](
					`table_name: %q row_key: %q false_mutations %s`, tableName, key, earlier)))
			},
		} {
			f.useMicroseconds()
			sleepIntoNextMillisecond()
			require.NoError(t, writeAtServerTime(key))
			require.NoError(t, f.mutateRow(ctx, key, formatSetNow("later")))
			require.Equal(t, "later", f.readNewestValue(key), key)
			require.True(t, key != "twice" || len(f.readValues(t, "")) == 3, "the second entry keeps the version of the first")
		}
	})
}

func TestNativeServerTimestampHidesNoLaterWriteOfAKnownRoundingCaller(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.useMicroseconds()
		sleepIntoNextMillisecond()
		require.NoError(t, f.mutateRow(t.Context(), "k0", formatSetNow("first")))
		for key, mutation := range map[string]*client.Mutation{
			"k1": client.NewMutation([]byte("k1")).Set("a", "q", []byte("earlier")),
			"k2": client.NewMutation([]byte("k2")).Increment("a", "q", 1),
		} {
			sleepIntoNextMillisecond()
			require.NoError(t, getError(f.native.Mutate(t.Context(), mutation)))
			require.NoError(t, f.mutateRow(t.Context(), key, formatSetNow("later")))
			require.Equal(t, "later", f.readNewestValue(key))
		}
	})
}

func (f *fixture) setNatively(key, value string) error {
	return getError(f.native.Mutate(f.t.Context(), client.NewMutation([]byte(key)).Set("a", "q", []byte(value))))
}

func TestNativeServerTimestampHidesNoWriteOfANewRoundingCaller(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.useMicroseconds()
		f.readValues(t, "")
		sleepIntoNextMillisecond()
		require.NoError(t, f.setNatively("k1", "earlier"))
		require.NoError(t, f.setNatively("k2", "earlier"))
		ctx, write := t.Context(), formatSetNow("later")
		require.NoError(t, f.mutateRow(ctx, "k0", write), "the column has no version")
		require.NoError(t, f.mutateRow(ctx, "k2", deleteText+write), "the mutation deletes the version")
		requireStatus(t, codes.InvalidArgument, hiddenText, f.mutateRow(ctx, "k1", write))
		require.Equal(t, []string{"later", "earlier", "later"}, f.readValues(t, ""))

		lower := client.NewMutation([]byte("k1")).AllowExpiredCells().SetAt("a", "q", time.Now().UnixMilli()*1000, []byte("lower"))
		require.NoError(t, getError(f.native.Mutate(ctx, lower)), "a native caller chooses its timestamp")
		sleepIntoNextMillisecond()
		require.NoError(t, f.mutateRow(ctx, "k1", formatSetNow("later")))
		require.Equal(t, []string{"later", "earlier", "lower"}, f.readValues(t, `rows { row_keys: "k1" }`))
	})
}

func TestServerTimestampOfAPreviousOwnerHidesNoRoundedWrite(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.useMicroseconds()
		sleepIntoNextMillisecond()
		require.NoError(t, f.setNatively("k1", "earlier"))
		write := formatSetNow("later")
		require.NoError(t, f.native.MoveRegion(t.Context(), []byte("k1"), ""))
		requireStatus(t, codes.InvalidArgument, hiddenText, f.mutateRow(t.Context(), "k1", write))
	})
}

func TestUnacknowledgedServerTimestampHidesNoWriteOfItsReader(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.useMicroseconds()
		require.NoError(t, f.mutateRow(t.Context(), "k1", formatSetNow("first")))
		sleepIntoNextMillisecond()
		result := make(chan error, 1)
		go func() { result <- f.setNatively("k1", "earlier") }()
		for f.readNewestValue("k1") != "earlier" {
			time.Sleep(50 * time.Microsecond)
		}
		require.NoError(t, f.mutateRow(t.Context(), "k1", formatSetNow("later")))
		require.NoError(t, <-result)
		require.Equal(t, "later", f.readNewestValue("k1"))
	})
}

// overwriteNewestVersion sets a:q of the only row at the timestamp that HBase's API shows for its newest version.
func (f *fixture) overwriteNewestVersion(value string) {
	cells, err := f.readCells(f.t.Context(), &bigtablepb.ReadRowsRequest{})
	require.NoError(f.t, err)
	require.NoError(f.t, f.mutateRow(f.t.Context(), cells[0].key, formatSetAt(time.UnixMicro(cells[0].timestamp), value)))
}

func TestConditionalWriteWaitsForAWholeMillisecond(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.useMicroseconds()
		sleepIntoNextMillisecond()
		require.NoError(t, f.mutateRow(t.Context(), "k1", formatSetNow("first")))
		require.NoError(t, getError(f.data.CheckAndMutateRow(t.Context(), parseMessage[bigtablepb.CheckAndMutateRowRequest](
			`table_name: %q row_key: "k1" true_mutations %s`, tableName, formatSetCell("conditional")))))
		f.overwriteNewestVersion("put")
		require.Equal(t, []string{"put", "first"}, f.readValues(t, ""))
	})
}

func TestPutWithTheRoundedTimestampOfANativeVersionIsVisible(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.useMicroseconds()
		sleepIntoNextMillisecond()
		require.NoError(t, f.setNatively("k1", "native"))
		time.Sleep(time.Minute)
		f.overwriteNewestVersion("lower")
		require.Equal(t, []string{"native", "lower"}, f.readValues(t, ""), "another client sees microseconds, and chose the lower timestamp")
		f.stubs = f.dialAdapter(adapterHost+":3", asHBaseAdapter)
		f.overwriteNewestVersion("put")
		require.Equal(t, []string{"put", "lower"}, f.readValues(t, ""))
	})
}

var asHBaseAdapter = grpc.WithUserAgent("bigtable-hbase/2.15.6")

func TestHBasePutReplacesOnlyTheVersionOfItsMillisecond(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.useMicroseconds()
		ctx, hbase := t.Context(), f.dialAdapter(adapterHost+":3", asHBaseAdapter)
		versions := client.NewMutation([]byte("k1"))
		for _, timestamp := range []int64{999, 1999, 2000, 3001} {
			versions.SetAt("a", "q", timestamp, fmt.Append(nil, timestamp))
		}
		require.NoError(t, getError(f.native.Mutate(ctx, versions)))
		require.NoError(t, f.native.Flush(ctx))
		for range 2 {
			require.NoError(t, hbase.mutateRow(ctx, "k1", formatSetAt(time.UnixMilli(1), "put")+formatSetAt(time.UnixMilli(4), "new")))
		}
		require.NoError(t, getError(hbase.data.CheckAndMutateRow(ctx, parseMessage[bigtablepb.CheckAndMutateRowRequest](
			`table_name: %q row_key: "k1" true_%s`, tableName, formatSetAt(time.UnixMilli(3), "conditional")))))
		require.Equal(t, []string{"new", "conditional", "2000", "put", "999"}, f.readValues(t, ""))
	})
}

func TestServerTimestampReplacesNoVersionAndCoversTheWholeMutation(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.useMicroseconds()
		const otherColumn = `{ set_cell { family_name: "a" column_qualifier: "r" timestamp_micros: -1 value: "other" } }`
		sleepIntoNextMillisecond()
		require.NoError(t, f.mutateRow(t.Context(), "k1", "mutations "+formatSetCell("first")))
		require.NoError(t, getError(f.data.CheckAndMutateRow(t.Context(), parseMessage[bigtablepb.CheckAndMutateRowRequest](
			`table_name: %q row_key: "k1" true_mutations %s true_mutations %s`, tableName, formatSetCell("second"), otherColumn))))
		sleepIntoNextMillisecond()
		require.NoError(t, f.mutateRow(t.Context(), "k2", "mutations "+formatSetCell("first")))
		require.NoError(t, f.mutateRow(t.Context(), "k2", "mutations "+formatSetCell("second")+" mutations "+otherColumn))
		for _, key := range []string{"k1", "k2"} {
			selection := fmt.Sprintf("rows { row_keys: %q }", key)
			assert.Equal(t, []string{"second", "first", "other"}, f.readValues(t, selection), key)
			stored, err := f.native.Get(t.Context(), []byte(key), &client.Selection{MaxVersions: 1})
			require.NoError(t, err)
			assert.Equal(t, stored.Cells[0].Timestamp, stored.Cells[1].Timestamp, key)
		}
	})
}

func TestServerTimestampReplacesNoVersionOfACallerWithAFastClock(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const clockLead = 5 * time.Millisecond
		f.useMicroseconds()
		sleepIntoNextMillisecond()
		callerTime := time.Now().Add(clockLead)
		require.NoError(t, f.mutateRow(t.Context(), "k1", formatSetAt(callerTime, "caller")))
		time.Sleep(time.Until(callerTime))
		require.NoError(t, f.mutateRow(t.Context(), "k1", "mutations "+formatSetCell("server")))
		require.Equal(t, []string{"server", "caller"}, f.readValues(t, ""))
	})
}

func TestServerTimestampIsNotRoundedBelowTheOnlyVersion(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.useMicroseconds()
		require.NoError(t, f.native.Alter(t.Context(), client.TableChange{SetFamilies: []client.Family{{Name: "a", MaxVersions: 1}}}))
		sleepIntoNextMillisecond()
		callerTime := time.Now().Add(time.Second)
		require.NoError(t, getError(f.native.Mutate(t.Context(), client.NewMutation([]byte("k1")).SetAt("a", "q", callerTime.UnixMicro(), []byte("caller")))))
		time.Sleep(time.Until(callerTime) + 300*time.Microsecond)
		require.NoError(t, f.mutateRow(t.Context(), "k1", "mutations "+formatSetCell("server")))
		require.Equal(t, []string{"server"}, f.readValues(t, ""))
	})
}

func TestServerTimestampOfTheGatewayIsAboveAFutureCell(t *testing.T) {
	for _, usesMicroseconds := range []bool{false, true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			if usesMicroseconds {
				f.useMicroseconds()
			}
			require.NoError(t, f.mutateRow(t.Context(), "k1", formatSetAt(time.Now().AddDate(1, 0, 0), "future")))
			for _, value := range []string{"first", "second"} {
				require.NoError(t, f.mutateRow(t.Context(), "k1", "mutations "+formatSetCell(value)))
				require.Equal(t, value, f.readNewestValue("k1"))
			}
		})
	}
}
