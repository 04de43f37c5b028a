package bigtable

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/kobalt-grid/regiondb/client"
)

// setFreeBytes changes the capacity of each disk, so that freeBytes are free.
func (f *fixture) setFreeBytes(freeBytes int64) {
	const capacityBytes = 1 << 30
	for _, disk := range f.Disks {
		disk.SetCapacity(capacityBytes)
		space, err := disk.GetSpace("/")
		require.NoError(f.t, err)
		disk.SetCapacity(capacityBytes - space.FreeBytes + freeBytes)
	}
}

// fillDisks returns when the disks' reserve is exhausted, so that the owner of k1 refuses deletions too.
func (f *fixture) fillDisks() {
	mutation := client.NewMutation([]byte("k1-other"))
	for index := range 1 << 10 {
		mutation.DeleteColumn("a", fmt.Sprintf("%01000d", index))
	}
	f.setFreeBytes(0)
	require.Eventually(f.t, func() bool {
		return classifyError(getError(f.native.Mutate(f.t.Context(), mutation))) == codes.ResourceExhausted
	}, time.Minute, 100*time.Millisecond)
}

func TestRefusedResendOfAnAppliedWriteGetsUnknown(t *testing.T) {
	for name, refuseWrites := range map[string]func(f *fixture){
		"full disks": (*fixture).fillDisks,
		"dropped family": func(f *fixture) {
			require.NoError(f.t, f.native.Alter(f.t.Context(), client.TableChange{DropFamilies: []string{"b"}}))
		},
		"dropped table": func(f *fixture) { require.NoError(f.t, f.native.Drop(f.t.Context())) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				// The timestamp needs a lookup of the granularity, which precedes the write.
				const write = `mutations { set_cell { family_name: "a" timestamp_micros: 1001 value: "1" } timestamp_origin: CLIENT_AUTO_GENERATED }` + deleteFamilyText
				restarted := f.crashBeforeReply(func(ctx context.Context, crashed stubs) { _ = crashed.mutateRow(ctx, "k1", write) })
				require.Equal(t, []string{"1"}, f.readValues(t, ""))
				refuseWrites(f)
				requireStatus(t, codes.Unknown, "unknown", restarted.mutateRow(t.Context(), "k1", write))
			})
		})
	}
}

func TestRefusedFirstAttemptKeepsItsStatus(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		write := formatSetNow("1") + `mutations { delete_from_family { family_name: "missing" } }`
		for range 2 {
			requireStatus(t, codes.NotFound, "missing", f.mutateRow(t.Context(), "k1", write))
		}
		f.fillDisks()
		requireStatus(t, codes.ResourceExhausted, "disk is full", f.mutateRow(t.Context(), "k1", putText))
	})
}

// revokeRightAfterLostReply applies putText to k1 as the client "meter", which loses the reply and then its write right.
func (g secureGateway) revokeRightAfterLostReply() {
	require.NoError(g.t, g.native.Grant(g.t.Context(), "meter", client.RightWrite))
	caller, connection := g.dialFrom("caller", g.address, withTLS(g.loadCredentials("clients/meter").NewDialConfig()))
	g.Fabric.Block("secure-adapter", "caller")
	go func() { _ = caller.mutateRow(g.t.Context(), "k1", putText) }()
	time.Sleep(time.Second)
	connection.Close()
	require.Equal(g.t, []string{"1"}, g.readValues(g.t, ""))
	require.NoError(g.t, g.native.Grant(g.t.Context(), "meter", client.RightRead))
}

func TestResendAfterARevokedRightGetsUnknown(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		g := f.startSecureGateway()
		g.revokeRightAfterLostReply()
		meter := g.dialAs("clients/meter")
		requireStatus(t, codes.Unknown, "lacks the write right", meter.mutateRow(t.Context(), "k1", putText))
		time.Sleep(time.Second)
		requireStatus(t, codes.PermissionDenied, "lacks the write right", meter.mutateRow(t.Context(), "k1", putText))
	})
}

// admitBulkRequest and checkWriteRight take an attempt without a cookie for one before which nothing has applied.
func TestCallerWithCookiesAndTokensAppliesNothingWithoutACookie(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		entry := formatEntry("k1", fmt.Sprintf(`%s idempotency { token: "12345678" start_time { seconds: %d } }`, putText, time.Now().Unix()))
		ctx := f.fetchCookie(t, entry)
		require.Empty(t, f.readValues(t, ""))
		requireEntryCode := func(ctx context.Context, expectedCode codes.Code) {
			entryCodes, err := f.mutateRows(ctx, entry)
			require.NoError(t, err)
			require.Equal(t, []int32{int32(expectedCode)}, entryCodes)
		}
		requireEntryCode(ctx, codes.OK)
		f.deleteWrittenRow("k1")

		requireEntryCode(f.fetchCookie(t, entry), codes.OK)
		require.Empty(t, f.readValues(t, ""), "the token also protects a call with another cookie")

		require.NoError(t, f.native.Drop(t.Context()))
		requireEntryCode(ctx, codes.Unknown)
	})
}
