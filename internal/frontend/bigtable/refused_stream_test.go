package bigtable

import (
	"context"
	"sync"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
	"github.com/kobalt-grid/regiondb/internal/testing/openbug"
)

// A proxy may refuse the stream of a call whose gateway has received it. gRPC then repeats the call with the same headers.

type writeFunc func(ctx context.Context, caller stubs) error

func appendToRow(ctx context.Context, caller stubs) error {
	return getError(caller.data.ReadModifyWriteRow(ctx, parseMessage[bigtablepb.ReadModifyWriteRowRequest](
		`table_name: %q row_key: "k1" rules { family_name: "a" column_qualifier: "q" append_value: "1" }`, tableName)))
}

// firstAttempts give the empty row k1 the value "1".
var firstAttempts = map[string]writeFunc{
	"ReadModifyWriteRow": appendToRow,
	"CheckAndMutateRow": func(ctx context.Context, caller stubs) error {
		return getError(caller.data.CheckAndMutateRow(ctx, parseMessage[bigtablepb.CheckAndMutateRowRequest](
			`table_name: %q row_key: "k1" false_mutations %s`, tableName, formatSetCell("1"))))
	},
	"marked MutateRow": func(ctx context.Context, caller stubs) error {
		return caller.mutateRow(withAttempt(ctx, 0), "k1", putText)
	},
}

func TestCallThatAProxyRefusesAfterItAppliedUndoesNoLaterWrite(t *testing.T) {
	for methodName, write := range firstAttempts {
		// Each function follows the lost reply, and returns the gateway of the repeated call.
		for faultName, injectFault := range map[string]func(f *fixture) stubs{
			"crash": func(f *fixture) stubs {
				f.Fabric.CrashHost("first")
				return f.dialBalancedGateway("second")
			},
			"reset that the gateway misses": func(f *fixture) stubs {
				f.Fabric.Isolate("first-caller")
				return f.dialAdapter("first:3", throughBalancer)
			},
		} {
			t.Run(methodName+"/"+faultName, func(t *testing.T) {
				runWithFixture(t, func(t *testing.T, f *fixture) {
					ctx, first := withProxyHeader(t.Context()), f.dialBalancedGateway("first")
					f.Fabric.Block("first", "first-caller")
					go func() { _ = write(ctx, first) }()
					time.Sleep(50 * time.Millisecond)
					f.deleteWrittenRow("k1")
					next := injectFault(f)
					requireStatus(t, codes.Unknown, "first attempt", write(ctx, next))
					require.Empty(t, f.readValues(t, ""))
					time.Sleep(time.Second)
					require.NoError(t, write(ctx, next), "a deliberate repetition")
					f.deleteWrittenRow("k1")
				})
			})
		}
	}
}

func TestEqualProxiedAppendsAllApply(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const callerCount, callCount = 16, 10
		gateways := []stubs{f.dialBalancedGateway("first"), f.dialBalancedGateway("second")}
		var callers sync.WaitGroup
		for index := range callerCount {
			callers.Go(func() {
				for range callCount {
					assert.NoError(t, appendToRow(withProxyHeader(t.Context()), gateways[index%len(gateways)]))
				}
			})
		}
		callers.Wait()
		require.Len(t, f.readNewestValue("k1"), callerCount*callCount)
	})
}

func TestProxiedNodeResendWithAResetHeaderUndoesNoLaterWrite(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	runWithFixture(t, func(t *testing.T, f *fixture) {
		ctx, caller := withAttempt(t.Context(), 0), f.dialHTTP2Proxy(nodeUserAgent)
		require.NoError(t, caller.mutateRow(ctx, "k1", formatSetNow("1")))
		f.deleteWrittenRow("k1")
		time.Sleep(time.Second)
		err := caller.mutateRow(ctx, "k1", formatSetNow("1"))
		openbug.RequireCorrect(t, len(f.readValues(t, "")) == 0, "the resend (err=%v) restored the deleted row", err)
	})
}

func TestLateFirstAttemptThatMatchesAnUnappliedResendUndoesNoLaterWrite(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		ctx, write, caller := withProxyHeader(t.Context()), formatSetNow("1"), f.dialBalancedGateway("second")
		require.NoError(t, f.mutateRow(withAttempt(ctx, 1), "k1", write))
		f.deleteWrittenRow("k1")
		owner := f.findOwner("k1")
		f.Fabric.Block("second", owner)
		resendContext, cancel := context.WithCancel(withAttempt(ctx, 2))
		time.AfterFunc(20*time.Millisecond, cancel)
		require.Error(t, caller.mutateRow(resendContext, "k1", write))
		f.Fabric.ResetConnections("second", owner)
		f.Fabric.Heal()
		time.Sleep(time.Second)
		requireStatus(t, codes.Unknown, "first attempt", caller.mutateRow(withAttempt(ctx, 0), "k1", write))
		require.Empty(t, f.readValues(t, ""))
	})
}

