package rpc

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/kobalt-grid/regiondb/internal/base/admission"
	"github.com/kobalt-grid/regiondb/internal/network/transport"
)

func TestProcedureAuthorizesAndReservesBeforeItDecodes(t *testing.T) {
	procedure := Procedure[*structpb.ListValue, *structpb.Value]{Method: MethodAdmin}
	server := NewFairServer(slog.New(slog.DiscardHandler), admission.NewBudget(64<<20))
	defer server.Close()
	var isDenied atomic.Bool
	server.RequireAuthorization(func(*Call) error {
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
	network := transport.TCP{}
	listener, err := network.Listen("127.0.0.1:0")
	require.NoError(t, err)
	server.Serve(listener)
	client := NewClient(network, listener.Addr().String())
	defer client.Close()
	callWithElements := func(elementCount int) error {
		_, err := procedure.Call(t.Context(), client, &structpb.ListValue{Values: slices.Repeat([]*structpb.Value{{}}, elementCount)})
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
	_, err = client.Call(t.Context(), MethodAdmin, []byte("no protobuf message"))
	require.Equal(t, CodePermissionDenied, GetCode(err))
}
