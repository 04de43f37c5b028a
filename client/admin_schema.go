package client

import (
	"context"
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// TableSchema gives types to a table's keys and cells, for SQL, imports, exports and ranges of key
// times. It describes stored bytes and changes none, and writes are not checked against it.
type TableSchema struct {
	// Key is a template such as {meter_id:10}#{time:unix}.
	Key string `json:"key"`
	// Columns lists NAME TYPE [binary] [in FAMILY[:QUALIFIER]] for the key's parts and for cells,
	// as in "meter_id bigint, time timestamptz, kwh numeric".
	Columns string `json:"columns"`
	// Family is that of the cells that name none. The default is the table's only family.
	Family string `json:"family,omitempty"`
	// SkipsOtherKeys makes queries leave out the rows whose keys do not fit, instead of failing.
	SkipsOtherKeys bool `json:"skips_other_keys,omitempty"`
}

// SetSchema replaces the table's schema. The zero TableSchema removes it. It needs cluster version 4.
func (t *Table) SetSchema(ctx context.Context, definition TableSchema) error {
	return t.AlterAtomically(ctx, func(info TableInfo) (TableChange, error) {
		change, completed := TableChange{SetAttributes: map[string][]byte{schema.Attribute: nil}}, schema.Definition(definition)
		if definition == (TableSchema{}) {
			return change, nil
		}
		if completed.Family == "" && len(info.Families) == 1 {
			completed.Family = info.Families[0].Name
		}
		parsed, err := schema.Parse(completed)
		if err != nil {
			return change, fmt.Errorf("alter table %q: %w", t.name, err)
		}
		change.SetAttributes[schema.Attribute] = []byte(parsed.GetEncoding())
		return change, nil
	})
}

// GetSchema returns the table's schema, if it has one.
func (i TableInfo) GetSchema() (_ TableSchema, hasSchema bool) {
	parsed, _ := schema.Decode(i.Attributes[schema.Attribute])
	if parsed == nil {
		return TableSchema{}, false
	}
	return TableSchema(parsed.Definition), true
}
