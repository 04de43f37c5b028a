package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/localcluster"
	"github.com/kobalt-grid/regiondb/internal/testing/localclustertest"
)

func TestSQLCommand(t *testing.T) {
	cluster := localclustertest.StartCluster(t, localcluster.Options{Directory: t.TempDir(), ServerCount: 3})
	t.Setenv("REGIONDB_CLUSTER", strings.Join(cluster.GetSeeds(), ","))
	administrator, err := cluster.OpenClient()
	require.NoError(t, err)
	defer administrator.Close()
	requireSuccess(t, "table create usage --family m")
	for _, arguments := range []string{"1 m:kwh=0.10 m:note=a,\"b", "2 m:kwh=12345678901234567890.5 m:note=", "3 m:other=1"} {
		requireSuccess(t, "put usage "+arguments)
	}
	_, err = executeCommand(t, "sql", "SELECT * FROM usage")
	require.ErrorContains(t, err, "has no schema")
	require.NoError(t, administrator.Table("usage").SetSchema(t.Context(), client.TableSchema{Key: "{id}", Columns: "id bigint, kwh numeric, note text"}))
	const query = "SET TIME ZONE 'Europe/Berlin'; SELECT *, id > 1 AS later FROM usage ORDER BY id"
	for _, testCase := range [][]string{
		{query, "id  kwh                     note  later\n1   0.10                    a,\"b  f\n2   12345678901234567890.5        t\n3   NULL                    NULL  t\n"},
		{query, "--csv", "id,kwh,note,later\n1,0.10,\"a,\"\"b\",f\n2,12345678901234567890.5,\"\",t\n3,,,t\n"},
		{query, "--json", `{"id":1,"kwh":0.10,"note":"a,\"b","later":false}` + "\n" + `{"id":2,"kwh":12345678901234567890.5,"note":"","later":true}` + "\n" +
			`{"id":3,"kwh":null,"note":null,"later":true}` + "\n"},
		{"SELECT 'NaN'::float8 AS x", "--json", `{"x":"NaN"}` + "\n"},
		{`SELECT '=1+1' AS "@a", E'\x1b[2J' AS b, -1 AS c`, "--csv", `'@a,b,c` + "\n" + `'=1+1,"'""\x1b[2J""",-1` + "\n"},
		{"SELECT id FROM usage WHERE id = 4", "--csv", "id\n"},
	} {
		output, err := executeCommand(t, append([]string{"sql"}, testCase[:len(testCase)-1]...)...)
		require.NoError(t, err)
		require.Equal(t, testCase[len(testCase)-1], output)
	}
	for query, expectedMessage := range map[string]string{"SELECT 1, 2": "rename it with AS", "DELETE FROM usage": "0A000", "/* */": "no statement"} {
		_, err := executeCommand(t, "sql", query, "--json")
		require.ErrorContains(t, err, expectedMessage)
	}
}
