package cli

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func setSchema(t *testing.T, table, key, columns string) error {
	_, err := executeCommand(t, "table", "schema", table, "--key", key, "--columns", columns)
	return err
}

const (
	typedKey     = "{site}#{meter}#{time:unix}"
	typedColumns = `site text, meter bigint, time timestamptz, kwh numeric, "Total kWh" numeric in m:total, volts double precision binary, pulses bigint binary, ` +
		"ok boolean, note text, blob bytea, read_at timestamptz"
	typedHeader = "site,meter,time,kwh,Total kWh,volts,pulses,ok,note,blob,read_at\n"
	typedRows   = `a,10,2025-10-25T21:45:00Z,0.250,-12345678901234567890.5,230.1,7,true,'=1+1,"'""\xff""",2025-10-26T07:00:00.5Z
a,10,2025-10-25T22:00:00Z,-1.125,,1e-07,-2,,"'""""",,
a,2,2025-10-26T22:45:00Z,,0.0,,,false,"x,y",,
`
)

func checkSchemaCommands(t *testing.T) {
	requireSuccess(t, "table create typed --family m")
	requireFailure(t, "table schema typed", "has no schema")
	requireFailure(t, "count typed --key-since 2025-10-26", "needs a schema")
	require.ErrorContains(t, setSchema(t, "typed", "{id}", "id bigint, x text in other"), `needs the family "other"`)
	require.NoError(t, setSchema(t, "typed", typedKey, typedColumns))
	definition := requireSuccess(t, "table schema typed --json")
	require.Contains(t, definition, `"family":"m"`)
	requireFailure(t, "table alter typed --drop-family m --yes", `needs the family "m"`)

	input := strings.NewReplacer("Total kWh", "TOTAL KWH", "2025-10-26T07:00:00.5Z", "2025-10-26 08:00:00.5", ",7,", ",7.0,").Replace(typedHeader + typedRows)
	requireSuccess(t, "import typed --time-zone Europe/Berlin "+writeTemporaryFile(t, input))
	require.Equal(t, typedHeader+typedRows, requireSuccess(t, "export typed --format csv"))
	for line, expectedMessage := range map[string]string{
		"a,1,1700000000,NaN,1": `row "a#1#1700000000" has the value "NaN" in column "kwh"`, "a,1,1700000000,1,1.5": `pulses "1.5" is not an integer`,
		"a,042,1700000000,1,1": `key "a#042#1700000000" does not fit`, "a#1,1,1700000000,1,1": `has the separator "#"`,
		"a,1,1700000000,1,1.000": `pulses "1.000" is not an integer`,
	} {
		requireFailure(t, "import typed "+writeTemporaryFile(t, "site,meter,time,kwh,pulses\n"+line), expectedMessage)
	}
	checkKeyTimeCommands(t)
	checkTypedFields(t)

	directory := t.TempDir()
	for index, arguments := range []string{"rows.csv", "rows.parquet", "rows.jsonl", "raw.csv --raw", "raw.parquet --raw"} {
		copied := "typed" + string(rune('0'+index))
		requireSuccess(t, "export typed "+filepath.Join(directory, arguments))
		requireSuccess(t, "table create "+copied+" --family m")
		require.NoError(t, setSchema(t, copied, typedKey, typedColumns))
		requireSuccess(t, "import "+copied+" "+filepath.Join(directory, strings.Fields(arguments)[0]))
		require.Equal(t, typedHeader+typedRows, requireSuccess(t, "export --format csv "+copied), arguments)
	}

	requireSuccess(t, "put typed0 Total#1#1700000000 m:kwh=1")
	requireSuccess(t, "export typed0 "+filepath.Join(directory, "label.parquet"))
	requireSuccess(t, "import typed1 "+filepath.Join(directory, "label.parquet"))
	require.Equal(t, "4\n", requireSuccess(t, "count typed1"))

	requireSuccess(t, "snapshot create typed typed-snapshot")
	requireSuccess(t, "snapshot restore typed-snapshot typed-restored")
	requireSuccess(t, "backup typed "+filepath.Join(directory, "backup"))
	requireSuccess(t, "restore typed-from-backup "+filepath.Join(directory, "backup"))
	requireSuccess(t, "table drop typed")
	requireSuccess(t, "table undrop typed")
	for _, table := range []string{"typed", "typed-restored", "typed-from-backup"} {
		require.Equal(t, definition, requireSuccess(t, "table schema --json "+table), table)
	}

	requireSuccess(t, "put typed other m:kwh=1")
	requireFailure(t, "export typed --format csv", `row "other" does not fit`)
	requireFailure(t, "export typed --format parquet", `row "other" does not fit`)
	requireSuccess(t, "table schema typed --skip-other-keys")
	require.Equal(t, typedHeader+typedRows, requireSuccess(t, "export typed --format csv"))
	requireSuccess(t, "table schema typed --remove")
	requireFailure(t, "table schema typed", "has no schema")
}

