package cli

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/localcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/localclustertest"
)

// requireSuccess runs a command line that is split at spaces, and returns its output.
func requireSuccess(t *testing.T, commandLine string) string {
	t.Helper()
	output, err := executeCommand(t, strings.Fields(commandLine)...)
	require.NoError(t, err, commandLine)
	return output
}

func requireFailure(t *testing.T, commandLine, expectedMessage string) {
	t.Helper()
	_, err := executeCommand(t, strings.Fields(commandLine)...)
	require.ErrorContains(t, err, expectedMessage, commandLine)
}

func decodeOutput[Value any](t *testing.T, commandLine string) (value Value) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(requireSuccess(t, commandLine)), &value))
	return value
}

func TestClientCommandsOverTLS(t *testing.T) {
	directory := t.TempDir()
	cluster := localclustertest.StartCluster(t, localcluster.Options{Directory: directory, ServerCount: 4, TLS: true})
	t.Setenv("REGIONDB_CLUSTER", strings.Join(cluster.GetSeeds(), ","))
	t.Setenv("REGIONDB_CERTS", cluster.GetCertificateDirectory())
	require.JSONEq(t, `{"compaction_paused":false,"balancer_paused":true}`, requireSuccess(t, "settings --balancer-paused --json"))
	administrator, err := cluster.OpenClient()
	require.NoError(t, err)
	defer administrator.Close()
	t.Run("tables", func(t *testing.T) { checkTableCommands(t, administrator) })
	t.Run("rows", checkRowCommands)
	t.Run("count and aggregate", checkAggregateCommands)
	t.Run("destructive commands", checkDestructiveCommands)
	t.Run("snapshots", checkSnapshotCommands)
	t.Run("changes", checkChangeCommands)
	t.Run("second site and continuous backup", checkConsumerCommands)
	t.Run("bulk data", checkBulkCommands)
	t.Run("schemas", checkSchemaCommands)
	t.Run("regions and nodes", checkRegionAndNodeCommands)
	t.Run("killed server", func(t *testing.T) { checkKilledServer(t, directory) })
}

func checkKilledServer(t *testing.T, clusterDirectory string) {
	requireSuccess(t, "table create failover --family m")
	requireSuccess(t, "put failover a m:x=1")
	owner := decodeOutput[[]map[string]any](t, "region list failover --json")[0]["server"].(string)
	requireFailure(t, "cluster kill-node server-9 --dir "+clusterDirectory, "server-9")
	requireSuccess(t, "cluster kill-node "+owner+" --dir "+clusterDirectory)
	require.Contains(t, requireSuccess(t, "get failover a"), "m:x=1")
	require.Regexp(t, owner+` .* - +dead`, requireSuccess(t, "status"))
}

func checkTableCommands(t *testing.T, cluster *client.Client) {
	require.Equal(t, "[]\n", requireSuccess(t, "table list --json"))
	requireSuccess(t, "table create tariffs --family a,b --ttl 1h")
	requireFailure(t, "table create tariffs --family a", "exists")
	requireSuccess(t, "table alter tariffs --family a --family c --max-versions 3 --drop-family b")
	requireSuccess(t, "table grant tariffs billing read")
	require.JSONEq(t, `[{"name":"tariffs","grants":{"billing":"read"},"families":[
		{"name":"a","max_versions":3,"ttl_seconds":3600},{"name":"c","max_versions":3,"ttl_seconds":0}]}]`,
		requireSuccess(t, "table list --json"))
	requireFailure(t, "put tariffs r b:q=1", `"b"`)
	requireSuccess(t, "table drop tariffs")
	requireFailure(t, "get tariffs r", "table not found")

	requireFailure(t, "table create totals --family total:sum", "pass --aggregator")
	requireFailure(t, "table create totals --family total --aggregator mean", "mean")
	requireSuccess(t, "table create totals --family total --aggregator sum --ttl 10y --change-retention 3d")
	requireFailure(t, "table alter totals --family peak:max", "pass --aggregator")
	requireFailure(t, "table alter totals --family total --aggregator max", "aggregator")
	requireSuccess(t, "table alter totals --family plain")
	require.Regexp(t, `retention: 3d.*total \(versions: 1, ttl: 10y, aggregator: sum\)`, requireSuccess(t, "table list"))
	requireSuccess(t, "put totals r plain:q=8-bytes!")
	_, err := cluster.Table("totals").Mutate(t.Context(), client.NewMutation([]byte("r")).AddToCell("total", "q", time.Now().UnixMilli()*1000, -500))
	require.NoError(t, err)
	require.Regexp(t, `plain:q=8-bytes! .*\n  total:q=-500 `, requireSuccess(t, "get totals r"))
	require.Contains(t, requireSuccess(t, "scan totals"), "total:q=-500 ")
	require.Contains(t, requireSuccess(t, "scan totals --hex"), "=fffffffffffffe0c ")
	requireFailure(t, "table alter totals --erasure-deadline 1d", "7 days")
	requireSuccess(t, "table alter totals --erasure-deadline 90d")
	require.Contains(t, requireSuccess(t, "table list"), "(erasure deadline: 90d)")
	requireSuccess(t, "table drop totals")
}

