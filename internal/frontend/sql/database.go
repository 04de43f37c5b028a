package sql

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/client/extension"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
	"github.com/kobalt-grid/regiondb/internal/protocol/aggregate"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// Database is where a session reads tables. Its errors are those of package client.
type Database interface {
	// FindSchema returns nil for a table without a schema. Unless mustReload, the result may be stale.
	FindSchema(ctx context.Context, tableName string, mustReload bool) (_ *schema.Schema, tableID uint64, _ error)
	// SelectRows may reuse the slice of a row. It fails if tableName no longer names the table with tableID.
	SelectRows(ctx context.Context, tableName string, tableID uint64, query *aggregate.Select) iter.Seq2[[]schema.Value, error]
}

// schemaLifetime bounds the age of a cached schema.
const schemaLifetime = time.Second

type clusterDatabase struct {
	client *client.Client
	// schemas holds a cachedSchema by table name.
	schemas sync.Map
}

type cachedSchema struct {
	schema   *schema.Schema
	tableID  uint64
	loadTime time.Time
}

// NewDatabase returns the tables of a cluster. Sessions with the same rights should share it, because it caches schemas.
func NewDatabase(cluster *client.Client) Database { return &clusterDatabase{client: cluster} }

func (d *clusterDatabase) FindSchema(ctx context.Context, tableName string, mustReload bool) (*schema.Schema, uint64, error) {
	if cached, isCached := d.schemas.Load(tableName); isCached && !mustReload && time.Since(cached.(cachedSchema).loadTime) < schemaLifetime {
		return cached.(cachedSchema).schema, cached.(cachedSchema).tableID, nil
	}
	loadTime := time.Now()
	info, err := d.client.Table(tableName).DescribeLastKnown(ctx)
	if err != nil {
		d.schemas.Delete(tableName)
		return nil, 0, err
	}
	loaded, err := schema.Decode(info.Attributes[schema.Attribute])
	if err == nil {
		d.schemas.Store(tableName, cachedSchema{loaded, info.ID, loadTime})
	}
	return loaded, info.ID, err
}

func (d *clusterDatabase) SelectRows(ctx context.Context, tableName string, tableID uint64, query *aggregate.Select) iter.Seq2[[]schema.Value, error] {
	return extension.Select(extension.WithBoundTable(d.client.Table(tableName), tableID), ctx, query)
}

// convertClientError gives an error of a Database its SQLSTATE.
func convertClientError(ctx context.Context, err error) *value.Error {
	if ctx.Err() != nil {
		return value.WrapError(value.QueryCanceled, context.Cause(ctx))
	}
	for cause, code := range map[error]string{
		client.ErrTableNotFound: value.UndefinedTable, client.ErrPermissionDenied: value.InsufficientPrivilege, client.ErrInvalid: value.DataException,
		client.ErrOverloaded: "53000", client.ErrCorrupt: "XX001",
	} {
		if errors.Is(err, cause) {
			return value.WrapError(code, err)
		}
	}
	return value.WrapError(value.SystemError, err)
}

// A table is what a statement was planned for.
type table struct {
	database Database
	name     string
	schema   *schema.Schema
	id       uint64
	// mask is the table's bit in execution.scannedTables. It is 0 after the first 64 tables.
	mask uint64
}

// findTable looks up each name once, so that all uses of it in a statement read one table.
func (b *binder) findTable(name string) table {
	b.countWork(len(b.tables) / 16)
	if index := slices.IndexFunc(b.tables, func(t table) bool { return t.name == name }); index >= 0 {
		return b.tables[index]
	}
	database := b.session.options.Database
	found, tableID, err := database.FindSchema(b.context, name, b.reloadsSchemas)
	switch {
	case errors.Is(err, client.ErrTableNotFound):
		panic(value.Errorf(value.UndefinedTable, "relation %q does not exist", name))
	case err != nil:
		panic(convertClientError(b.context, err))
	case found == nil:
		panic(value.Errorf(value.UndefinedTable, "table %q has no schema; set one with: regiondb table schema", name))
	}
	b.tables = append(b.tables, table{database, name, found, tableID, 1 << len(b.tables)})
	return b.tables[len(b.tables)-1]
}

func (b *binder) bindTable(name string) relation {
	bound := b.findTable(name)
	found := bound.schema
	r := relation{columns: b.newColumns(mapSlice(found.Columns, func(column schema.Column) Column { return Column{column.Name, value.ColumnTypes[column.Type]} }))}
	columns := r.getExpressions()
	rowKey := mapSlice(found.KeyParts, func(part schema.KeyPart) *expression { return columns[part.Column] })
	for _, column := range columns {
		b.rowKeys[column.slot] = rowKey
	}
	r.plan = &scanNode{table: bound, columns: columns, columnSlots: slotSet{}.addReads(columns...), disablesPushdown: b.session.disablesPushdown}
	return r
}

func (t table) hasChanged(ctx context.Context, mustReload bool) bool {
	current, tableID, err := t.database.FindSchema(ctx, t.name, mustReload)
	return err != nil || current == nil || tableID != t.id || current.GetEncoding() != t.schema.GetEncoding()
}