// checkTypedFields imports fields that only their column's type tells from other values.
func checkTypedFields(t *testing.T) {
	const expected = "id,code,blob,volts,kwh\n" + `\x01,1.234,\x00ff,230.1234,1234.5` + "\n" + `\x02,"1,5",\x5c783030,,` + "\n"
	for _, table := range []string{"fields", "fields-copy"} {
		requireSuccess(t, "table create "+table+" --family m")
		require.NoError(t, setSchema(t, table, "{id}", "id bytea, code text, blob bytea, volts double precision binary, kwh numeric"))
	}
	input := "id;code;blob;m:volts;kwh\n" + `\x01;1.234;\x00ff;230,1234;1.234,5` + "\n" + `\x02;1,5;\x5c783030;;` + "\n"
	requireSuccess(t, "import fields --decimal-comma "+writeTemporaryFile(t, input))
	requireSuccess(t, "import fields-copy "+writeTemporaryFile(t, requireSuccess(t, "export fields --format csv")))
	for _, table := range []string{"fields", `"fields-copy"`} {
		output, err := executeCommand(t, "sql", "--csv", "SELECT * FROM "+table)
		require.NoError(t, err)
		require.Equal(t, expected, output, table)
	}
}

func checkKeyTimeCommands(t *testing.T) {
	const daily = "aggregate typed --csv --group-by-time day --time-zone Europe/Berlin --column "
	for commandLine, expectedOutput := range map[string]string{
		"count typed --key-since 2025-10-25T22:00:00Z":                                "2\n",
		"count typed --key-until 2025-10-25T22:00:00.000000001Z":                      "2\n",
		"export typed --format csv --column m:kwh --key-until 2025-10-25T22:00:00Z":   "site,meter,time,kwh\na,10,2025-10-25T21:45:00Z,0.250\n",
		"aggregate typed --csv --column kwh --key-since 2025-10-26 --time-zone UTC+2": "group,count,sum,min,max\n,1,-1.125,-1.125,-1.125\n",
		daily + "pulses --key-since 2025-10-26":                                       "group,start_time,count,sum,min,max\na#10,2025-10-26T00:00:00+02:00,1,-2,-2,-2\n",
		daily + "m:kwh --interval-end":                                                "group,start_time,count,sum,min,max\na#10,2025-10-25T00:00:00+02:00,2,-0.875,-1.125,0.250\n",
	} {
		require.Equal(t, expectedOutput, requireSuccess(t, commandLine), commandLine)
	}
	require.Equal(t, "group,start_time,count,sum,min,max\na#10,2025-10-25T00:00:00+02:00,2,-0.875,-1.125,0.250\n",
		requireSuccess(t, daily+"kwh --interval-end --key-since 2025-10-25 --key-until 2025-10-26"))
	require.Equal(t, []string{"a#2#1761518700", "a#10#1761429600"}, strings.Fields(requireSuccess(t, "scan typed --keys-only --reverse --key-since 2025-10-25T22:00:00Z")))
	requireFailure(t, "scan typed --key-since yesterday", "expected a date")
}
