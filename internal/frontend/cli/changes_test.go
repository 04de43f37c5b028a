package cli

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func checkChangeCommands(t *testing.T) {
	cursorPath := filepath.Join(t.TempDir(), "cursor")
	requireSuccess(t, "table create logged --family m")
	requireFailure(t, "changes logged", "no change retention")
	requireSuccess(t, "table alter logged --change-retention 2d")
	require.Contains(t, requireSuccess(t, "table list --json"), `"change_retention_seconds":172800`)
	require.NotContains(t, requireSuccess(t, "snapshot list"), "logged")
	require.Contains(t, requireSuccess(t, "snapshot list --bases"), "logged@base-")
	requireSuccess(t, "put logged a1 m:x=1")
	requireSuccess(t, "put logged b1 m:x=1")
	require.Regexp(t, `^\S+Z  put  a1  m:x=1\n\S+Z  put  b1  m:x=1\n$`, requireSuccess(t, "changes logged --cursor "+cursorPath))

	time.Sleep(50 * time.Millisecond)
	instant := time.Now().UTC().Format(time.RFC3339Nano)
	time.Sleep(50 * time.Millisecond)
	requireSuccess(t, "delete logged b1")
	requireSummary(t, "delete-range logged --prefix a")
	requireSuccess(t, "put logged a2 m:x=2 --timestamp 1700000000000000")
	requireSuccess(t, "put logged c1 m:x=2")
	resumed := requireSuccess(t, "changes logged --json --cursor "+cursorPath)
	require.Regexp(t, `^{"kind":"delete","time":"\S+Z","key":"YjE=","deletes_row":true}
{"kind":"delete_range","time":"\S+Z","key":"YQ==","end_key":"Yg=="}
{"kind":"put","time":"\S+Z","key":"YTI=","cells":\[{"family":"m","qualifier":"eA==","timestamp":1700000000000000,"value":"Mg=="}\]}
{"kind":"put".*\n$`, resumed)
	require.Equal(t, resumed, requireSuccess(t, "changes logged --json --since "+instant))
	require.Empty(t, requireSuccess(t, "changes logged --cursor "+cursorPath))
	requireFailure(t, "changes logged --since 2020-01-01T00:00:00Z", "not retained")
	requireFailure(t, "changes logged --forget billing", "no consumer")
	requireFailure(t, "changes logged --since yesterday", "RFC 3339")
	require.NoError(t, os.WriteFile(cursorPath, []byte("{}"), 0o600))
	requireFailure(t, "changes logged --cursor "+cursorPath, "no position")

	restore := "snapshot restore --at " + instant + " logged "
	requireFailure(t, restore+"logged", "to replace its rows, pass")
	requireFailure(t, restore+"absent --all", "not found")
	requireFailure(t, "snapshot restore --at 2020-01-01T00:00:00Z logged logged_copy", "not covered")
	requireFailure(t, "snapshot restore --at 2999-01-01T00:00:00Z logged logged_copy", "in the future")
	requireSuccess(t, restore+"logged_copy")
	require.Equal(t, "a1\nb1\n", requireSuccess(t, "scan --keys-only logged_copy"))
	const summary = "the restore from a to b (exclusive) replaces 1 newer row (0 changed and 1 added since), and brings back 1 deleted row\n"
	require.Equal(t, summary, requireSummary(t, restore+"logged --prefix a --dry-run"))
	require.Equal(t, "a2\nc1\n", requireSuccess(t, "scan --keys-only logged"))
	require.Equal(t, summary, requireSummary(t, restore+"logged --prefix a"))
	require.Equal(t, "a1\nc1\n", requireSuccess(t, "scan --keys-only logged"))
	require.NotContains(t, requireSuccess(t, "table list")+requireSuccess(t, "snapshot list"), "restoring-")
	requireSuccess(t, "table drop logged --purge")
	requireSuccess(t, "table drop logged_copy --purge")
}
