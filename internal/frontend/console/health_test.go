package console

import (
	"errors"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHealthCheckOfReadsIgnoresRefusedWrites(t *testing.T) {
	config := Config{CheckHealth: func() error { return errors.New("the disk is full") }}
	require.Equal(t, http.StatusServiceUnavailable, requestPage(New(config), "/healthz?reads", nil).Code, "without CheckReads")
	config.CheckReads = func() error { return nil }
	require.Equal(t, http.StatusServiceUnavailable, requestPage(New(config), "/healthz", nil).Code)
	require.Equal(t, http.StatusOK, requestPage(New(config), "/healthz?reads", nil).Code)
}
