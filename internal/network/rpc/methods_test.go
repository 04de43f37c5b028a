package rpc

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSecondHandlerOfAMethodPanics(t *testing.T) {
	server := NewServer(slog.New(slog.DiscardHandler))
	defer server.Close()
	server.Handle(MethodGet, func(*Call) {})
	require.PanicsWithValue(t, "method 1 already has a handler", func() { server.Handle(MethodGet, func(*Call) {}) })
}