func checkRowCommands(t *testing.T) {
	requireSuccess(t, "table create rows --family m --max-versions 2 --splits-file "+writeTemporaryFile(t, "b\nc\n"))
	for _, key := range []string{"a1", "b1", "b2", "c1"} {
		requireSuccess(t, "put rows "+key+" m:x=1 m:y=a=b --timestamp 1000000")
	}
	requireSuccess(t, "put rows a1 m:x=2 --timestamp 2000000")
	requireSuccess(t, "put rows 00ff m:= m:1b=00 --hex --timestamp 5")
	for commandLine, expectedOutput := range map[string]string{
		"get rows absent --json":                   "",
		"get rows a1 --column m:x --versions 1":    "a1\n  m:x=2  @1970-01-01T00:00:02.000000Z\n",
		"get rows a1 --since 1970-01-01T00:00:02Z": "a1\n  m:x=2  @1970-01-01T00:00:02.000000Z\n",
		"get rows 00ff --hex --json": `{"key":"AP8=","cells":[{"family":"m","qualifier":"","timestamp":5,"value":""},` +
			`{"family":"m","qualifier":"Gw==","timestamp":5,"value":"AA=="}]}` + "\n",
		"scan rows --keys-only":                              `"\x00\xff"` + "\na1\nb1\nb2\nc1\n",
		"scan rows --keys-only --prefix b --reverse":         "b2\nb1\n",
		"scan rows --keys-only --end c1 --reverse --limit 3": "b2\nb1\na1\n",
		"scan system.catalog --keys-only --prefix rows,":     "rows,\nrows,b\nrows,c\n",
	} {
		require.Equal(t, expectedOutput, requireSuccess(t, commandLine), commandLine)
	}
	// A server's name has 8 bytes here, like a cell of an aggregate family.
	require.Regexp(t, `route:server=server-\d `, requireSuccess(t, "scan system.catalog --prefix rows,"))
	require.Regexp(t, `route:server=server-\d `, requireSuccess(t, "get system.catalog rows,b"))
	require.Regexp(t, `(?s)region \d+ \["", b\), epoch \d+, on server-\d .*memtable`, requireSuccess(t, "get rows a1 --explain"))
	requireSuccess(t, "delete rows c1 m:x")
	requireSuccess(t, "delete rows 00ff --hex")
	requireSuccess(t, "delete-range rows --start a --end c")
	require.Equal(t, "c1\n  m:y=a=b  @1970-01-01T00:00:01.000000Z\n", requireSuccess(t, "scan rows"))
}

func checkRegionAndNodeCommands(t *testing.T) {
	listRegions := func() []map[string]any { return decodeOutput[[]map[string]any](t, "region list meters --json") }
	requireSuccess(t, "table create meters --family m")
	for _, value := range []string{"1", "2"} {
		requireSuccess(t, "put meters a m:x="+value)
		requireSuccess(t, "region flush meters")
	}
	require.Subset(t, listRegions()[0], map[string]any{"start_key": "", "end_key": "", "file_count": 2.0})
	requireSuccess(t, "region compact meters --key=")
	require.Subset(t, listRegions()[0], map[string]any{"file_count": 1.0})

	requireSuccess(t, "region split meters --key k")
	requireSuccess(t, "region move meters --key k --to server-3")
	require.Subset(t, listRegions()[1], map[string]any{"start_key": "aw==", "server": "server-3"})
	requireFailure(t, "region move meters --key k --to server-9", "server-9")
	requireSuccess(t, "node drain server-3")
	require.NotEqual(t, "server-3", listRegions()[1]["server"])
	require.Regexp(t, `server-3 .* draining`, requireSuccess(t, "status"))
	requireSuccess(t, "node undrain server-3")
	requireSuccess(t, "region merge meters --key a")
	require.Len(t, listRegions(), 1)
	require.Contains(t, requireSuccess(t, "get meters a"), "m:x=2")

	status := decodeOutput[map[string]any](t, "status --json")
	require.Subset(t, status, map[string]any{"live_server_count": 4.0, "unavailable_region_count": 0.0})
	require.Contains(t, status["leader"], "coordinator-")
	require.Contains(t, status, "under_replicated_count")
}
