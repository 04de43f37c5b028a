package cli

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

// requireSummary runs a command line that must succeed, and returns its standard error.
func requireSummary(t *testing.T, commandLine string) string {
	t.Helper()
	var summary bytes.Buffer
	root := NewRootCommand()
	root.SetArgs(strings.Fields(commandLine))
	root.SetErr(&summary)
	require.NoError(t, root.ExecuteContext(t.Context()), commandLine)
	return summary.String()
}

func TestLongDurationUnits(t *testing.T) {
	var parsed longDuration
	for text, expected := range map[string]time.Duration{
		"90d": 90 * day, "2w": 14 * day, "7y": 2555 * day, "1.5d": 36 * time.Hour, "1d30m": day + 30*time.Minute, "0": 0,
	} {
		require.NoError(t, parsed.Set(text), text)
		require.EqualValues(t, expected, parsed, text)
	}
	for _, text := range []string{"", "90", "13mo", "-1d", "300y", "d"} {
		require.Error(t, parsed.Set(text), text)
	}
}

func checkDestructiveCommands(t *testing.T) {
	checkTimestampUnits(t)
	requireSuccess(t, "table create guarded --family m,empty --max-versions 3 --deletion-protection")
	for _, key := range []string{"a", "b", "c"} {
		requireSuccess(t, "put guarded "+key+" m:x=old --timestamp 1700000000000000")
	}
	requireSuccess(t, "put guarded c m:x=new")
	expectedRows := requireSuccess(t, "scan guarded")
	requireFailure(t, "table drop guarded", "deletion_protection")
	requireFailure(t, "table alter guarded --drop-family m", "deletion_protection")
	requireFailure(t, "table alter guarded --drop-family m --deletion-protection=false", "deletion_protection")
	requireFailure(t, "delete-range guarded --all", "deletion_protection")
	requireFailure(t, "delete-range guarded --start a", "deletion_protection")
	requireFailure(t, "table alter guarded --ttl 1s --yes", "deletion_protection")
	require.Contains(t, requireSuccess(t, "table list"), "guarded (deletion protection)")
	requireSuccess(t, "table alter guarded --deletion-protection=false")
	requireFailure(t, "table alter guarded --drop-family m", `removes the stored cells of family "m", first in row "a"; nothing was changed, pass --yes`)
	requireFailure(t, "table alter guarded --ttl 13m", `a TTL of 13 minutes permanently expires the stored cells of family "m"`)
	requireFailure(t, "table alter guarded --ttl 1d --min-versions 1", `first in row "c"`)
	requireFailure(t, "table alter guarded --max-versions 1", `first in row "c"; nothing was changed, pass --yes`)
	requireSuccess(t, "table alter guarded --ttl 200y --max-versions 2")
	requireSuccess(t, "table alter guarded --family empty --ttl 1s")
	require.Equal(t, "would delete 2 rows from b to the end of the table\n", requireSummary(t, "delete-range guarded --start b --dry-run"))
	require.Equal(t, expectedRows, requireSuccess(t, "scan guarded"))

	require.Equal(t, "deleted 1 row from the start of the table to b (exclusive)\n", requireSummary(t, "delete-range guarded --end b"))
	require.Contains(t, requireSuccess(t, "status"), `deleted the rows of table guarded in ["", "b")`)
	requireSuccess(t, "table alter guarded --ttl 13m --yes")
	require.Equal(t, "c\n", requireSuccess(t, "scan guarded --keys-only"))
	requireFailure(t, "table alter guarded --ttl 12m", `first in row "c"`)
	requireSuccess(t, "table alter guarded --drop-family empty --family other")
	requireSuccess(t, "table alter guarded --drop-family m --yes")
	require.Empty(t, requireSuccess(t, "scan guarded"))
	requireSuccess(t, "table drop guarded")
}

func TestFlagWithoutValueTakesNoOtherFlag(t *testing.T) {
	for _, commandLine := range []string{
		"delete-range readings --start --end", "delete-range readings --start --dry-run", "delete-range --start --end=b readings",
		"delete-range --start -- readings", "delete-range readings --dry-run --prefix a --start -h", "snapshot restore monday readings --start --end",
		"import readings readings.csv --null --dry-run", "server --name --insecure", "delete-range readings --start -dry-run",
	} {
		_, err := executeCommand(t, strings.Fields(commandLine)...)
		require.ErrorContains(t, err, "has no value", commandLine)
	}
	for _, commandLine := range []string{
		"delete-range readings --start=--end", "delete-range readings --dry-run --start -5", "import readings - --null ---", "get readings -- --cluster --key",
	} {
		require.NoError(t, checkValuesAreNotFlags(NewRootCommand(), strings.Fields(commandLine)), commandLine)
	}
}

func TestRepeatedFlagIsRefused(t *testing.T) {
	for commandLine, flagName := range map[string]string{
		"table create usage --family daily --ttl 10y --family raw --ttl 90d": "ttl",
		"delete-range readings --prefix=a --dry-run --prefix b":              "prefix",
		"delete-range readings --all --dry-run --dry-run=false":              "dry-run",
		"cluster --dir a down --dir b":                                       "dir",
	} {
		_, err := executeCommand(t, strings.Fields(commandLine)...)
		require.ErrorContains(t, err, "--"+flagName+" takes one value", commandLine)
	}
	for _, commandLine := range []string{
		"table create usage --family daily --family raw --ttl 90d", "delete-range readings --dry-run --dry-run",
		"delete-range readings --start=--start", "get readings --cluster a -- --cluster b",
	} {
		require.NoError(t, checkFlagsAreNotRepeated(NewRootCommand(), strings.Fields(commandLine)), commandLine)
	}
}

func TestOnlyListFlagsAreRepeatable(t *testing.T) {
	root := NewRootCommand()
	for commands := root.Commands(); len(commands) > 0; commands = slices.Concat(commands[1:], commands[0].Commands()) {
		checkRepetitionOfEachFlag(t, commands[0])
	}
}

func checkRepetitionOfEachFlag(t *testing.T, command *cobra.Command) {
	checkRepetition := func(flag *pflag.Flag) {
		arguments := append(strings.Fields(command.CommandPath())[1:], "--"+flag.Name+"=1", "--"+flag.Name+"=0")
		_, isList := flag.Value.(pflag.SliceValue)
		require.Equal(t, isList, checkFlagsAreNotRepeated(command.Root(), arguments) == nil, "%q", arguments)
		require.True(t, isList || !strings.Contains(flag.Usage, "repeatable"), "%q", arguments)
	}
	command.LocalFlags().VisitAll(checkRepetition)
	command.InheritedFlags().VisitAll(checkRepetition)
}
