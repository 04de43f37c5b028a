package row

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// ErrMalformed marks input that is not a valid encoding.
var ErrMalformed = errors.New("malformed encoding")

// AppendBytes appends value with a uvarint length prefix.
func AppendBytes(buffer, value []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

// locateBytes returns the bounds of the length-prefixed value at offset. The
// end is negative if input is truncated.
func locateBytes(input []byte, offset int) (start, end int) {
	if offset >= len(input) {
		return 0, -1
	}
	length, size := uint64(input[offset]), 1
	if length >= 0x80 {
		length, size = binary.Uvarint(input[offset:])
	}
	start = offset + size
	if size <= 0 || length > uint64(len(input)-start) {
		return 0, -1
	}
	return start, start + int(length)
}

// Decoder reads fields from a byte slice. After the input is exhausted every
// read returns a zero value, so callers check Finish once, at the end.
type Decoder struct {
	input       []byte
	offset      int
	isTruncated bool
}

// NewDecoder returns a decoder at the start of input.
func NewDecoder(input []byte) Decoder { return Decoder{input: input} }

// resetInput is NewDecoder in place: a copy of a struct that was just written field
// by field waits for those stores.
func (d *Decoder) resetInput(input []byte) { d.input, d.offset, d.isTruncated = input, 0, false }

// IsEmpty reports whether no input remains.
func (d *Decoder) IsEmpty() bool { return d.offset >= len(d.input) }

func (d *Decoder) markTruncated() { d.offset, d.isTruncated = len(d.input), true }

// ReadUvarint reads an unsigned variable-length integer.
func (d *Decoder) ReadUvarint() uint64 {
	var value uint64
	for shift := uint(0); d.offset < len(d.input) && shift < 64; shift += 7 {
		next := d.input[d.offset]
		d.offset++
		value |= uint64(next&0x7f) << shift
		if next < 0x80 {
			return value
		}
	}
	d.markTruncated()
	return 0
}

// ReadInt64 reads a value written as the uvarint of its two's complement.
func (d *Decoder) ReadInt64() int64 { return int64(d.ReadUvarint()) }

// ReadCount reads an element count, which cannot exceed the remaining bytes.
func (d *Decoder) ReadCount() int {
	count := d.ReadUvarint()
	if count > uint64(len(d.input)-d.offset) {
		d.markTruncated()
		return 0
	}
	return int(count)
}

// ReadFixed reads length bytes.
func (d *Decoder) ReadFixed(length uint64) []byte {
	if length > uint64(len(d.input)-d.offset) {
		d.markTruncated()
		return nil
	}
	start := d.offset
	d.offset += int(length)
	return d.input[start:d.offset:d.offset]
}

// ReadBytes reads a value written by AppendBytes. An empty value is nil.
func (d *Decoder) ReadBytes() []byte {
	length := d.ReadUvarint()
	if length == 0 {
		return nil
	}
	return d.ReadFixed(length)
}

// GetRest returns the unread input, or an error that names subject if a read
// passed the end of the input.
func (d *Decoder) GetRest(subject string) ([]byte, error) {
	if d.isTruncated {
		return nil, fmt.Errorf("decode %s: truncated at %d bytes: %w", subject, len(d.input), ErrMalformed)
	}
	return d.input[d.offset:], nil
}

// Finish returns an error unless the reads consumed exactly the input.
func (d *Decoder) Finish(subject string) error {
	rest, err := d.GetRest(subject)
	if len(rest) > 0 {
		return fmt.Errorf("decode %s: %d trailing bytes: %w", subject, len(rest), ErrMalformed)
	}
	return err
}
