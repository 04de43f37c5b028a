package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func checkTimestampUnits(t *testing.T) {
	requireSuccess(t, "table create units --family m --ttl 1d")
	path, now := filepath.Join(t.TempDir(), "cells.jsonl"), time.Now()
	writeCell := func(timestamp int64) {
		line := fmt.Appendf(nil, `{"key":"cg==","cells":[{"family":"m","qualifier":"eA==","timestamp":%d,"value":"MQ=="}]}`+"\n", timestamp)
		require.NoError(t, os.WriteFile(path, line, 0o600))
	}
	for unit, timestamp := range map[string]int64{"nanoseconds": now.UnixNano(), "milliseconds": now.UnixMilli(), "seconds": now.Unix()} {
		expected := "looks like " + unit + ", but is in Unix microseconds"
		requireFailure(t, fmt.Sprintf("put units r m:x=1 --timestamp %d", timestamp), expected)
		writeCell(timestamp)
		requireFailure(t, "import units "+path, expected)
		requireFailure(t, "import units --bulk "+path, expected)
	}
	writeCell(now.Add(-2 * day).UnixMicro())
	requireFailure(t, "import units "+path, "--accept-expired-cells")
	require.Contains(t, requireSummary(t, "import units --accept-expired-cells "+path), "1 cell is already expired")
	require.Contains(t, requireSummary(t, "import units --accept-expired-cells --bulk "+path), "1 cell is already expired")
	require.Empty(t, requireSuccess(t, "scan units"))
	requireSuccess(t, "table drop units --purge")
}
