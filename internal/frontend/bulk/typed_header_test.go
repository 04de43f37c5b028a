package bulk

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kobalt-grid/regiondb/client"
)

func TestTypedExportsThatResembleOtherHeadersImportAgain(t *testing.T) {
	runBulkImports(t, func(f fixture, _ *client.Table, _ ImportOptions) {
		for index, testCase := range []struct{ columns, key, qualifier string }{
			{`name text, "1.8.0" numeric`, "k", "1.8.0"},
			{"unit text, scale bigint, name text", "name", "scale"},
			{"unit text, scale bigint, name text", " NAME", "scale"},
			{"\"\uFEFFunit\" text, scale bigint, name text", "k", "\uFEFFunit"},
		} {
			var tables [2]*client.Table
			for side := range tables {
				name := fmt.Sprint("table", index, "-", side)
				require.NoError(f, f.client.CreateTable(f.Context(), client.TableSpec{Name: name, Families: []client.Family{{Name: "m"}}}))
				tables[side] = f.client.Table(name)
				require.NoError(f, tables[side].SetSchema(f.Context(), client.TableSchema{Key: "{name}", Columns: testCase.columns}))
			}
			f.setCell(tables[0], testCase.key, "m", testCase.qualifier, 1, "3")
			var output bytes.Buffer
			require.NoError(f, Export(f.Context(), tables[0], &output, ExportOptions{Format: FormatCSV, Progress: &Progress{}}))
			_, err := f.importRows(tables[1], &output)
			require.NoError(f, err, testCase)
			require.Equal(f, f.formatRows(tables[0]), f.formatRows(tables[1]), testCase)
		}
	})
}

func TestTypedExportKeepsValuesThatEqualTheirNames(t *testing.T) {
	runBulkImports(t, func(f fixture, table *client.Table, _ ImportOptions) {
		require.NoError(f, table.SetSchema(f.Context(), client.TableSchema{Key: "{name}", Columns: `name text, "2" bigint in m, "3" numeric in m, estimated text in m`}))
		for _, text := range []string{"3", "estimated"} {
			f.setCell(table, "k", "m", text, 1, text)
		}
		var output bytes.Buffer
		require.NoError(f, Export(f.Context(), table, &output, ExportOptions{Format: FormatCSV, Progress: &Progress{}}))
		require.Equal(f, "name,2,3,estimated\nk,,3,estimated\n", output.String())
	})
}
