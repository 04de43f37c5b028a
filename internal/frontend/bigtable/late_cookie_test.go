package bigtable

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/protocol/clientrpc"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
)

// The scenarios of L37, L90, L108, L110 and L122.
func TestAttemptThatFollowsItsResendAtAnotherGatewayUndoesNoLaterWrite(t *testing.T) {
	faults := map[string]func(*fixture) error{
		"same owner": func(*fixture) error { return nil },
		"move":       func(f *fixture) error { return f.native.MoveRegion(f.t.Context(), []byte("k1"), "") },
		"merge":      func(f *fixture) error { return f.native.MergeRegion(f.t.Context(), []byte("k1")) },
		"failover":   func(f *fixture) error { f.KillServer(f.findOwner("k1")); return nil },
	}
	for name, injectFault := range faults {
		for _, delay := range []time.Duration{time.Second, 2 * dedup.Window} {
			t.Run(fmt.Sprint(name, "/", delay), func(t *testing.T) {
				runWithFixture(t, func(t *testing.T, f *fixture) {
					delayed, second := f.dialBalancedGateway("delayed"), f.dialBalancedGateway("second")
					ctx, cancel := context.WithTimeout(delayed.fetchCookie(t, formatEntry("k1", putText)), time.Hour)
					defer cancel()
					delayed.readValues(t, "")
					for serverName := range f.Servers {
						f.Fabric.Block("delayed", serverName)
					}
					go func() { _ = delayed.mutateRow(ctx, "k1", putText) }()
					time.Sleep(20 * time.Millisecond)
					require.NoError(t, second.mutateRow(ctx, "k1", putText))
					f.deleteWrittenRow("k1")
					require.NoError(t, injectFault(f))
					for startTime := time.Now(); time.Since(startTime) < delay; time.Sleep(delay / 20) {
						require.NoError(t, f.mutateRow(t.Context(), "k2", deleteText)) // A write lets the region forget old ids.
					}
					f.Fabric.Heal()
					time.Sleep(20 * time.Second)
					require.Empty(t, f.readValues(t, ""))
					_ = delayed.mutateRow(ctx, "k1", putText) // An attempt that a proxy has delayed.
					require.Empty(t, f.readValues(t, ""))
				})
			})
		}
	}
}

// The scenario of L105 and L113.
func TestRunningBatchRepeatsNoEntryOfItsResend(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const entryCount = clientrpc.MaxBatchSize + 10 // The gateway sends the last entries after the resend.
		f.createAggregateFamilies()
		var entries strings.Builder
		for index := range entryCount {
			entries.WriteString(formatEntry(fmt.Sprint("k1-", index), formatAddToCell("sum", 0, 1)))
		}
		delayed, result := f.dialBalancedGateway("delayed"), make(chan error, 1)
		ctx := delayed.fetchCookie(t, entries.String())
		delayed.readValues(t, "")
		f.Fabric.Block("delayed", f.findOwner("k1"))
		go func() { result <- getError(delayed.mutateRows(ctx, entries.String())) }()
		time.Sleep(50 * time.Millisecond)
		require.NoError(t, getError(f.dialBalancedGateway("second").mutateRows(ctx, entries.String())))
		f.Fabric.Heal()
		require.NoError(t, <-result)
		require.Equal(t, slices.Repeat([]int64{1}, entryCount), f.readIntegers())
	})
}

// The scenarios of B51, L75 and L115.
func TestEqualConcurrentCallsThroughTwoGatewaysAllApply(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const callerCount = 32
		f.createAggregateFamilies()
		gateways := []stubs{f.dialBalancedGateway("first"), f.dialBalancedGateway("second")}
		increment := formatEntry("k1", formatAddToCell("sum", 0, 1))
		var calls []func()
		for index := range callerCount {
			gateway := gateways[index%len(gateways)]
			ctx := gateway.fetchCookie(t, increment)
			calls = append(calls, func() {
				assert.NoError(t, getError(gateway.mutateRows(ctx, increment)))
				assert.NoError(t, getError(gateway.data.ReadModifyWriteRow(withProxyHeader(t.Context()), parseMessage[bigtablepb.ReadModifyWriteRowRequest](
					`table_name: %q row_key: "k2" rules { family_name: "a" column_qualifier: "q" append_value: "x" }`, tableName))))
			})
		}
		var callers sync.WaitGroup
		for _, call := range calls {
			callers.Go(call)
		}
		callers.Wait()
		require.Len(t, f.readNewestValue("k2"), callerCount)
		require.NoError(t, f.mutateRow(t.Context(), "k2", deleteText))
		require.Equal(t, []int64{callerCount}, f.readIntegers())
	})
}

// The scenario of L75.
func TestAggregateInputAppliesOnceAfterALostServerReply(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.createAggregateFamilies()
		f.readValues(t, "")
		owner, write, result := f.findOwner("k1"), formatAddToCell("sum", 0, 1), make(chan []int32)
		f.Fabric.Block(owner, adapterHost)
		go func() {
			entryCodes, _ := f.mutateRows(t.Context(), formatEntry("k0", write)+formatEntry("k1", write)+formatEntry("k2", write))
			result <- entryCodes
		}()
		time.Sleep(50 * time.Millisecond)
		f.KillServer(owner)
		require.Equal(t, []int32{0, 0, 0}, <-result)
		require.Equal(t, []int64{1, 1, 1}, f.readIntegers())
	})
}
