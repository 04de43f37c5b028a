// Package catalog describes the tables to PostgreSQL's tools, with the parts of pg_catalog and
// information_schema that they read. A table's key appears as its primary key.
package catalog

import (
	"context"
	"fmt"
	"hash/crc32"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// OIDs as in PostgreSQL.
const (
	databaseOID, ownerOID                      = 5, 10
	systemSchemaOID, publicOID, informationOID = 11, 2200, 13000
	heapOID, btreeOID, defaultCollationOID     = 2, 403, 100
	firstTableOID                              = 16384
	// The OIDs of a table's index and constraint follow its own.
	indexOffset, constraintOffset, oidsPerTable = 1, 2, 3
)

// ownerName owns everything, because a table has grants but no owner.
const ownerName = "regiondb"

// Catalog is the catalog of one session. It, or a type that embeds it, must be sql.SessionOptions.Extension.
type Catalog struct {
	UserName, DatabaseName string
	// ListTables returns the tables that the session may read.
	ListTables func(context.Context) ([]client.TableInfo, error)

	// tables were loaded for the statement with loadContext.
	tables      []table
	loadContext context.Context
}

type table struct {
	*schema.Schema
	name string
	oid  int64
}

// ForgetTables has the next use list the tables again, also with the same context.
func (c *Catalog) ForgetTables() { c.tables, c.loadContext = nil, nil }

func (c *Catalog) getCatalog() *Catalog { return c }

func getCatalog(c *value.Context) *Catalog {
	holder, hasCatalog := c.Extension.(interface{ getCatalog() *Catalog })
	value.RefuseIf(!hasCatalog, "the catalog in this session")
	return holder.getCatalog()
}

// loadTables returns the tables with a schema, in the order of their OIDs, and asks the cluster once for a statement.
func loadTables(c *value.Context) []table {
	catalog := getCatalog(c)
	if catalog.loadContext == c.Context {
		return catalog.tables
	}
	infos, err := catalog.ListTables(c.Context)
	if err != nil {
		panic(value.WrapError(value.SystemError, err))
	}
	var tables []table
	for _, info := range infos {
		if decoded, err := schema.Decode(info.Attributes[schema.Attribute]); err == nil && decoded != nil {
			// Every gateway derives the same OID, which outlasts the other tables unless two hashes collide.
			hash := crc32.ChecksumIEEE(fmt.Append(nil, info.ID)) >> 3
			tables = append(tables, table{decoded, info.Name, firstTableOID + oidsPerTable*int64(hash)})
		}
	}
	slices.SortStableFunc(tables, compareOID)
	for index := 1; index < len(tables); index++ {
		tables[index].oid = max(tables[index].oid, tables[index-1].oid+oidsPerTable)
	}
	catalog.tables, catalog.loadContext = tables, c.Context
	return tables
}

func compareOID(a, b table) int { return int(a.oid - b.oid) }

// findTable returns the table with that OID, or nil.
func findTable(c *value.Context, oid int64) *table {
	tables := loadTables(c)
	if index, exists := slices.BinarySearchFunc(tables, table{oid: oid}, compareOID); exists {
		return &tables[index]
	}
	return nil
}

func (t table) getKeyName() string { return t.name + "_pkey" }

// listKeyNumbers returns the attnum of each part of the key.
func (t table) listKeyNumbers() value.Value {
	var numbers []value.Value
	for _, part := range t.KeyParts {
		numbers = append(numbers, value.NewInteger(int64(part.Column+1)))
	}
	return value.NewArray(numbers)
}

func (t table) listKeyNames() (names []string) {
	for _, part := range t.KeyParts {
		names = append(names, sql.QuoteName(t.Columns[part.Column].Name))
	}
	return names
}

// A Row has a string, an integer, a boolean, a time.Time or a value.Value by column name.
type Row map[string]any

// relations has the qualified names as its keys.
var relations = map[string]*sql.VirtualRelation{}

// FindRelation is sql.SessionOptions.FindRelation.
func FindRelation(schemaName, name string) *sql.VirtualRelation {
	if schemaName == "" {
		schemaName = "pg_catalog"
	}
	return relations[schemaName+"."+name]
}

// DefineRelation takes groups such as "bool=f: a b", separated by semicolons: a type, the text of the value in
// a row that has none, which is otherwise NULL, and the columns. listRows is nil for an empty relation.
func DefineRelation(name, groups string, listRows func(c *value.Context, emit func(Row))) {
	relation, defaults := &sql.VirtualRelation{}, []value.Value{}
	for group := range strings.SplitSeq(groups, ";") {
		declaration, names, _ := strings.Cut(strings.TrimSpace(group), ":")
		typeName, text, hasDefault := strings.Cut(declaration, "=")
		for name := range strings.FieldsSeq(names) {
			relation.Columns, defaults = append(relation.Columns, sql.Column{Name: name, Type: value.Types[typeName]}), append(defaults, value.Null)
			if hasDefault {
				defaults[len(defaults)-1] = value.Types[typeName].Parse(nil, text)
			}
		}
	}
	relation.ListRows = func(c *value.Context) (rows [][]value.Value) {
		if listRows == nil {
			return nil
		}
		listRows(c, func(fields Row) {
			values := slices.Clone(defaults)
			for name, field := range fields {
				values[slices.IndexFunc(relation.Columns, func(column sql.Column) bool { return column.Name == name })] = convertField(field)
			}
			rows = append(rows, values)
		})
		return rows
	}
	if !strings.Contains(name, ".") {
		name = "pg_catalog." + name
	}
	relations[name] = relation
}

func convertField(field any) value.Value {
	switch field := field.(type) {
	case nil:
		return value.Null
	case string:
		return value.NewText(field)
	case bool:
		return value.NewBoolean(field)
	case time.Time:
		if field.IsZero() {
			return value.Null
		}
		return value.NewInteger(field.UnixMicro())
	case value.Value:
		return field
	}
	return value.NewInteger(reflect.ValueOf(field).Convert(reflect.TypeFor[int64]()).Int())
}
