package cli

import (
	"bytes"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/internal/frontend/localcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/localclustertest"
)

func TestTypedCommandsAgreeOnOtherKeys(t *testing.T) {
	cluster := localclustertest.StartCluster(t, localcluster.Options{ServerCount: 3, CoordinatorCount: 1})
	t.Setenv("REGIONDB_CLUSTER", strings.Join(cluster.GetSeeds(), ","))
	requireSuccess(t, "table create usage --family m")
	require.NoError(t, setSchema(t, "usage", "{id:3}#{time:unix}", "id bigint, time timestamptz, wh bigint"))
	requireSuccess(t, "put usage 001#1799107200 m:wh=350")
	requireSuccess(t, "put usage 001#total m:wh=350 m:battery=80")
	requireFailure(t, "aggregate usage --column wh", `row "001#total" does not fit`)
	require.Contains(t, requireSuccess(t, "aggregate usage --csv --column m:battery"), ",1,80,80,80")

	requireSuccess(t, "table schema usage --skip-other-keys")
	require.Contains(t, requireSuccess(t, "aggregate usage --csv --column wh"), ",1,350,350,350")
	for _, since := range []string{"1960-01-01", "1970-01-01", "1970-01-02"} {
		require.Equal(t, "1\n", requireSuccess(t, "count usage --key-since "+since))
		require.Equal(t, "001#1799107200\n", requireSuccess(t, "scan usage --keys-only --reverse --key-since "+since))
		require.NotContains(t, requireSuccess(t, "export usage --key-since "+since), "total")
	}
	var messages bytes.Buffer
	root := NewRootCommand()
	root.SetErr(&messages)
	require.NoError(t, executeArguments(t.Context(), root, []string{"export", "usage", filepath.Join(t.TempDir(), "usage.csv")}))
	require.Contains(t, messages.String(), "exported 1 row")
}
