package bulk

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
)

const (
	bufferBytes = 256 << 10
	// maxRecordBytes bounds the memory that a missing line end or quote can take.
	maxRecordBytes = 256 << 20
)

var errRecordTooLong = fmt.Errorf("record is longer than %d MiB", maxRecordBytes>>20)

// openDecompressed returns the content of source, which may be gzip or zstd.
func openDecompressed(source io.Reader) (*bufio.Reader, error) {
	buffered := bufio.NewReaderSize(source, bufferBytes)
	source = buffered
	magic, err := buffered.Peek(4)
	switch {
	case bytes.HasPrefix(magic, []byte("\x1f\x8b")):
		source, err = gzip.NewReader(buffered)
	case string(magic) == "\x28\xb5\x2f\xfd", len(magic) == 4 && magic[0]>>4 == 5 && string(magic[1:]) == "\x2a\x4d\x18": // The latter is a skippable frame.
		source, err = zstd.NewReader(buffered, zstd.WithDecoderConcurrency(1)) // It then starts no goroutine.
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return bufio.NewReaderSize(source, bufferBytes), nil
}

// checkIsText names the binary format with which sample begins.
func checkIsText(sample []byte) error {
	hasMagic := func(magic string) bool { return bytes.HasPrefix(sample, []byte(magic)) }
	switch firstLine, _, _ := bytes.Cut(sample, []byte("\n")); {
	case hasMagic("\xd0\xcf\x11\xe0"):
		return errSpreadsheet
	case hasMagic(zipMagic), hasMagic("BZh9"), hasMagic("\xfd7zXZ"), hasMagic("7z\xbc\xaf"), hasMagic("Rar!\x1a"):
		return errors.New("the input is a nested archive, or compressed with another method than gzip, zstd or zip; extract it first")
	case hasMagic("ORC") && bytes.IndexByte(sample, 0) >= 0, hasMagic("Obj\x01"), hasMagic("ARROW1\x00"):
		return errors.New("the input is ORC, Avro or Arrow IPC (Feather), which is not supported; convert it to Parquet")
	case bytes.IndexByte(firstLine, 0) >= 0:
		return errors.New("the input is binary, expected CSV, JSON Lines or Parquet; UTF-16 without a byte-order mark needs --encoding utf-16le")
	default:
		return nil
	}
}

// recordInput bounds the bytes of one record, and translates the line ends of an
// input that has only carriage returns.
type recordInput struct {
	source             io.Reader
	usesCarriageReturn bool
	// recordBytes is reset by the consumer after each record.
	recordBytes int
}

// newRecordInput returns a reader of source, which begins with sample.
func newRecordInput(source io.Reader, sample []byte) *recordInput {
	return &recordInput{source: source, usesCarriageReturn: bytes.Count(sample, []byte("\r")) > 2*bytes.Count(sample, []byte("\n"))}
}

func (r *recordInput) Read(buffer []byte) (int, error) {
	if r.recordBytes > maxRecordBytes {
		return 0, errRecordTooLong
	}
	count, err := r.source.Read(buffer)
	r.recordBytes += count
	if r.usesCarriageReturn {
		copy(buffer, bytes.ReplaceAll(buffer[:count], []byte("\r"), []byte("\n")))
	}
	return count, err
}
