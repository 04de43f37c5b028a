package bigtable

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-grid/regiondb/internal/testing/openbug"
)

// crashAfterWrite applies write to k1 through a gateway that crashes before its reply arrives.
func (f *fixture) crashAfterWrite(ctx context.Context, write writeFunc) {
	caller := f.dialBalancedGateway("first")
	f.Fabric.Block("first", "first-caller")
	go func() { _ = write(ctx, caller) }()
	time.Sleep(50 * time.Millisecond)
	f.deleteWrittenRow("k1")
	f.Fabric.CrashHost("first")
}

func TestRepetitionOfAnUnrepeatableWriteThatReachesNoServerGetsUnknown(t *testing.T) {
	for methodName, sendWrite := range map[string]func(ctx context.Context, caller stubs, mutation string) error{
		"MutateRow": func(ctx context.Context, caller stubs, mutation string) error {
			return caller.mutateRow(ctx, "k1", mutation)
		},
		"MutateRows": func(ctx context.Context, caller stubs, mutation string) error {
			return getError(caller.mutateRows(ctx, formatEntry("k1", deleteText)+formatEntry("k1", mutation)))
		},
	} {
		t.Run(methodName, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				ctx, second, mutation := withProxyHeader(t.Context()), f.dialBalancedGateway("second"), "mutations "+formatSetCell("1")
				f.crashAfterWrite(ctx, func(ctx context.Context, caller stubs) error { return sendWrite(ctx, caller, mutation) })
				owner := f.findOwner("k1")
				f.Fabric.Block("second", owner)
				f.Fabric.ResetConnections("second", owner)
				time.Sleep(time.Second)
				requireStatus(t, codes.Unknown, "first attempt", sendWrite(ctx, second, mutation))
				requireStatus(t, codes.Unavailable, "", sendWrite(t.Context(), second, mutation))
				requireStatus(t, codes.Unavailable, "", sendWrite(withAttempt(ctx, 1), second, mutation))
				requireStatus(t, codes.Unavailable, "", second.mutateRow(ctx, "k1", putText))
			})
		})
	}
}

func TestRepetitionAtAnOverloadedGatewayGetsUnknown(t *testing.T) {
	openbug.SkipUnlessSelected(t)
	runWithFixture(t, func(t *testing.T, f *fixture) {
		write := func(ctx context.Context, caller stubs) error {
			return caller.mutateRow(ctx, "k1", "mutations "+formatSetCell("1"))
		}
		ctx := withProxyHeader(t.Context())
		f.crashAfterWrite(ctx, write)
		gateway, address := f.startAdapter("second", nil)
		gateway.callCount.Add(maxCallCount)
		err := write(ctx, f.dialAdapter(address, throughBalancer))
		openbug.RequireCorrect(t, status.Code(err) == codes.Unknown, "the repetition of an applied write got err=%v", err)
	})
}