func TestFirstAttemptThatReachesItsRegionAfterTheRetryWindowUndoesNoLaterWrite(t *testing.T) {
	for methodName, write := range firstAttempts {
		t.Run(methodName, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				ctx, cancel := context.WithTimeout(withProxyHeader(t.Context()), time.Hour)
				defer cancel()
				first, owner := f.dialBalancedGateway("first"), f.findOwner("k1")
				require.NoError(t, first.mutateRow(ctx, "k2", deleteText))
				time.Sleep(time.Second)
				f.Fabric.Block("first", owner)
				f.Fabric.ResetConnections("first", owner)
				time.Sleep(time.Second)
				go func() { _ = write(ctx, first) }()
				time.Sleep(time.Second)
				f.Fabric.Isolate("first-caller")
				require.NoError(t, write(ctx, f.dialBalancedGateway("second")))
				f.deleteWrittenRow("k1")
				time.Sleep(2 * dedup.Window)
				f.Fabric.Unblock("first", owner)
				time.Sleep(time.Minute)
				require.Empty(t, f.readValues(t, ""))
			})
		})
	}
}

func TestDropRowRangeThatAProxyRefusesAfterItAppliedUndoesNoLaterWrite(t *testing.T) {
	for _, target := range []string{`row_key_prefix: "k"`, "delete_all_data_from_table: true"} {
		t.Run(target, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				ctx, first, second := withProxyHeader(t.Context()), f.dialBalancedGateway("first"), f.dialBalancedGateway("second")
				dropRows := func(caller stubs) error {
					return getError(caller.admin.DropRowRange(ctx, parseMessage[adminpb.DropRowRangeRequest]("name: %q %s", tableName, target)))
				}
				require.NoError(t, f.mutateRow(t.Context(), "k1", putText))
				f.Fabric.Block("first", "first-caller")
				go func() { _ = dropRows(first) }()
				time.Sleep(time.Second)
				require.Empty(t, f.readValues(t, ""))
				require.NoError(t, f.mutateRow(t.Context(), "k1", putText))
				f.Fabric.CrashHost("first")
				requireStatus(t, codes.Unknown, "first attempt", dropRows(second))
				require.Len(t, f.readValues(t, ""), 1)
				require.NoError(t, dropRows(second), "a deliberate repetition")
				require.Empty(t, f.readValues(t, ""))
			})
		})
	}
}

func TestRepetitionThatReachesNoServerGetsUnknown(t *testing.T) {
	for _, methodName := range []string{"ReadModifyWriteRow", "CheckAndMutateRow"} {
		t.Run(methodName, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				ctx, write := withProxyHeader(t.Context()), firstAttempts[methodName]
				first, second := f.dialBalancedGateway("first"), f.dialBalancedGateway("second")
				f.Fabric.Block("first", "first-caller")
				go func() { _ = write(ctx, first) }()
				time.Sleep(50 * time.Millisecond)
				f.deleteWrittenRow("k1")
				f.Fabric.CrashHost("first")
				owner := f.findOwner("k1")
				f.Fabric.Block("second", owner)
				f.Fabric.ResetConnections("second", owner)
				time.Sleep(time.Second)
				requireStatus(t, codes.Unknown, "first attempt", write(ctx, second))
				requireStatus(t, codes.Unavailable, "", write(t.Context(), second))
			})
		})
	}
}

func TestProxiedAppendThatTimesOutBeforeItsWriteFailsNoEqualAppend(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		ctx, results := withProxyHeader(t.Context()), make(chan error)
		slow, other := f.dialBalancedGateway("slow"), f.dialBalancedGateway("other")
		require.NoError(t, appendToRow(ctx, slow))
		time.Sleep(time.Second)
		f.Fabric.SetLinkDelay("slow", "slow-caller", time.Second, time.Second)
		go func() { results <- appendToRow(ctx, slow) }()
		time.Sleep(100 * time.Millisecond) // Its claim is open, and it waits for a ping.
		shortContext, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
		defer cancel()
		require.Error(t, appendToRow(shortContext, other))
		require.NoError(t, <-results)
		require.NoError(t, appendToRow(ctx, other))
		require.Len(t, f.readNewestValue("k1"), 3)
	})
}

