package bulk

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

const plainDictionary = format.PlainDictionary //nolint:staticcheck // Files still have it.

// checkPageHeaders compares the encoding of each page with the footer. No checksum covers a
// page header, and an intact page decodes to other values under a damaged encoding.
func checkPageHeaders(content io.ReaderAt, metadata *format.FileMetaData) error {
	for _, group := range metadata.RowGroups {
		for index := range group.Columns {
			chunk := &group.Columns[index].MetaData
			if chunk.NumValues == 0 {
				continue
			}
			if err := checkChunkHeaders(content, chunk); err != nil {
				return fmt.Errorf("column %.64s: %w", chunk.PathInSchema, err)
			}
		}
	}
	return nil
}

func checkChunkHeaders(content io.ReaderAt, chunk *format.ColumnMetaData) error {
	dataEncodings := listDataEncodings(chunk)
	return visitPages(content, chunk, func(page *parquetPage) error {
		expected := dataEncodings
		if page.header.Type == format.DictionaryPage {
			expected = []format.Encoding{format.Plain, plainDictionary}
		}
		if len(expected) > 0 && !slices.Contains(expected, page.encoding) { // DuckDB 1.2 lists none for some types.
			return fmt.Errorf("a %v has the encoding %v, expected one of %v", page.header.Type, page.encoding, expected)
		}
		return nil
	})
}

// parquetPage describes one page of a file. The valueCount of a dictionary page is 0.
type parquetPage struct {
	header                   format.PageHeader
	encoding                 format.Encoding
	valueCount               int32
	headerOffset, dataOffset int64
}

func (p *parquetPage) getEndOffset() int64 { return p.dataOffset + int64(p.header.CompressedPageSize) }

func getChunkOffset(chunk *format.ColumnMetaData) int64 {
	return cmp.Or(chunk.DictionaryPageOffset, chunk.DataPageOffset)
}

func visitPages(content io.ReaderAt, chunk *format.ColumnMetaData, visit func(*parquetPage) error) error {
	section := io.NewSectionReader(content, getChunkOffset(chunk), chunk.TotalCompressedSize)
	pages := bufio.NewReader(section)
	getOffset := func() int64 {
		readBytes, _ := section.Seek(0, io.SeekCurrent) // It fails only for a negative offset.
		return getChunkOffset(chunk) + readBytes - int64(pages.Buffered())
	}
	decoder := thrift.NewDecoder(new(thrift.CompactProtocol).NewReader(pages))
	for remainingCount := chunk.NumValues; remainingCount > 0; {
		page := parquetPage{headerOffset: getOffset()}
		header := &page.header
		if err := decoder.Decode(header); err != nil {
			return err
		}
		page.dataOffset, page.valueCount, page.encoding = getOffset(), header.DataPageHeader.V.NumValues, header.DataPageHeader.V.Encoding
		switch header.Type {
		case format.DataPageV2:
			page.valueCount, page.encoding = header.DataPageHeaderV2.V.NumValues, header.DataPageHeaderV2.V.Encoding
		case format.DictionaryPage:
			page.valueCount, page.encoding = 0, header.DictionaryPageHeader.V.Encoding
		}
		if _, err := pages.Discard(int(header.CompressedPageSize)); err != nil {
			return err
		}
		if err := visit(&page); err != nil {
			return err
		}
		remainingCount -= int64(page.valueCount)
	}
	return nil
}

// listDataEncodings prefers the optional statistics, because the plain list also has the
// encodings of the dictionary and the levels.
func listDataEncodings(chunk *format.ColumnMetaData) (encodings []format.Encoding) {
	for _, statistics := range chunk.EncodingStats {
		if statistics.PageType != format.DictionaryPage {
			encodings = append(encodings, statistics.Encoding)
		}
	}
	if encodings == nil {
		encodings = slices.Clone(chunk.Encoding)
	}
	// The two name one encoding, and writers mix them.
	if slices.Contains(encodings, plainDictionary) || slices.Contains(encodings, format.RLEDictionary) {
		encodings = append(encodings, plainDictionary, format.RLEDictionary)
	}
	return encodings
}
