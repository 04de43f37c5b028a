package bulk

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// columnReader reads the values of one column in one row group. It reads the pages in
// sequence, because the library's row reader does not verify a dictionary page's CRC.
type columnReader struct {
	values parquet.ColumnChunkValueReader
	// isWidened is set if the column is INT32, and values may be INT64.
	isWidened bool
	// deltaValues is nil, or replaces values after leadingCount more of them.
	deltaValues  parquet.ColumnChunkValueReader
	leadingCount int64
}

// readValues fills values, and appends their byte arrays to data, so that none aliases a page.
func (r *columnReader) readValues(values []parquet.Value, data []byte) ([]byte, error) {
	for len(values) > 0 {
		valueCount, err := r.readNextValues(values)
		if valueCount == 0 || (err != nil && !errors.Is(err, io.EOF)) {
			return nil, cmp.Or(err, io.ErrNoProgress)
		}
		for index, value := range values[:valueCount] {
			switch kind := value.Kind(); {
			case kind == parquet.ByteArray || kind == parquet.FixedLenByteArray:
				data = append(data, value.ByteArray()...)
				values[index] = parquet.ByteArrayValue(data[len(data)-len(value.ByteArray()):])
			case kind == parquet.Int64 && r.isWidened:
				values[index] = parquet.Int32Value(int32(value.Int64()))
			}
		}
		values = values[valueCount:]
	}
	return data, nil
}

func (r *columnReader) readNextValues(values []parquet.Value) (int, error) {
	if r.deltaValues == nil {
		return r.values.ReadValues(values)
	}
	valueCount, err := r.values.ReadValues(values[:min(int64(len(values)), r.leadingCount)])
	if r.leadingCount -= int64(valueCount); r.leadingCount == 0 {
		err = cmp.Or(err, r.values.Close())
		r.values, r.deltaValues = r.deltaValues, nil
	}
	return valueCount, err
}

// finishColumn verifies that no value is left, and releases the buffers.
func (r *columnReader) finishColumn() error {
	if valueCount, _ := r.values.ReadValues(make([]parquet.Value, 1)); valueCount > 0 {
		return errors.New("a column has more values than its row group has rows")
	}
	return r.values.Close()
}

// openColumns returns a reader for each column of a row group. widened is the result of
// openWidenedFile for file.
//
// DuckDB computes the deltas of an INT32 column in 64 bits, so they can need 33. The library
// misreads such a page without an error. The encoding is the same for INT64, and its
// arithmetic wraps, so the low 32 bits of the INT64 values are exact for every writer.
func openColumns(file, widened *parquet.File, groupIndex int) (readers []columnReader) {
	for index, chunk := range file.RowGroups()[groupIndex].ColumnChunks() {
		metadata := &file.Metadata().RowGroups[groupIndex].Columns[index].MetaData
		widenedChunk := widened.RowGroups()[groupIndex].ColumnChunks()[index]
		deltaCount := widened.Metadata().RowGroups[groupIndex].Columns[index].MetaData.NumValues
		reader := columnReader{isWidened: metadata.Type == format.Int32 && deltaCount > 0, leadingCount: metadata.NumValues - deltaCount}
		if reader.isWidened && reader.leadingCount > 0 {
			reader.deltaValues = parquet.NewColumnChunkValueReader(widenedChunk)
		} else if reader.isWidened || isFastparquetInt96(file.Metadata(), metadata) {
			chunk = widenedChunk
		}
		reader.values = parquet.NewColumnChunkValueReader(chunk)
		readers = append(readers, reader)
	}
	return readers
}

func openParquetFile(content io.ReaderAt, sizeBytes int64) (*parquet.File, error) {
	return parquet.OpenFile(content, sizeBytes, parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true))
}

// openWidenedFile appends a second footer to copied, the content of file, that declares every
// INT32 column as INT64 and has only its delta pages. It also has the INT96 pages of fastparquet
// without their padding. The schema of file must be flat.
func openWidenedFile(file *parquet.File, copied *os.File) (*parquet.File, error) {
	metadata := *file.Metadata()
	metadata.Schema = slices.Clone(metadata.Schema)
	for index := range metadata.Schema {
		if element := &metadata.Schema[index]; element.Type.Valid && element.Type.V == format.Int32 {
			element.Type.V, element.LogicalType, element.ConvertedType.Valid = format.Int64, format.LogicalType{}, false
		}
	}
	var suffix []byte
	metadata.RowGroups = slices.Clone(metadata.RowGroups)
	for groupIndex := range metadata.RowGroups {
		group := &metadata.RowGroups[groupIndex]
		group.Columns = slices.Clone(group.Columns)
		for index := range group.Columns {
			var err error
			chunk := &group.Columns[index].MetaData
			if chunk.Type == format.Int32 {
				err = selectDeltaPages(file, chunk)
			} else if isFastparquetInt96(&metadata, chunk) {
				suffix, err = appendUnpaddedPages(suffix, file, chunk)
			}
			if err != nil {
				return nil, fmt.Errorf("column %.64s: %w", chunk.PathInSchema, err)
			}
		}
	}
	return openWithFooter(copied, file.Size(), suffix, &metadata)
}

// openWithFooter writes suffix and a footer of metadata at offset in copied, and opens the result.
func openWithFooter(copied *os.File, offset int64, suffix []byte, metadata *format.FileMetaData) (*parquet.File, error) {
	footer, err := thrift.Marshal(new(thrift.CompactProtocol), metadata)
	if err != nil {
		return nil, err
	}
	footer = append(binary.LittleEndian.AppendUint32(append(suffix, footer...), uint32(len(footer))), "PAR1"...)
	if _, err := copied.WriteAt(footer, offset); err != nil {
		return nil, err
	}
	return openParquetFile(copied, offset+int64(len(footer)))
}

// checkColumnChunks names a feature that the library cannot read, which would otherwise
// fail as a damaged page does. names has the columns of a flat schema.
func checkColumnChunks(metadata *format.FileMetaData, names []string) error {
	for _, group := range metadata.RowGroups {
		for index, name := range names {
			chunk, feature := &group.Columns[index], ""
			for _, encoding := range chunk.MetaData.Encoding {
				if parquet.LookupEncoding(encoding).Encoding() != encoding {
					feature = fmt.Sprintf("the encoding %d", encoding)
				}
			}
			if element := &metadata.Schema[index+1]; len(chunk.MetaData.PathInSchema) == 1 &&
				(chunk.MetaData.PathInSchema[0] != name || chunk.MetaData.Type != element.Type.V) {
				return fmt.Errorf("column %.64q of type %v has a chunk %.64q of type %v, so the footer is damaged",
					name, element.Type.V, chunk.MetaData.PathInSchema[0], chunk.MetaData.Type)
			}
			switch codec := chunk.MetaData.Codec; {
			case len(chunk.EncryptedColumnMetadata) > 0:
				feature = "encryption"
			case isFastparquetInt96(metadata, &chunk.MetaData) && !strings.HasPrefix(findPandasColumn(metadata, name).NumpyType, "datetime64[ns"):
				feature = "INT96 for a type other than datetime64[ns]" // fastparquet takes every unit for nanoseconds.
			case chunk.FilePath != "":
				feature = fmt.Sprintf("the separate data file %.64q", chunk.FilePath)
			case codec == format.LZO || codec < 0 || codec > format.Lz4Raw:
				feature = fmt.Sprintf("the compression codec %d (%s)", codec, codec)
			}
			if feature != "" {
				return fmt.Errorf("column %.64q uses %s, which is not supported; write the file without it", name, feature)
			}
		}
	}
	return nil
}
