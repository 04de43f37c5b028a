package rpc

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/testing/memnet"
)

func TestProcedureAuthorizesAndReservesBeforeItDecodes(t *testing.T) {
	synctest.Test(t, checkAdmissionOfMessages)
}

// checkAdmissionOfMessages runs on a simulated clock, so only a wait, and no slow decoding, exceeds the timeout of a call.
func checkAdmissionOfMessages(t *testing.T) {
	procedure := Procedure[*structpb.ListValue, *structpb.Value]{Method: MethodAdmin}
	server := NewFairServer(slog.New(slog.DiscardHandler), admission.NewBudget(64<<20))
	defer server.Close()
	var isDenied atomic.Bool
	server.RequireAuthorization(nil, func(*Call) error {
		if isDenied.Load() {
			return Errorf(CodePermissionDenied, "denied")
		}
		return nil
	})
	hasStarted, mayReturn := make(chan struct{}, 3), make(chan struct{})
	procedure.Handle(server, func(ctx context.Context, _ *structpb.ListValue) (*structpb.Value, error) {
		hasStarted <- struct{}{}
		select {
		case <-mayReturn:
		case <-ctx.Done():
		}
		return &structpb.Value{}, nil
	})
	fabric := memnet.New(1)
	listener := openListener(t, fabric.GetHost("server"), ":1")
	server.Serve(listener)
	client := newTestClient(t, fabric.GetHost("client"), listener)
	callWithElements := func(elementCount int) error {
		ctx, cancel := context.WithTimeout(t.Context(), handshakeTimeout)
		defer cancel()
		_, err := procedure.Call(ctx, client, &structpb.ListValue{Values: slices.Repeat([]*structpb.Value{{}}, elementCount)})
		return err
	}

	require.Equal(t, CodeInvalid, GetCode(callWithElements(MaxElementCount+1)))
	firstResult := make(chan error)
	go func() { firstResult <- callWithElements(MaxElementCount) }()
	<-hasStarted
	require.Equal(t, CodeOverloaded, GetCode(callWithElements(MaxElementCount)))
	close(mayReturn)
	require.NoError(t, <-firstResult)

	isDenied.Store(true)
	_, err := client.Call(t.Context(), MethodAdmin, []byte("no protobuf message"))
	require.Equal(t, CodePermissionDenied, GetCode(err))
}
