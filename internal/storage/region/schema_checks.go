package region

import (
	"cmp"
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/storage/resolve"
)

func checkFamily(schema *pb.Schema, name []byte) error {
	if schema.FindFamily(name) == nil {
		return fmt.Errorf("%w %q in schema version %d", ErrUnknownFamily, name, schema.Version)
	}
	return nil
}

func checkOperation(schema *pb.Schema, operation *row.Operation) error {
	if operation.Kind == row.DeleteRow {
		return nil
	}
	if family := schema.FindFamily(operation.Family); family != nil {
		return resolve.CheckValueType(family, operation)
	}
	return checkFamily(schema, operation.Family)
}

func checkMutatedFamilies(schema *pb.Schema, mutation *row.Mutation) error {
	for _, operations := range [...][]row.Operation{mutation.Operations, mutation.ElseOperations} {
		for index := range operations {
			if err := checkOperation(schema, &operations[index]); err != nil {
				return err
			}
		}
	}
	if kind := mutation.Condition.Kind; kind == row.ConditionColumnExists || kind == row.ConditionValueEquals {
		return checkFamily(schema, mutation.Condition.Family)
	}
	parts, err := mutation.Condition.ListSelectionParts()
	for _, part := range parts {
		selection, err := part.GetSelection()
		if err := cmp.Or(err, checkSelectedFamilies(schema, selection)); err != nil {
			return err
		}
	}
	return err
}

func checkSelectedFamilies(schema *pb.Schema, selection *row.Selection) error {
	if selection == nil {
		return nil
	}
	for _, name := range selection.Families {
		if err := checkFamily(schema, name); err != nil {
			return err
		}
	}
	for index := range selection.Columns {
		if err := checkFamily(schema, selection.Columns[index].Family); err != nil {
			return err
		}
	}
	return nil
}
