package bigtable

import (
	"context"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/testing/openbug"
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

// fillDisks returns when the disks' reserve is exhausted, so that the owner of k1 refuses deletions and claims too.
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
	// Each function applies write, and returns the caller and the context of its resend.
	for resendName, applyWrite := range map[string]func(f *fixture, write string) (stubs, context.Context){
		"record": func(f *fixture, write string) (stubs, context.Context) {
			return f.crashBeforeReply(func(ctx context.Context, crashed stubs) { _ = crashed.mutateRow(ctx, "k1", write) }), f.t.Context()
		},
		"attempt header": func(f *fixture, write string) (stubs, context.Context) {
			require.NoError(f.t, f.mutateRow(withAttempt(f.t.Context(), 0), "k1", write))
			return f.dialNewAdapter("second"), withAttempt(f.t.Context(), 1)
		},
		"claim": func(f *fixture, write string) (stubs, context.Context) {
			f.abandonBalancedCall(write)
			return f.dialBalancedGateway("second"), f.t.Context()
		},
		"fingerprint": func(f *fixture, write string) (stubs, context.Context) {
			require.NoError(f.t, f.mutateRow(withProxyHeader(f.t.Context()), "k1", write))
			return f.stubs, withProxyHeader(f.t.Context())
		},
		"fingerprint of another gateway": func(f *fixture, write string) (stubs, context.Context) {
			require.NoError(f.t, f.mutateRow(withProxyHeader(f.t.Context()), "k1", write))
			return f.dialNewAdapter("second"), withProxyHeader(f.t.Context())
		},
	} {
		for refusalName, refuseWrites := range map[string]func(f *fixture){
			"full disks": (*fixture).fillDisks,
			"dropped family": func(f *fixture) {
				require.NoError(f.t, f.native.Alter(f.t.Context(), client.TableChange{DropFamilies: []string{"b"}}))
			},
		} {
			t.Run(resendName+"/"+refusalName, func(t *testing.T) {
				runWithFixture(t, func(t *testing.T, f *fixture) {
					write := formatSetNow("1") + `mutations { delete_from_family { family_name: "b" } }`
					caller, ctx := applyWrite(f, write)
					refuseWrites(f)
					require.Equal(t, []string{"1"}, f.readValues(t, ""))
					requireStatus(t, codes.Unknown, "unknown", caller.mutateRow(ctx, "k1", write))
				})
			})
		}
	}
}

func TestRefusedFirstAttemptKeepsItsStatus(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		write := formatSetNow("1") + `mutations { delete_from_family { family_name: "missing" } }`
		for _, ctx := range []context.Context{t.Context(), withAttempt(t.Context(), 0), withProxyHeader(t.Context()), withProxyHeader(t.Context())} {
			requireStatus(t, codes.NotFound, "missing", f.mutateRow(ctx, "k1", write))
		}
		f.fillDisks()
		requireStatus(t, codes.ResourceExhausted, "disk is full", f.mutateRow(withAttempt(t.Context(), 0), "k1", putText))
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
		requireStatus(t, codes.Unknown, "lacks the write right", meter.mutateRow(withAttempt(t.Context(), 1), "k1", putText))
	})
}

// dialSecondGateway connects as the client "meter" to a new gateway, under the target of g.
func (g secureGateway) dialSecondGateway() stubs {
	_, address := g.startAdapter("second", g.loadCredentials("node").NewListenConfig())
	dialSecond := func(ctx context.Context, _ string) (net.Conn, error) {
		return g.Fabric.GetHost("client").Dial(ctx, address)
	}
	return dialStubs(g.t, g.address, withTLS(g.loadCredentials("clients/meter").NewDialConfig()), grpc.WithContextDialer(dialSecond))
}

func TestResendToAnotherGatewayWithOnlyTheReadRightGetsUnknown(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		g := f.startSecureGateway()
		g.revokeRightAfterLostReply()
		meter := g.dialSecondGateway()
		requireStatus(t, codes.Unknown, "lacks the write right", meter.mutateRow(t.Context(), "k1", putText))
		f.KillServer(f.findOwner("k1"))
		requireStatus(t, codes.Unknown, "lacks the write right", meter.mutateRow(t.Context(), "k1", putText))
		requireStatus(t, codes.PermissionDenied, "lacks the write right", meter.mutateRow(t.Context(), "k1", deleteText))
	})
}

func TestResendToAnotherGatewayAfterARevokedRightGetsUnknown(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	runWithFixture(t, func(t *testing.T, f *fixture) {
		g := f.startSecureGateway()
		g.revokeRightAfterLostReply()
		require.NoError(t, f.native.Grant(t.Context(), "meter", client.RightNone))
		err := g.dialSecondGateway().mutateRow(t.Context(), "k1", putText)
		openbug.RequireCorrect(t, status.Code(err) == codes.Unknown, "the resend of an applied write got: %v", err)
	})
}
