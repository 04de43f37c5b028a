package bigtable

import (
	"context"
	"encoding/base64"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/stretchr/testify/require"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/storage/dedup"
)

const (
	// featuresOfJava has routing_cookie and retry_info, without the padding that the Go client adds.
	featuresOfJava = "CAEYASABMAE4AQ"
	// deleteFamilyText is refused while the family b is missing.
	deleteFamilyText = `mutations { delete_from_family { family_name: "b" } }`
)

// withCookieSupport is the context of a first attempt through a proxy.
func withCookieSupport(ctx context.Context) context.Context {
	features, _ := proto.Marshal(&bigtablepb.FeatureFlags{RoutingCookie: true, RetryInfo: true})
	return metadata.AppendToOutgoingContext(withProxyHeader(ctx), featuresHeader, base64.URLEncoding.EncodeToString(features))
}

func hasRetryInfo(err error) bool {
	for _, detail := range status.Convert(err).Details() {
		if _, isRetryInfo := detail.(*errdetails.RetryInfo); isRetryInfo {
			return true
		}
	}
	return false
}

// fetchCookie sends the first attempt of a batch, and returns the context of the later ones. It suits a MutateRow of one entry too.
func (s stubs) fetchCookie(t *testing.T, entries string) context.Context {
	ctx, trailer := withCookieSupport(t.Context()), metadata.MD{}
	_, err := receiveAll(s.data.MutateRows(ctx, parseMessage[bigtablepb.MutateRowsRequest]("table_name: %q %s", tableName, entries), grpc.Trailer(&trailer)))
	requireStatus(t, codes.Unavailable, "at least 2 attempts", err)
	require.True(t, hasRetryInfo(err))
	require.Len(t, trailer.Get(cookieHeader), 1)
	return metadata.AppendToOutgoingContext(ctx, cookieHeader, trailer.Get(cookieHeader)[0])
}

func TestAttemptsWithOneCookieApplyOnce(t *testing.T) {
	for name, injectFault := range map[string]func(*fixture) error{
		"same owner": func(*fixture) error { return nil },
		"move":       func(f *fixture) error { return f.native.MoveRegion(f.t.Context(), []byte("k1"), "") },
		"split":      func(f *fixture) error { return f.native.SplitRegion(f.t.Context(), []byte("k1")) },
		"merge":      func(f *fixture) error { return f.native.MergeRegion(f.t.Context(), []byte("k1")) },
		"failover":   func(f *fixture) error { f.KillServer(f.findOwner("k1")); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				first, second := f.dialBalancedGateway("first"), f.dialBalancedGateway("second")
				entries := formatEntry("k2", putText) + formatEntry("k2", putText) + formatEntry("k7", "mutations "+formatSetCell("1"))
				rowContext, batchContext := first.fetchCookie(t, formatEntry("k1", putText)), second.fetchCookie(t, entries)
				require.Empty(t, f.readValues(t, ""), "an attempt without a cookie applies nothing")
				for _, caller := range []stubs{first, second, first} {
					require.NoError(t, caller.mutateRow(rowContext, "k1", putText))
					entryCodes, err := caller.mutateRows(batchContext, entries)
					require.NoError(t, err)
					require.Equal(t, []int32{0, 0, 0}, entryCodes)
					if injectFault != nil {
						f.deleteWrittenRow("k1")
						f.deleteWrittenRow("k2")
						f.deleteWrittenRow("k7")
						require.NoError(t, injectFault(f))
						injectFault = nil
					}
					require.Empty(t, f.readValues(t, ""))
				}
				require.NoError(t, first.mutateRow(first.fetchCookie(t, formatEntry("k1", putText)), "k1", putText), "an equal call has its own cookie")
				f.deleteWrittenRow("k1")
			})
		})
	}
}

func TestAttemptAfterTheRetryWindowGetsUnknown(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		ctx := f.fetchCookie(t, formatEntry("k1", putText))
		require.NoError(t, f.mutateRow(ctx, "k1", putText))
		f.deleteWrittenRow("k1")
		time.Sleep(3 * dedup.Window)
		err := f.mutateRow(ctx, "k1", putText)
		requireStatus(t, codes.Unknown, "retry window", err)
		require.False(t, hasRetryInfo(err))
		require.Empty(t, f.readValues(t, ""))
	})
}

func TestCallWithACookieLeavesNoRecord(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		ctx := f.fetchCookie(t, formatEntry("k1", putText))
		f.Fabric.Block(adapterHost, "client")
		go func() { _ = f.mutateRow(ctx, "k1", putText) }()
		time.Sleep(time.Second)
		require.Zero(t, f.adapter.pendingWrites.CountRecords())
		f.Fabric.Heal()
		f.deleteWrittenRow("k1")
	})
}

