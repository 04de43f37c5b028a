package bigtable

import (
	"encoding/binary"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/client"
)

const int64Bytes = 8

// encodeValueType returns the native aggregator of an aggregate type. Any other type only
// describes the values, and becomes an attribute.
func encodeValueType(name string, valueType *adminpb.Type) (_ client.Aggregator, attribute []byte, err error) {
	aggregate := valueType.GetAggregateType()
	switch input := aggregate.GetInputType().GetInt64Type(); {
	case aggregate == nil:
		attribute, err = proto.Marshal(valueType)
		return client.AggregatorNone, attribute, err
	case aggregate.GetHllppUniqueCount() != nil:
		return client.AggregatorNone, nil, newUnimplementedError("the aggregator hllpp_unique_count")
	case input == nil || input.Encoding.GetOrderedCodeBytes() != nil:
		return client.AggregatorNone, nil, newInvalidError("input_type of family %q is {%.200v}, expected a big-endian int64_type", name, aggregate.InputType.String())
	case aggregate.GetSum() != nil:
		return client.AggregatorSum, nil, nil
	case aggregate.GetMin() != nil:
		return client.AggregatorMin, nil, nil
	case aggregate.GetMax() != nil:
		return client.AggregatorMax, nil, nil
	default:
		return client.AggregatorNone, nil, newInvalidError("aggregate_type of family %q has no aggregator, expected sum, min or max", name)
	}
}

// decodeValueType returns nil for a family without a type.
func decodeValueType(family client.Family, attributes map[string][]byte) *adminpb.Type {
	encoding := &adminpb.Type_Int64_Encoding_BigEndianBytes_{BigEndianBytes: &adminpb.Type_Int64_Encoding_BigEndianBytes{}}
	integer := &adminpb.Type{Kind: &adminpb.Type_Int64Type{Int64Type: &adminpb.Type_Int64{Encoding: &adminpb.Type_Int64_Encoding{Encoding: encoding}}}}
	aggregate := &adminpb.Type_Aggregate{InputType: integer, StateType: integer}
	switch family.Aggregator {
	case client.AggregatorSum:
		aggregate.Aggregator = &adminpb.Type_Aggregate_Sum_{Sum: &adminpb.Type_Aggregate_Sum{}}
	case client.AggregatorMin:
		aggregate.Aggregator = &adminpb.Type_Aggregate_Min_{Min: &adminpb.Type_Aggregate_Min{}}
	case client.AggregatorMax:
		aggregate.Aggregator = &adminpb.Type_Aggregate_Max_{Max: &adminpb.Type_Aggregate_Max{}}
	default:
		stored := new(adminpb.Type)
		if err := proto.Unmarshal(attributes[valueTypeAttributePrefix+family.Name], stored); err != nil || stored.Kind == nil {
			return nil
		}
		return stored
	}
	return &adminpb.Type{Kind: &adminpb.Type_AggregateType{AggregateType: aggregate}}
}

// aggregateWrite is an AddToCell or a MergeToCell. They are the same operation, because
// the state of a sum, minimum or maximum is one integer.
type aggregateWrite interface {
	GetFamilyName() string
	GetColumnQualifier() *bigtablepb.Value
	GetTimestamp() *bigtablepb.Value
	GetInput() *bigtablepb.Value
}

func (t openedTable) addAggregateWrite(mutation *client.Mutation, write aggregateWrite, origin bigtablepb.Mutation_TimestampOrigin) error {
	qualifier, isRaw := write.GetColumnQualifier().GetKind().(*bigtablepb.Value_RawValue)
	if !isRaw {
		return newInvalidError("column_qualifier is {%.200v}, expected a raw_value", write.GetColumnQualifier().String())
	}
	given, isRaw := write.GetTimestamp().GetKind().(*bigtablepb.Value_RawTimestampMicros)
	if !isRaw || given.RawTimestampMicros < 0 {
		return newInvalidError("timestamp is {%.200v}, expected a raw_timestamp_micros of at least 0", write.GetTimestamp().String())
	}
	timestamp, err := t.convertTimestamp(given.RawTimestampMicros, origin)
	if err != nil {
		return err
	}
	input, err := decodeInteger(write.GetInput())
	mutation.AddToCell(write.GetFamilyName(), string(qualifier.RawValue), timestamp, input)
	return err
}

func decodeInteger(input *bigtablepb.Value) (int64, error) {
	switch _, isInteger := input.GetKind().(*bigtablepb.Value_IntValue); {
	case isInteger:
		return input.GetIntValue(), nil
	case len(input.GetRawValue()) == int64Bytes:
		return int64(binary.BigEndian.Uint64(input.GetRawValue())), nil
	case len(input.GetBytesValue()) == int64Bytes:
		return int64(binary.BigEndian.Uint64(input.GetBytesValue())), nil
	default:
		return 0, newInvalidError("input is {%.200v}, expected an int_value, or a raw_value or bytes_value of %d bytes", input.String(), int64Bytes)
	}
}
