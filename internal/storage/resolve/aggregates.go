package resolve

import (
	"encoding/binary"
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// aggregateBytes is the size of every cell of an aggregate family.
const aggregateBytes = 8

// CheckValueType refuses an operation that does not suit the aggregator of family. A
// SetCell replaces an aggregate, which is how a restore or an import writes it.
func CheckValueType(family *pb.Family, operation *row.Operation) error {
	switch isAggregate := family.Aggregator != pb.Aggregator_AGGREGATOR_NONE; {
	case !isAggregate && operation.Kind == row.AddToCell:
		return fmt.Errorf("AddToCell names the family %q, expected an aggregate family: %w", family.Name, row.ErrInvalid)
	case isAggregate && (operation.Kind == row.Increment || operation.Kind == row.Append):
		return fmt.Errorf("an increment or append names the aggregate family %q, expected AddToCell: %w", family.Name, row.ErrInvalid)
	case isAggregate && operation.Kind == row.SetCell && len(operation.Value) != aggregateBytes:
		return fmt.Errorf("a value for the aggregate family %q has %d bytes, expected %d: %w", family.Name, len(operation.Value), aggregateBytes, row.ErrInvalid)
	default:
		return nil
	}
}

// addToCell resolves an AddToCell into the cell's new value. The resolver may lack the
// column's other versions, and so keep a version that this mutation has pushed out. The
// emitted cell is then beyond the family's limit too, so no read returns it.
func (r *resolver) addToCell(operation *row.Operation) error {
	value := operation.Amount
	if version, exists := r.columns.findColumn(operation.GetColumn()).versions.Get(cellVersion{timestamp: operation.Timestamp}); exists {
		if len(version.value) != aggregateBytes {
			return fmt.Errorf("add to column %s:%q: its value has %d bytes, expected %d", operation.Family, operation.Qualifier, len(version.value), aggregateBytes)
		}
		switch stored := int64(binary.BigEndian.Uint64(version.value)); r.schema.FindFamily(operation.Family).Aggregator {
		case pb.Aggregator_AGGREGATOR_MIN:
			value = min(value, stored)
		case pb.Aggregator_AGGREGATOR_MAX:
			value = max(value, stored)
		default:
			value += stored
		}
	}
	cell := row.Cell{
		Family: operation.Family, Qualifier: operation.Qualifier, Timestamp: operation.Timestamp, Value: binary.BigEndian.AppendUint64(nil, uint64(value)),
	}
	r.insertVersion(cell)
	r.emitCell(&cell)
	return nil
}