func TestCookieOfAGatewayWithAWrongClockApplies(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			time.Sleep(2 * dedup.Window)
			caller := f.dialGatewayWithClock("skewed", &pausingClock{offset: offset})
			require.NoError(t, caller.mutateRow(caller.fetchCookie(t, formatEntry("k1", putText)), "k1", putText))
			f.deleteWrittenRow("k1")
		})
	}
}

func TestPartlyUnavailableBatchIsRepeatedAsAWhole(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		owner, entries := f.separateOwners(), formatEntry("k1", putText)+formatEntry("k7", putText)
		ctx := f.fetchCookie(t, entries)
		f.Fabric.Block(adapterHost, owner)
		_, err := f.mutateRows(ctx, entries)
		requireStatus(t, codes.Unknown, "unknown", err)
		require.True(t, hasRetryInfo(err))

		shortContext, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		entryCodes, err := f.mutateRows(shortContext, entries)
		require.NoError(t, err, "the Go client makes no attempt after its deadline")
		require.Equal(t, []int32{0, int32(codes.Unknown)}, entryCodes)

		f.Fabric.Heal()
		f.deleteWrittenRow("k1")
		_, err = f.mutateRows(ctx, formatEntry("k7", putText))
		requireStatus(t, codes.Unknown, "repeats 1 of 2 entries", err)
		entryCodes, err = f.mutateRows(ctx, entries)
		require.NoError(t, err)
		require.Equal(t, []int32{0, 0}, entryCodes)
		f.deleteWrittenRow("k7")
		require.Empty(t, f.readValues(t, ""))
	})
}

// An entry that failed by itself would be resent alone, and then get no request id.
func TestFailedGranularityLookupFailsAWholeBatch(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		entries := formatEntry("k1", putText) + formatEntry("k2", `mutations { set_cell { family_name: "a" timestamp_micros: 1 } }`)
		ctx, caller := f.fetchCookie(t, entries), f.dialBalancedGateway("first")
		f.Fabric.Partition([]string{"first"}, slices.Concat(slices.Collect(maps.Keys(f.Servers)), slices.Collect(maps.Keys(f.Coordinators))))
		time.AfterFunc(client.DefaultTimeout+time.Second, f.Fabric.Heal)
		_, err := caller.mutateRows(ctx, entries)
		require.Equal(t, codes.Unknown, status.Code(err))
		require.True(t, hasRetryInfo(err))
		require.Empty(t, f.readValues(t, ""))
	})
}

func TestOverloadedGatewayAnswersACookieWithUnknown(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		ctx := f.fetchCookie(t, formatEntry("k1", putText))
		f.adapter.callCount.Add(maxCallCount)
		err := f.mutateRow(ctx, "k1", putText)
		requireStatus(t, codes.Unknown, "overloaded", err)
		require.True(t, hasRetryInfo(err))
		requireStatus(t, codes.Unavailable, "overloaded", f.mutateRow(withCookieSupport(t.Context()), "k1", putText))
	})
}

func TestRefusalOfAnAttemptWithACookieHoldsForAllAttempts(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const write = putText + deleteFamilyText
		appliedContext, refusedContext := f.fetchCookie(t, formatEntry("k1", write)), f.fetchCookie(t, formatEntry("k2", write))
		require.NoError(t, f.mutateRow(appliedContext, "k1", write))
		require.NoError(t, f.native.Alter(t.Context(), client.TableChange{DropFamilies: []string{"b"}}))
		require.NoError(t, f.mutateRow(appliedContext, "k1", write), "an earlier attempt has applied")
		requireStatus(t, codes.NotFound, `"b"`, f.mutateRow(refusedContext, "k2", write))
		require.NoError(t, f.native.Alter(t.Context(), client.TableChange{SetFamilies: []client.Family{{Name: "b"}}}))
		requireStatus(t, codes.FailedPrecondition, "earlier attempt", f.mutateRow(refusedContext, "k2", write))
		requireStatus(t, codes.InvalidArgument, "key", f.mutateRow(f.fetchCookie(t, formatEntry("", putText)), "", putText))
		f.deleteWrittenRow("k1")
		require.Empty(t, f.readValues(t, ""))
	})
}

