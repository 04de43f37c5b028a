package bigtable

import (
	"unicode/utf8"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/protobuf/encoding/protowire"
)

// The tags of the fields that decodeSetCells knows, in a MutateRowRequest, a Mutation and a SetCell.
const (
	tableNameTag, requestKeyTag, mutationTag, appProfileTag         = 1<<3 | 2, 2<<3 | 2, 3<<3 | 2, 4<<3 | 2
	setCellTag, originTag                                           = 1<<3 | 2, 7 << 3
	cellFamilyTag, cellQualifierTag, cellTimestampTag, cellValueTag = 1<<3 | 2, 2<<3 | 2, 3 << 3, 4<<3 | 2
)

// setCellMutation is the three messages of one cell.
type setCellMutation struct {
	mutation bigtablepb.Mutation
	choice   bigtablepb.Mutation_SetCell_
	cell     bigtablepb.Mutation_SetCell
}

// fieldReader takes the next field if that has the expected tag and is valid. Any other remains.
type fieldReader []byte

func (r *fieldReader) takeBytes(tag byte) (value []byte, isFound bool) {
	if len(*r) == 0 || (*r)[0] != tag {
		return nil, false
	}
	value, length := protowire.ConsumeBytes((*r)[1:])
	if length < 0 {
		return nil, false
	}
	*r = (*r)[1+length:]
	return value[:len(value):len(value)], true
}

// takeString returns previous if the value equals that.
func (r *fieldReader) takeString(tag byte, previous string) string {
	rest := *r
	value, _ := rest.takeBytes(tag)
	if string(value) == previous {
		*r = rest
		return previous
	} else if utf8.Valid(value) {
		*r = rest
	}
	return string(value)
}

func (r *fieldReader) takeVarint(tag byte) uint64 {
	if len(*r) == 0 || (*r)[0] != tag {
		return 0
	}
	value, length := protowire.ConsumeVarint((*r)[1:])
	if length > 0 {
		*r = (*r)[1+length:]
	}
	return value
}

// decodeSetCells is proto.Unmarshal for a request that only sets cells, and returns nil for any other. The result aliases
// encoded. Both attempts of a write are decoded, and proto.Unmarshal takes six allocations and reflection for each cell.
func decodeSetCells(encoded []byte) *bigtablepb.MutateRowRequest {
	fields, request := fieldReader(encoded), new(bigtablepb.MutateRowRequest)
	request.TableName = fields.takeString(tableNameTag, "")
	request.RowKey, _ = fields.takeBytes(requestKeyTag)
	cellCount := 0
	for counted, isFound := fields, true; isFound; {
		if _, isFound = counted.takeBytes(mutationTag); isFound {
			cellCount++
		}
	}
	cells, family := make([]setCellMutation, cellCount), ""
	request.Mutations = make([]*bigtablepb.Mutation, cellCount)
	for index := range cells {
		decoded := &cells[index]
		encodedMutation, _ := fields.takeBytes(mutationTag)
		mutationFields := fieldReader(encodedMutation)
		origin := mutationFields.takeVarint(originTag) // Go encodes it ahead of the operation.
		encodedCell, isSetCell := mutationFields.takeBytes(setCellTag)
		cellFields := fieldReader(encodedCell)
		if origin == 0 {
			origin = mutationFields.takeVarint(originTag)
		}
		decoded.mutation.TimestampOrigin = bigtablepb.Mutation_TimestampOrigin(origin)
		family = cellFields.takeString(cellFamilyTag, family)
		decoded.cell.ColumnQualifier, _ = cellFields.takeBytes(cellQualifierTag)
		decoded.cell.FamilyName, decoded.cell.TimestampMicros = family, int64(cellFields.takeVarint(cellTimestampTag))
		decoded.cell.Value, _ = cellFields.takeBytes(cellValueTag)
		if !isSetCell || len(mutationFields)+len(cellFields) > 0 {
			return nil
		}
		decoded.choice.SetCell, decoded.mutation.Mutation, request.Mutations[index] = &decoded.cell, &decoded.choice, &decoded.mutation
	}
	if request.AppProfileId = fields.takeString(appProfileTag, ""); len(fields) > 0 {
		return nil
	}
	return request
}
