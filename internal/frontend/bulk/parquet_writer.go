package bulk

import (
	"io"
	"slices"

	"github.com/parquet-go/parquet-go"

	"github.com/kobalt-grid/regiondb/client"
)

const (
	// A row group has the cells of rowGroupBytes of records.
	rowGroupBytes       = 16 << 20
	parquetEncoderCount = 6
)

// The columns of parquetCellSchema.
const (
	keyIndex = iota
	familyIndex
	qualifierIndex
	timestampIndex
	valueIndex
)

// parquetCellSchema has one row per version of a cell, so it holds any table.
var parquetCellSchema = parquet.NewSchema("cell", parquet.SchemaOf(struct {
	Key       []byte `parquet:"key,plain"`
	Family    string `parquet:"family,dict"`
	Qualifier []byte `parquet:"qualifier,dict"`
	Timestamp int64  `parquet:"timestamp,timestamp(microsecond)"`
	Value     []byte `parquet:"value,plain"`
}{}))

func (e *exporter) exportParquet(output io.Writer) error {
	// The bounds of a value would be copied whole into page headers and the footer.
	writer := parquet.NewWriter(output, parquetCellSchema, parquet.Compression(&parquet.Zstd), parquet.DataPageVersion(1),
		parquet.DataPageStatistics(false), parquet.SkipPageBounds("value"), parquet.KeyValueMetadata("regiondb.export.version", "1"))
	if err := e.encodeBatches(parquetEncoderCount, rowGroupBytes, func() batchEncoder { return &parquetEncoder{group: writer.BeginRowGroup()} }); err != nil {
		return err
	}
	return writer.Close()
}

type parquetEncoder struct {
	group *parquet.ConcurrentRowGroupWriter
	rows  [16]parquet.Row
}

func (e *parquetEncoder) encodeRow(part client.Row) error {
	for cells := range slices.Chunk(part.Cells, len(e.rows)) {
		for index, cell := range cells {
			e.rows[index] = append(e.rows[index][:0],
				parquet.ByteArrayValue(part.Key).Level(0, 0, keyIndex),
				parquet.ByteArrayValue(cell.Family).Level(0, 0, familyIndex),
				parquet.ByteArrayValue(cell.Qualifier).Level(0, 0, qualifierIndex),
				parquet.Int64Value(cell.Timestamp).Level(0, 0, timestampIndex),
				parquet.ByteArrayValue(cell.Value).Level(0, 0, valueIndex))
		}
		if _, err := e.group.WriteRows(e.rows[:len(cells)]); err != nil {
			return err
		}
	}
	return nil
}

func (e *parquetEncoder) writeBatch() error {
	_, err := e.group.Commit()
	return err
}