func TestRefusedEntryWithACookieNeverFollowsItsSuccessor(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const missingFamilyText = `mutations { set_cell { family_name: "c" timestamp_micros: 1000 value: "c" } }`
		entries := strings.Repeat(formatEntry("k1", deleteText+missingFamilyText)+formatEntry("k1", putText), 2)
		ctx := f.fetchCookie(t, entries)
		entryCodes, err := f.mutateRows(ctx, entries)
		require.NoError(t, err)
		require.Equal(t, []int32{int32(codes.NotFound), 0, int32(codes.NotFound), 0}, entryCodes)
		require.NoError(t, f.native.Alter(t.Context(), client.TableChange{SetFamilies: []client.Family{{Name: "c"}}}))
		entryCodes, err = f.mutateRows(ctx, entries)
		require.NoError(t, err)
		require.Equal(t, []int32{int32(codes.FailedPrecondition), 0, int32(codes.FailedPrecondition), 0}, entryCodes)
		require.Equal(t, []string{"1"}, f.readValues(t, ""))
	})
}

func TestSuccessorOfARefusedEntryWaitsForItsCancellation(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const delay = 100 * time.Millisecond
		entries := formatEntry("k1", deleteText+`mutations { delete_from_family { family_name: "c" } }`) + formatEntry("k1", putText)
		first := f.dialBalancedGateway("first")
		ctx := first.fetchCookie(t, entries)
		f.Fabric.SetLinkDelay(f.findOwner("k1"), "first", delay, delay)
		go func() { _, _ = first.mutateRows(ctx, entries) }()
		time.Sleep(delay * 3 / 2) // The gateway has had one reply.
		f.Fabric.Isolate("first")
		require.NoError(t, f.native.Alter(t.Context(), client.TableChange{SetFamilies: []client.Family{{Name: "c"}}}))
		entryCodes, err := f.mutateRows(ctx, entries)
		require.NoError(t, err)
		require.Zero(t, entryCodes[1])
		require.Equal(t, []string{"1"}, f.readValues(t, ""))
	})
}

func TestFullDisksRefuseOnlyAnUnappliedCookie(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		ctx := f.fetchCookie(t, formatEntry("k1", putText))
		require.NoError(t, f.mutateRow(ctx, "k1", putText))
		f.setFreeBytes(0)
		require.Eventually(t, func() bool { return f.setNatively("k2", "1") != nil }, time.Minute, 100*time.Millisecond)
		require.NoError(t, f.mutateRow(ctx, "k1", putText))
		requireStatus(t, codes.ResourceExhausted, "disk is full", f.mutateRow(f.fetchCookie(t, formatEntry("k1", putText)), "k1", putText))
		f.fillDisks()
		requireStatus(t, codes.Unknown, "disk is full", f.mutateRow(ctx, "k1", putText))
	})
}

func TestMissingRightOrTableIsUnknownOnlyWithACookie(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		meter, firstContext := f.startSecureGateway().dialAs("clients/meter"), withCookieSupport(t.Context())
		requireStatus(t, codes.PermissionDenied, "right", meter.mutateRow(firstContext, "k1", putText))
		require.NoError(t, f.native.Grant(t.Context(), "meter", client.RightWrite))
		ctx := meter.fetchCookie(t, formatEntry("k1", putText))
		require.NoError(t, meter.mutateRow(ctx, "k1", putText))
		require.NoError(t, f.native.Grant(t.Context(), "meter", client.RightNone))
		err := meter.mutateRow(ctx, "k1", putText)
		requireStatus(t, codes.Unknown, "right", err)
		require.False(t, hasRetryInfo(err))
		requireStatus(t, codes.PermissionDenied, "right", meter.mutateRow(firstContext, "k1", putText))

		require.NoError(t, f.native.Drop(t.Context()))
		requireStatus(t, codes.Unknown, tableID, f.mutateRow(ctx, "k1", putText))
		requireStatus(t, codes.NotFound, tableID, f.mutateRow(firstContext, "k1", putText))
	})
}