func TestProxiedAdminCallAppliesOnlyAfterItsHeadersHaveArrived(t *testing.T) {
	for methodName, deleteCells := range map[string]writeFunc{
		"DeleteTable": func(ctx context.Context, caller stubs) error {
			return getError(caller.admin.DeleteTable(ctx, &adminpb.DeleteTableRequest{Name: tableName}))
		},
		"ModifyColumnFamilies": func(ctx context.Context, caller stubs) error {
			return getError(caller.admin.ModifyColumnFamilies(ctx, parseMessage[adminpb.ModifyColumnFamiliesRequest](
				`name: %q modifications { id: "a" drop: true }`, tableName)))
		},
	} {
		t.Run(methodName, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				ctx, first, results := withProxyHeader(t.Context()), f.dialBalancedGateway("first"), make(chan error, 1)
				require.NoError(t, first.mutateRow(t.Context(), "k1", putText))
				f.Fabric.Block("first", "first-caller")
				go func() { results <- deleteCells(ctx, first) }()
				time.Sleep(headerConfirmationTimeout + time.Second)
				require.Len(t, f.readValues(t, ""), 1, "the proxy could still refuse the stream")
				f.Fabric.Unblock("first", "first-caller")
				requireStatus(t, codes.Unavailable, "", <-results)
				require.Len(t, f.readValues(t, ""), 1)
				require.NoError(t, deleteCells(ctx, first))
				require.Error(t, f.mutateRow(t.Context(), "k1", putText))
			})
		})
	}
}

// refuseClaims makes each claim fail with client.ErrInvalid, as at a server of 0.3.0 or 0.4.0. t must not be parallel.
func refuseClaims(t *testing.T) {
	newClaimMutation := extension.NewClaimMutation
	t.Cleanup(func() { extension.NewClaimMutation = newClaimMutation })
	extension.NewClaimMutation = func(key []byte, _ row.Claim) *client.Mutation { return newClaimMutation(key, row.Claim{}) }
}

func TestProxiedCallWithARefusedClaimAppliesOnlyAfterItsHeadersHaveArrived(t *testing.T) {
	refuseClaims(t)
	for methodName, write := range map[string]writeFunc{
		"ReadModifyWriteRow": appendToRow,
		"CheckAndMutateRow":  firstAttempts["CheckAndMutateRow"],
		"DropRowRange": func(ctx context.Context, caller stubs) error {
			return getError(caller.admin.DropRowRange(ctx, parseMessage[adminpb.DropRowRangeRequest](`name: %q row_key_prefix: "k"`, tableName)))
		},
	} {
		t.Run(methodName, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				ctx, first, results := withProxyHeader(t.Context()), f.dialBalancedGateway("first"), make(chan error, 1)
				require.NoError(t, first.mutateRow(t.Context(), "k2", putText))
				initialValues := f.readValues(t, "")
				f.Fabric.Block("first", "first-caller")
				go func() { results <- write(ctx, first) }()
				time.Sleep(headerConfirmationTimeout + time.Second)
				require.Equal(t, initialValues, f.readValues(t, ""), "the proxy could still refuse the stream")
				f.Fabric.Unblock("first", "first-caller")
				requireStatus(t, codes.Unknown, "no ping", <-results)
				require.Equal(t, initialValues, f.readValues(t, ""))
				require.NoError(t, write(ctx, first))
				require.NotEqual(t, initialValues, f.readValues(t, ""))
			})
		})
	}
}

func TestRepeatedMutationWithARefusedClaimUndoesNoLaterWrite(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	refuseClaims(t)
	runWithFixture(t, func(t *testing.T, f *fixture) {
		ctx, first, write := withProxyHeader(t.Context()), f.dialBalancedGateway("first"), firstAttempts["marked MutateRow"]
		f.Fabric.Block("first", "first-caller")
		go func() { _ = write(ctx, first) }()
		time.Sleep(50 * time.Millisecond)
		f.deleteWrittenRow("k1")
		f.Fabric.CrashHost("first")
		err := write(ctx, f.dialBalancedGateway("second"))
		openbug.RequireCorrect(t, len(f.readValues(t, "")) == 0, "the repetition (err=%v) restored the deleted row", err)
	})
}
