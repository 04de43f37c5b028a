package etcd

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestActionableWarningIsLoggedOncePerInterval(t *testing.T) {
	var output strings.Builder
	logger := newZapLogger(slog.New(slog.NewTextHandler(&output, nil)))
	logger.Warn("lost TCP streaming connection with remote peer")
	require.Empty(t, output.String())
	logger.Warn("slow fdatasync")
	logger.Warn("slow fdatasync")
	require.Equal(t, 1, strings.Count(output.String(), `level=WARN msg="slow fdatasync"`))
}
