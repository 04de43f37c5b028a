package coordinator

import (
	"github.com/kobalt-grid/regiondb/internal/network/rpc"
	"github.com/kobalt-grid/regiondb/internal/protocol/clusterversion"
	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/schema"
)

// checkTableSchema validates the typed schema among the attributes that a request sets, if there is one.
func (a *admin) checkTableSchema(attributes map[string][]byte) error {
	parsed, err := schema.Decode(attributes[schema.Attribute])
	switch {
	case err != nil:
		return rpc.Errorf(rpc.CodeInvalid, "%w", err)
	case parsed == nil:
		return nil
	case a.tracker.getClusterVersion() < clusterversion.V4:
		return rpc.Errorf(rpc.CodeInvalid, "a table's schema needs cluster version 4: run `regiondb upgrade finalize`")
	case parsed.GetEncoding() != string(attributes[schema.Attribute]):
		return rpc.Errorf(rpc.CodeInvalid, "attribute %q is not in the form that SetSchema writes", schema.Attribute)
	}
	return nil
}

// checkSchemaFamilies refuses an alteration after which a column of the typed schema has no family, and would read as
// NULL. It accepts the replay of what a source has decided, on a copy or on the temporary table of a restore,
// which get the schema of another instant.
func checkSchemaFamilies(table *pb.Table, alter *pb.AlterTable) error {
	parsed, _ := schema.Decode(table.Attributes[schema.Attribute])
	if parsed == nil || alter.WriterToken != 0 || table.IsTemporary || len(alter.DropFamilies)+len(alter.SetAttributes[schema.Attribute]) == 0 {
		return nil
	}
	for _, column := range parsed.Columns {
		if column.KeyIndex < 0 && table.Schema.FindFamily(column.Cell.Family) == nil {
			return rpc.Errorf(rpc.CodeInvalid, "column %q of the schema of table %q needs the family %q; change the schema, or keep that family", column.Name, table.Name, column.Cell.Family)
		}
	}
	return nil
}
