package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func checkBulkCommands(t *testing.T) {
	directory := t.TempDir()
	requireSuccess(t, "table create readings --family m")
	requireSuccess(t, "table create imported --family m")
	input := writeTemporaryFile(t, "Meter ID;Time;note\r\n42;15.03.2024 14:30;=1+1\r\nTotal;;1\r\n")
	importCommand := "import readings " + input + " --key {meter_id:10}#{time:unix} --time-zone UTC"
	requireFailure(t, importCommand, "line 3")
	requireFailure(t, importCommand+" --skip-bad-lines --dry-run", "checked 1 row in")
	require.Empty(t, requireSuccess(t, "scan readings"))
	requireFailure(t, importCommand+" --skip-bad-lines", "bad lines skipped: 1")
	requireFailure(t, "import "+input+" readings", "expected: regiondb import TABLE FILE")
	requireFailure(t, "import absent "+input, "regiondb table create absent")
	require.Equal(t, "key,m:note\n0000000042#1710513000,'=1+1\n", requireSuccess(t, "export readings --format csv"))
	require.Empty(t, requireSuccess(t, "export readings --prefix 1"))

	expectedLines := requireSuccess(t, "scan readings --json")
	require.Equal(t, expectedLines, requireSuccess(t, "export readings"))
	exported := filepath.Join(directory, "rows.jsonl.zst")
	requireSuccess(t, "export readings "+exported)
	requireFailure(t, "export absent "+exported, "table not found")
	file, err := os.Open(exported)
	require.NoError(t, err)
	defer file.Close()
	root := NewRootCommand()
	root.SetArgs(strings.Fields("import imported -"))
	root.SetIn(file)
	require.NoError(t, root.ExecuteContext(t.Context()))
	require.Equal(t, expectedLines, requireSuccess(t, "scan imported --json"))

	backup := filepath.Join(directory, "backup")
	requireSuccess(t, "table grant readings billing read")
	requireSuccess(t, "backup readings "+backup)
	requireSuccess(t, "restore restored --dry-run "+backup)
	requireSuccess(t, "restore restored --grants "+backup)
	require.Equal(t, expectedLines, requireSuccess(t, "scan restored --json"))
	require.Regexp(t, "restored .* billing=read", requireSuccess(t, "table list"))
	requireSuccess(t, "put restored later m:x=1")
	requireFailure(t, "restore restored "+backup, "already exists")
	require.Contains(t, requireSummary(t, "backup readings --rate 1MiB "+backup), "copied 0 files")
	requireSuccess(t, "backups prune --keep 1 "+backup)
	backups := decodeOutput[[]struct{ ID string }](t, "backups list --json "+backup)
	require.Len(t, backups, 1)
	requireFailure(t, "restore restored --all "+backup, `no backup of table "restored"`)
	require.Contains(t, requireSummary(t, "restore restored --all "+backup+" --backup "+backups[0].ID), "restored 1 row")
	require.Equal(t, expectedLines, requireSuccess(t, "scan restored --json"))
	// A claim that is not newer than the last complete backup is superseded.
	require.NoError(t, os.CopyFS(filepath.Join(backup, "running"), os.DirFS(filepath.Join(backup, "backups"))))
	holders := requireSuccess(t, "purge-deleted readings --backups "+backup)
	require.Equal(t, 2, strings.Count(holders, "backup "+backups[0].ID), "expected the backup and the claim in %s", holders)

	importCommand = "import imported " + writeTemporaryFile(t, "key,x\nr,1\n") + " " + writeTemporaryFile(t, "key,y\nr,2\n") + " --timestamp 2024-03-15T00:00Z"
	require.Regexp(t, "^imported 1 row .* from 2 lines", requireSummary(t, importCommand))
	requireSuccess(t, "put imported r m:x=corrected")
	requireSuccess(t, importCommand)
	require.Contains(t, requireSuccess(t, "get imported r"), "m:x=corrected")
}
