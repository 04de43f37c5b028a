package bulk

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// fastparquetPaddingBytes zero bytes follow the values in each version 1 data page of fastparquet.
const fastparquetPaddingBytes = 8

// selectDeltaPages reduces chunk to its delta pages, which follow any pages that use a dictionary.
func selectDeltaPages(content io.ReaderAt, chunk *format.ColumnMetaData) error {
	original := *chunk
	chunk.NumValues = 0
	return visitPages(content, &original, func(page *parquetPage) error {
		if page.encoding != format.DeltaBinaryPacked {
			if chunk.NumValues > 0 {
				return fmt.Errorf("a page with the encoding %v follows a delta page, which is not supported", page.encoding)
			}
			return nil
		}
		if chunk.NumValues == 0 {
			chunk.DictionaryPageOffset, chunk.DataPageOffset = 0, page.headerOffset
		}
		chunk.NumValues += int64(page.valueCount)
		chunk.TotalCompressedSize = page.getEndOffset() - chunk.DataPageOffset
		return nil
	})
}

func isFastparquetInt96(metadata *format.FileMetaData, chunk *format.ColumnMetaData) bool {
	return chunk.Type == format.Int96 && strings.HasPrefix(metadata.CreatedBy, "fastparquet")
}

// appendUnpaddedPages appends the pages of chunk to suffix, which will follow the content of file, and
// points chunk at them. The library refuses INT96 values whose size is no multiple of 12 bytes.
func appendUnpaddedPages(suffix []byte, file *parquet.File, chunk *format.ColumnMetaData) ([]byte, error) {
	start, codec := len(suffix), parquet.LookupCompressionCodec(chunk.Codec)
	err := visitPages(file, chunk, func(page *parquetPage) error {
		if page.header.Type != format.DataPage && page.header.Type != format.DataPageV2 {
			return fmt.Errorf("a %v precedes the INT96 values of fastparquet, expected only data pages", page.header.Type)
		}
		data, err := io.ReadAll(io.NewSectionReader(file, page.dataOffset, int64(page.header.CompressedPageSize)))
		if err == nil && page.header.Type == format.DataPage {
			if data, err = codec.Decode(nil, data); err != nil {
				return err
			}
			unpadded, isPadded := bytes.CutSuffix(data, make([]byte, fastparquetPaddingBytes))
			if !isPadded {
				return fmt.Errorf("a page of fastparquet does not end with %d zero bytes", fastparquetPaddingBytes)
			}
			data, err = codec.Encode(nil, unpadded)
			page.header.UncompressedPageSize, page.header.CompressedPageSize = int32(len(unpadded)), int32(len(data))
		}
		header, headerErr := thrift.Marshal(new(thrift.CompactProtocol), &page.header)
		suffix = append(append(suffix, header...), data...)
		return errors.Join(err, headerErr)
	})
	chunk.DictionaryPageOffset, chunk.DataPageOffset, chunk.TotalCompressedSize = 0, file.Size()+int64(start), int64(len(suffix)-start)
	return suffix, err
}

// isEmptyButCompressed reports whether p has only nulls, and declares its zero bytes of values as compressed, as Spark does.
func (p *parquetPage) isEmptyButCompressed() bool {
	header := &p.header.DataPageHeaderV2.V
	levelBytes := header.DefinitionLevelsByteLength + header.RepetitionLevelsByteLength
	return p.header.Type == format.DataPageV2 && p.header.CompressedPageSize == levelBytes && (header.IsCompressed.V || !header.IsCompressed.Valid)
}

// repairEmptyPages returns file, or a replacement in which such pages are declared uncompressed, because the
// library would decompress zero bytes. It appends their column chunks and a footer to copied, the content of file.
func repairEmptyPages(file *parquet.File, copied *os.File) (*parquet.File, error) {
	metadata, endOffset := file.Metadata(), file.Size()
	for _, group := range metadata.RowGroups {
		for index := range group.Columns {
			chunk, needsRepair := &group.Columns[index].MetaData, false
			err := visitPages(copied, chunk, func(page *parquetPage) error {
				needsRepair = needsRepair || (chunk.Codec != format.Uncompressed && page.isEmptyButCompressed())
				return nil
			})
			if err == nil && needsRepair {
				err = copyRepairedChunk(copied, endOffset, chunk)
				endOffset += chunk.TotalCompressedSize
			}
			if err != nil {
				return nil, fmt.Errorf("column %.64s: %w", chunk.PathInSchema, err)
			}
		}
	}
	if endOffset == file.Size() {
		return file, nil
	}
	return openWithFooter(copied, endOffset, nil, metadata)
}

// copyRepairedChunk writes the pages of chunk at offset in copied, and points chunk at them.
func copyRepairedChunk(copied *os.File, offset int64, chunk *format.ColumnMetaData) error {
	original, output := *chunk, io.NewOffsetWriter(copied, offset)
	chunk.DictionaryPageOffset, chunk.DataPageOffset, chunk.TotalCompressedSize = 0, offset, 0
	return visitPages(copied, &original, func(page *parquetPage) error {
		if page.isEmptyButCompressed() {
			page.header.DataPageHeaderV2.V.IsCompressed = thrift.Null[bool]{Valid: true}
		}
		header, err := thrift.Marshal(new(thrift.CompactProtocol), &page.header)
		if err != nil {
			return err
		}
		pageBytes, err := io.Copy(output, io.MultiReader(bytes.NewReader(header), io.NewSectionReader(copied, page.dataOffset, int64(page.header.CompressedPageSize))))
		if chunk.TotalCompressedSize += pageBytes; page.header.Type == format.DictionaryPage {
			chunk.DictionaryPageOffset, chunk.DataPageOffset = offset, offset+pageBytes
		}
		return err
	})
}