func TestCookieAppliesToNoLaterTableWithTheSameName(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		entries, other := formatEntry("k2", putText)+formatEntry("k7", putText), f.dialBalancedGateway("other")
		require.NoError(t, other.mutateRow(other.fetchCookie(t, formatEntry("k1", putText)), "k1", putText)) // It caches the routes.
		rowContext, batchContext := f.fetchCookie(t, formatEntry("k1", putText)), f.fetchCookie(t, entries)
		require.NoError(t, f.mutateRow(rowContext, "k1", putText))
		require.NoError(t, getError(f.mutateRows(batchContext, entries)))
		info, err := f.native.Describe(t.Context())
		require.NoError(t, err)
		require.NoError(t, getError(f.admin.DeleteTable(t.Context(), &adminpb.DeleteTableRequest{Name: tableName})))
		require.NoError(t, f.adapter.getOwnClient().CreateTable(t.Context(), client.TableSpec{Name: tableID, Families: info.Families}))

		newContext := f.fetchCookie(t, formatEntry("k3", putText))
		require.NoError(t, other.mutateRow(newContext, "k3", putText), "a new call reaches the new table, also from a stale route")
		f.deleteWrittenRow("k3")
		requireStatus(t, codes.Unknown, "created again", f.mutateRow(rowContext, "k1", putText))
		entryCodes, err := f.mutateRows(batchContext, entries)
		require.NoError(t, err)
		require.Equal(t, []int32{int32(codes.Unknown), int32(codes.Unknown)}, entryCodes)
		require.Empty(t, f.readValues(t, ""))
	})
}

func TestJavaClientGetsACookieForAServerTimestamp(t *testing.T) {
	write := parseMessage[bigtablepb.MutateRowRequest]("mutations %s", formatSetCell("1"))
	ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs("user-agent", "grpc-java-netty/1.71.0", featuresHeader, featuresOfJava))
	require.Equal(t, protectedByCookie, selectProtection(ctx, write, []rowWrite{write}))
}

// Release 1.58 of the Go client resends every entry of a batch, and 1.59 only the repeatable ones.
func TestFirstAttemptOfAnUnrepeatableGoBatchAppliesOnceItsCallerHasTheCookie(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.createAggregateFamilies()
		repeatable := formatEntry("k2", putText)
		entries := formatEntry("k1", formatAddToCell("sum", 0, 1)) + formatEntry("k4", "mutations "+formatSetCell("1")) + repeatable
		request := parseMessage[bigtablepb.MutateRowsRequest]("table_name: %q %s", tableName, entries)
		ctx, first := metadata.AppendToOutgoingContext(t.Context(), featuresHeader, featuresOfJava), f.dialBalancedGateway("first")

		f.Fabric.Block("first", "first-caller")
		time.AfterFunc(headerConfirmationTimeout+time.Second, f.Fabric.Heal)
		requireStatus(t, codes.Unavailable, "did not apply", getError(receiveAll(first.data.MutateRows(ctx, request))))
		requireStatus(t, codes.Unavailable, "cbt-go", getError(receiveAll(first.data.MutateRows(withProxyHeader(ctx), request))))
		require.Empty(t, f.readValues(t, ""))

		var headers metadata.MD
		require.NoError(t, getError(receiveAll(first.data.MutateRows(ctx, request, grpc.Header(&headers)))))
		f.deleteWrittenRow("k2")
		f.deleteWrittenRow("k4")
		for resent, expectedCodes := range map[string][]int32{entries: {0, 0, 0}, repeatable: {0}} {
			entryCodes, err := f.mutateRows(metadata.AppendToOutgoingContext(ctx, cookieHeader, headers.Get(cookieHeader)[0]), resent)
			require.NoError(t, err)
			require.Equal(t, expectedCodes, entryCodes)
			require.Equal(t, []int64{1}, f.readIntegers())
		}
	})
}

func TestProxiedGoClientThatNamesItsReleaseSendsAnAggregateInputOnce(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.createAggregateFamilies()
		for userAgent, expectedCode := range map[string]codes.Code{"cbt-go/v1.58.2": codes.Unavailable, "cbt-go/v1.59.0": codes.OK} {
			err := f.dialAdapter(adapterHost+":3", grpc.WithUserAgent(userAgent)).mutateRow(withCookieSupport(t.Context()), "k1", formatAddToCell("sum", 0, 1))
			require.Equal(t, expectedCode, status.Code(err), userAgent)
		}
		require.Equal(t, []int64{1}, f.readIntegers())
	})
}

func FuzzParseCookie(f *testing.F) {
	f.Add("0006000000000000ffffffffffffffff0000000300000000000000010000000000000007")
	f.Add("000000000000000000000000000000010000000100000000000000000000000000000007")
	f.Add("-")
	f.Fuzz(func(t *testing.T, text string) {
		parsed, err := parseCookie(text)
		if err != nil {
			require.Equal(t, codes.InvalidArgument, status.Code(err))
			return
		}
		require.Positive(t, parsed.firstID.GetIssueTime(), "an id without a time can apply again")
		reparsed, err := parseCookie(parsed.String())
		require.NoError(t, err)
		require.Equal(t, parsed, reparsed)
	})
}
