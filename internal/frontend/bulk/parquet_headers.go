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
	buffer := bufio.NewReader(nil)
	for _, group := range metadata.RowGroups {
		for index := range group.Columns {
			chunk := &group.Columns[index].MetaData
			if chunk.NumValues == 0 {
				continue
			}
			buffer.Reset(io.NewSectionReader(content, cmp.Or(chunk.DictionaryPageOffset, chunk.DataPageOffset), chunk.TotalCompressedSize))
			if err := checkChunkHeaders(buffer, chunk); err != nil {
				return fmt.Errorf("column %.64s: %w", chunk.PathInSchema, err)
			}
		}
	}
	return nil
}

func checkChunkHeaders(pages *bufio.Reader, chunk *format.ColumnMetaData) error {
	decoder, dataEncodings := thrift.NewDecoder(new(thrift.CompactProtocol).NewReader(pages)), listDataEncodings(chunk)
	for remainingCount := chunk.NumValues; remainingCount > 0; {
		var header format.PageHeader
		if err := decoder.Decode(&header); err != nil {
			return err
		}
		valueCount, encoding, expected := header.DataPageHeader.V.NumValues, header.DataPageHeader.V.Encoding, dataEncodings
		switch header.Type {
		case format.DataPageV2:
			valueCount, encoding = header.DataPageHeaderV2.V.NumValues, header.DataPageHeaderV2.V.Encoding
		case format.DictionaryPage:
			valueCount, encoding, expected = 0, header.DictionaryPageHeader.V.Encoding, []format.Encoding{format.Plain, plainDictionary}
		}
		if !slices.Contains(expected, encoding) {
			return fmt.Errorf("a %v has the encoding %v, expected one of %v", header.Type, encoding, expected)
		}
		if _, err := pages.Discard(int(header.CompressedPageSize)); err != nil {
			return err
		}
		remainingCount -= int64(valueCount)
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
