package bulk

import (
	"context"

	"github.com/kobalt-grid/regiondb/client"
)

// ScanRows visits the selected cells of the rows of keys. A row that exceeds one
// reply takes several calls with the same key. visitRow must not retain its argument.
func ScanRows(ctx context.Context, table *client.Table, keys client.Range, selection client.Selection, visitRow func(client.Row) error) error {
	scanner := tableScanner{table: table, selection: selection, visitRow: visitRow}
	return scanner.scanRange(ctx, keys)
}
