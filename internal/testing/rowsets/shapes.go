package rowsets

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/dataset"
	"github.com/kobalt-grid/regiondb/internal/testing/bench/workload"
)

// Family is the one family of every shape.
const Family = "m"

// Shapes are the names that Generate accepts. Each is the benchmark's table, written live with
// delays of up to a minute, apart from what its name says.
var Shapes = []string{
	"ingested", "live", "one-column", "absent-readings", "corrected", "status-rows", "one-day", "four-readings", "one-reading",
	"jittered-keys", "iso-keys", "binary-keys", "uuid-meters", "decimal-text", "decimal-register", "doubles", "sparse-columns",
	"row-tombstones", "column-tombstones", "versions", "random-keys", "random-numbers", "blobs", "json", "wide-rows",
}

const (
	firstSeconds, intervalSeconds = 1_700_000_100, 900
	maxDelayMicroseconds          = 60e6
	columnCount                   = 8
)

type generator struct {
	*rand.Rand
	shape   string
	data    *dataset.Dataset
	builder row.Builder
	// consumption and register are in watt-hours.
	consumption float64
	register    int64
	lastNumber  int64
}

// Generate returns about rowCount deltas of a shape.
func Generate(shape string, rowCount int) (deltas []row.Delta) {
	readingCount, qualifierCount := 13_333, columnCount
	switch shape {
	case "status-rows":
		readingCount = 2880
	case "one-day", "uuid-meters":
		readingCount = 96
	case "four-readings":
		readingCount = 4
	case "one-reading":
		readingCount = 1
	case "wide-rows":
		rowCount, qualifierCount = rowCount/500, 2000
	case "sparse-columns":
		qualifierCount = 24
	}
	g := generator{Rand: rand.New(rand.NewPCG(1, 2)), shape: shape}
	g.data = dataset.New(&workload.Workload{Seed: 1, Data: workload.Data{IntervalSeconds: intervalSeconds, Columns: qualifierCount, ValueBytes: 8}})
	for meter := 0; len(deltas) < rowCount; meter++ {
		for reading := 0; reading < readingCount && len(deltas) < rowCount; reading++ {
			if shape != "absent-readings" || g.IntN(20) > 0 {
				deltas = append(deltas, g.buildRow(dataset.Row{Meter: meter, Reading: reading}, len(deltas)))
			}
		}
		if shape == "status-rows" || readingCount <= 4 && g.IntN(12) == 0 {
			deltas = append(deltas, g.buildRow(dataset.Row{Meter: meter, Reading: dataset.Status}, len(deltas)))
		}
	}
	return deltas
}

func (g *generator) formatKey(id dataset.Row, index int) []byte {
	prefix, seconds := dataset.AppendPrefix(nil, id.Meter), firstSeconds+intervalSeconds*int64(id.Reading)
	switch g.shape {
	case "jittered-keys":
		return strconv.AppendInt(prefix, seconds+g.Int64N(60), 10)
	case "iso-keys":
		return time.Unix(seconds, 0).UTC().AppendFormat(prefix, time.RFC3339)
	case "binary-keys":
		return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, uint32(id.Meter)), uint64(seconds)*1000)
	case "uuid-meters":
		return fmt.Appendf(nil, "%08x%016x%08x/%d", id.Meter<<14, dataset.Hash(1, uint64(id.Meter)), uint32(dataset.Hash(2, uint64(id.Meter))), seconds*1000)
	case "random-keys":
		return fmt.Appendf(nil, "%08x%016x", uint32(index)<<10|g.Uint32N(1024), g.Uint64())
	case "random-numbers":
		g.lastNumber += 1 + int64(1e9*g.ExpFloat64())
		return fmt.Appendf(nil, "user%016d", g.lastNumber)
	default:
		return g.data.AppendKey(nil, id)
	}
}

// drawValues returns an element for each column, which is nil if the row lacks it.
func (g *generator) drawValues(id dataset.Row) (values [][]byte) {
	measurements := g.data.GetValues(id)
	getNumber := func(column int) uint64 { return binary.BigEndian.Uint64(measurements.Append(nil, column, 0)) }
	g.consumption = 0.8*g.consumption + 0.2*math.Exp(4.5+1.3*g.NormFloat64())
	g.register += int64(g.consumption)
	switch g.shape {
	case "one-column":
		return [][]byte{measurements.Append(nil, 0, 0)}
	case "decimal-text":
		return [][]byte{strconv.AppendFloat(nil, math.Round(g.consumption)/1000, 'f', -1, 64)}
	case "decimal-register":
		return [][]byte{strconv.AppendFloat(nil, float64(g.register)/1000, 'f', 3, 64), []byte([]string{"estimated", "actual"}[min(g.IntN(50), 1)])}
	case "doubles":
		return [][]byte{binary.BigEndian.AppendUint64(nil, math.Float64bits(math.Round(g.consumption)/1000))}
	case "json":
		return [][]byte{fmt.Appendf(nil, `{"energy_wh":%d,"voltage_mv":%d,"current_ma":%d,"status":"ok"}`, getNumber(0), getNumber(1), getNumber(2))}
	case "blobs":
		blob := make([]byte, 50+g.IntN(200))
		for index := range blob {
			blob[index] = byte(g.Uint32())
		}
		return [][]byte{blob}
	}
	values = make([][]byte, len(g.data.Qualifiers))
	for column := range values {
		if g.shape != "sparse-columns" || column == 0 || g.IntN(6) == 0 {
			values[column] = measurements.Append(nil, column%columnCount, 0)
		}
	}
	return values
}

func (g *generator) buildRow(id dataset.Row, index int) row.Delta {
	timestamp, flags := (firstSeconds+intervalSeconds*int64(id.Reading%dataset.Status))*1e6+g.Int64N(maxDelayMicroseconds), row.Complete
	values, laterTimestamp := g.drawValues(id), timestamp+1+g.Int64N(30*86400e6)
	g.builder.Reset()
	switch {
	case g.shape == "ingested", g.shape == "one-column", g.shape == "decimal-text", g.shape == "decimal-register", g.shape == "doubles":
		timestamp = 1_800_000_000_123_456
	case g.shape == "row-tombstones" && g.IntN(10) == 0:
		values = nil
	case g.shape == "column-tombstones" && g.IntN(100) == 0:
		g.builder.AddTombstone(&row.Tombstone{Column: row.Column{Family: []byte(Family), Qualifier: []byte("c0")}})
		flags = 0
	}
	for column, value := range values {
		cell := row.Cell{Family: []byte(Family), Qualifier: g.data.Qualifiers[column], Timestamp: timestamp, Value: value}
		for version := int64(2); g.shape == "versions" && version > 0; version-- {
			newer := binary.BigEndian.AppendUint64(nil, binary.BigEndian.Uint64(value)+g.Uint64N(4))
			g.builder.AddCell(&row.Cell{Family: cell.Family, Qualifier: cell.Qualifier, Timestamp: laterTimestamp + version*1e9, Value: newer})
		}
		if g.shape == "corrected" && column == 0 && g.IntN(100) == 0 {
			cell.Timestamp = laterTimestamp
		}
		if value != nil {
			g.builder.AddCell(&cell)
		}
	}
	var delta row.Delta
	g.builder.Build(g.formatKey(id, index), &delta)
	delta.Flags |= flags
	return CloneDelta(&delta)
}
