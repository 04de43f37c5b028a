package cli

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func checkSnapshotCommands(t *testing.T) {
	requireKeys := func(table, expected string) {
		t.Helper()
		require.Equal(t, expected, requireSuccess(t, "scan --keys-only "+table))
	}
	for _, commandLine := range []string{
		"table create undone --family m", "put undone a1 m:x=1", "put undone b1 m:x=1", "snapshot create undone monday",
		"delete-range undone --all", "put undone a2 m:x=2", "put undone b2 m:x=2",
		"snapshot restore monday undone_copy",
	} {
		requireSummary(t, commandLine)
	}
	requireSuccess(t, "put undone a3 m:x=3 --timestamp 1700000000000000")
	require.Regexp(t, `^restored 1 row from a to b \(exclusive\)\nreplaced 2 rows, including 1 row with cells newer than \S+\n$`,
		requireSummary(t, "snapshot restore monday undone --prefix a"))
	require.Contains(t, requireSummary(t, "snapshot restore monday undone --prefix A"), "restored 0 rows")
	requireKeys("undone_copy", "a1\nb1\n")
	require.Regexp(t, `restored from one of these tables.* undone\b`, requireSuccess(t, "purge-deleted undone_copy"))
	requireSuccess(t, "table alter undone_copy --change-retention 1h")
	require.Regexp(t, `retained changes +since \d{4}-\S+Z `, requireSuccess(t, "purge-deleted undone_copy"))
	requireSuccess(t, "table alter undone_copy --change-retention 0 --yes")
	requireFailure(t, "snapshot restore monday undone", "to replace its rows, pass")
	require.Regexp(t, `restore_snapshot +undone +refused +name:.*already exists\)`, requireSuccess(t, "audit"))
	requireFailure(t, "snapshot restore monday undone --prefix=", "--prefix is empty")
	requireFailure(t, "snapshot restore monday undone --prefix a --start b", "no key satisfies")

	requireSuccess(t, "table drop undone")
	require.NotContains(t, requireSuccess(t, "snapshot list --json"), "undone@")
	require.Regexp(t, `undone@\d+ .* kept until`, requireSuccess(t, "snapshot list --dropped"))
	require.Contains(t, requireSuccess(t, "status"), "1 snapshot, ")
	requireSuccess(t, "table undrop undone")
	requireKeys("undone", "a1\nb2\n")
	requireSuccess(t, "snapshot restore monday undone --all")
	requireKeys("undone", "a1\nb1\n")

	requireSuccess(t, "table drop undone")
	requireSuccess(t, "snapshot restore monday undone")
	requireFailure(t, "table drop undone --purge", "a live table and a dropped one")
	requireFailure(t, "table drop undone --dropped", "need --purge")
	requireSuccess(t, "table drop undone --purge --live")
	requireFailure(t, "table drop undone --purge --live", "does not exist")
	requireSuccess(t, "snapshot restore monday undone")
	requireSuccess(t, "table drop undone --purge --dropped")
	requireFailure(t, "table drop undone --purge --dropped", "no dropped table")
	requireKeys("undone", "a1\nb1\n")

	for _, commandLine := range []string{"table drop undone", "table drop undone --purge", "table drop undone_copy --purge", "snapshot drop monday"} {
		requireSuccess(t, commandLine)
	}
	requireFailure(t, "table undrop undone", "no dropped table")
	require.JSONEq(t, "[]", requireSuccess(t, "snapshot list --json"))
	checkRestoresOfExpiredCells(t)
}

func checkRestoresOfExpiredCells(t *testing.T) {
	requireSuccess(t, "table create expiring --family m --ttl 1h")
	expiryTime := time.Now().Add(3 * time.Second)
	requireSuccess(t, fmt.Sprintf("put expiring a m:x=1 m:y=2 --timestamp %d", expiryTime.Add(-time.Hour).UnixMicro()))
	requireSuccess(t, "table drop expiring")
	time.Sleep(time.Until(expiryTime) + 100*time.Millisecond)
	warning := requireSummary(t, "table undrop expiring")
	require.Empty(t, requireSuccess(t, "scan expiring"))
	require.Contains(t, warning, "warning: 2 of the snapshot's cells are expired")
	_, advice, _ := strings.Cut(warning, "run: regiondb ")
	require.Empty(t, requireSummary(t, advice))
	require.Equal(t, "a\n", requireSuccess(t, "scan --keys-only NEW_TABLE"))
	for _, commandLine := range []string{"table drop NEW_TABLE --purge", "table drop expiring --purge --live", "table drop expiring --purge"} {
		requireSuccess(t, commandLine)
	}
}
