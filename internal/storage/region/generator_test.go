package region_test

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// generator draws requests from a small universe, so that they often collide.
type generator struct {
	*rand.Rand
	// aggregator is that of the first family.
	aggregator               pb.Aggregator
	keyCount, qualifierCount int
	// now is the simulated wall time, a multiple of stepTime.
	now int64
}

// stepTime exceeds the microseconds by which a region's clock can run ahead of
// the wall clock within one step, so the model needs only one clock.
const stepTime = 1000

var familyNames = []string{"a", "b", "c"}

func (g *generator) drawChance(percent int) bool { return g.IntN(100) < percent }

func (g *generator) drawKey() []byte {
	index := g.IntN(g.keyCount)
	if index >= 40 { // These keys form runs.
		return fmt.Appendf(nil, "%03d#%04d", index/40*3, 15*index)
	}
	return fmt.Appendf(nil, "%03d#%s", index/4, []string{"", "\x00", "7", "status"}[index%4])
}

func (g *generator) drawRange() (keys row.Range) {
	if g.drawChance(85) {
		keys.Start = g.drawKey()
	}
	if g.drawChance(85) {
		keys.End = g.drawKey()
	}
	if keys.IsEmpty() {
		keys.Start, keys.End = keys.End, keys.Start
	}
	return keys
}

func (g *generator) drawQualifier() []byte {
	return []byte(strings.TrimPrefix(fmt.Sprint(g.IntN(g.qualifierCount)), "0"))
}

func (g *generator) drawColumn(schema *pb.Schema) row.Column {
	return row.Column{Family: []byte(schema.Families[g.IntN(len(schema.Families))].Name), Qualifier: g.drawQualifier()}
}

func (g *generator) drawTimestamp() int64 {
	const granularity = 20 * stepTime
	return (g.now/granularity + 2 - g.Int64N(10)) * granularity
}

func (g *generator) drawTimeRange() (timeRange row.TimeRange) {
	timeRange.Start = g.drawTimestamp()
	if g.drawChance(70) {
		timeRange.End = timeRange.Start + 1 + g.Int64N(60*stepTime)
	}
	return timeRange
}

func (g *generator) drawValue() []byte {
	length := []int{0, 1, 1, 8, 8, 8, 8, 300}[g.IntN(8)]
	return []byte(strings.Repeat(string(rune('a'+g.IntN(3))), length))
}

func (g *generator) drawSchema(version uint64) *pb.Schema {
	schema := &pb.Schema{Version: version}
	for index, name := range familyNames {
		if index > 0 && g.drawChance(25) {
			continue
		}
		family := &pb.Family{Name: name, MaxVersions: []uint32{0, 1, 1, 2, 3}[g.IntN(5)]}
		if g.drawChance(35) {
			stepCount := 20 + g.Int64N(300)
			family.TtlMicroseconds, family.MinVersions = stepCount*stepTime+stepTime/2, []uint32{0, 0, 1, 2}[stepCount%4]
		}
		schema.Families = append(schema.Families, family)
	}
	schema.Families[0].Aggregator = g.aggregator
	return schema
}

func (g *generator) drawOperations(schema *pb.Schema) []row.Operation {
	operations := make([]row.Operation, []int{1, 1, 1, 2, 3, 12}[g.IntN(6)])
	for index := range operations {
		column := g.drawColumn(schema)
		operation := row.Operation{Family: column.Family, Qualifier: column.Qualifier}
		switch choice := g.IntN(100); {
		case choice < 72 && g.aggregator != pb.Aggregator_AGGREGATOR_NONE && string(column.Family) == familyNames[0] && g.drawChance(90):
			operation.Kind, operation.Timestamp, operation.Amount = row.AddToCell, g.drawTimestamp(), int64(g.Uint64())
		case choice < 40:
			operation.Kind, operation.Timestamp, operation.Value = row.SetCell, row.ServerTimestamp, g.drawValue()
		case choice < 72:
			operation.Kind, operation.Timestamp, operation.Value = row.SetCell, g.drawTimestamp(), g.drawValue()
		case choice < 78:
			operation.Kind = row.DeleteColumn
		case choice < 85:
			operation.Kind, operation.TimeRange = row.DeleteColumn, g.drawTimeRange()
		case choice < 88:
			operation.Kind, operation.Qualifier = row.DeleteFamily, nil
		case choice < 92:
			operation = row.Operation{Kind: row.DeleteRow}
		case choice < 96:
			operation.Kind, operation.Amount = row.Increment, g.Int64N(9)-4
		default:
			operation.Kind, operation.Value = row.Append, g.drawValue()
		}
		operations[index] = operation
	}
	return operations
}

// drawMutation uses digest, that of the current row, for a condition that holds.
func (g *generator) drawMutation(schema *pb.Schema, digest []byte) *row.Mutation {
	mutation := &row.Mutation{Operations: g.drawOperations(schema)}
	if g.drawChance(85) {
		return mutation
	}
	column := g.drawColumn(schema)
	mutation.Condition = []row.Condition{
		{Kind: row.ConditionColumnExists, Family: column.Family, Qualifier: column.Qualifier},
		{Kind: row.ConditionValueEquals, Family: column.Family, Qualifier: column.Qualifier, Value: g.drawValue()},
		{Kind: row.ConditionDigestEquals, Value: digest},
		{Kind: row.ConditionDigestEquals, Value: (&row.Row{}).GetDigest()},
	}[g.IntN(4)]
	if g.drawChance(50) {
		mutation.ElseOperations = g.drawOperations(schema)
	}
	return mutation
}

func (g *generator) drawSelection(schema *pb.Schema) *row.Selection {
	selection := &row.Selection{KeysOnly: g.drawChance(10)}
	if g.drawChance(20) {
		selection.Families = [][]byte{g.drawColumn(schema).Family}
	}
	for g.drawChance(25) {
		selection.Columns = append(selection.Columns, g.drawColumn(schema))
	}
	if g.drawChance(15) {
		selection.Qualifiers = row.Range{Start: g.drawQualifier(), End: g.drawQualifier()}
	}
	if g.drawChance(20) {
		selection.TimeRange = g.drawTimeRange()
	}
	if g.drawChance(25) {
		selection.MaxVersions = 1 + g.Uint32N(2)
	}
	return selection
}
