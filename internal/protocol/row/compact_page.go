package row

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
)

const (
	// compactPageVersion follows layoutSwitchTag at the start of a compact page. In a
	// plain page, that would be a series before any layout.
	compactPageVersion = 1
	// sectionBytes is the size after which a section ends. The rows of a longer one
	// would differ at more offsets.
	sectionBytes = 16 << 10
)

// PageCodec converts between plain and compact pages, and keeps its scratch memory. A
// compact page is a sequence of sections, each some rows of the page in transposed form.
type PageCodec struct {
	transposer Transposer
	lengths    []byte
}

// IsCompactPage reports whether page needs ExpandPage.
func IsCompactPage(page []byte) bool {
	return len(page) > 1 && page[0] == layoutSwitchTag && page[1] != 0
}

// AppendCompactPage appends the compact form of a valid page. It gives up at the first
// section after which that form is not under half of the plain one, so rows without
// fixed-width fields cost little time. The appended bytes are then meaningless.
func (c *PageCodec) AppendCompactPage(buffer, page []byte) (_ []byte, isComplete bool) {
	start := len(buffer)
	buffer = binary.AppendUvarint(append(buffer, layoutSwitchTag, compactPageVersion), uint64(len(page)))
	for offset := 0; offset < len(page); {
		section := c.readSection(page[offset:])
		if len(section) > math.MaxUint16 {
			return buffer, false
		}
		buffer, offset = c.transposer.AppendGroups(AppendBytes(buffer, c.lengths), section), offset+len(section)
		if 2*(len(buffer)-start) > offset {
			return buffer, false
		}
	}
	return buffer, len(page) > 0
}

// readSection makes each row at the start of plain an element, together with the layout
// switches before it, and run-length encodes their lengths.
func (c *PageCodec) readSection(plain []byte) []byte {
	c.transposer.Reset()
	c.lengths = c.lengths[:0]
	size, runLength, runCount := 0, 0, 0
	for ; size < min(sectionBytes, len(plain)); runCount++ {
		length := measureElement(plain[size:])
		if length != runLength && runCount > 0 {
			c.lengths, runCount = appendRun(c.lengths, runLength, runCount), 0
		}
		c.transposer.AddElement(size, length)
		size, runLength = size+length, length
	}
	c.lengths = appendRun(c.lengths, runLength, runCount)
	return plain[:size]
}

// measureElement returns the length of the valid layout switches and the record or series with which plain starts.
func measureElement(plain []byte) (length int) {
	for length < len(plain) && plain[length] == layoutSwitchTag {
		decoder := Decoder{input: plain, offset: length + 1}
		reference := decoder.ReadUvarint()
		if reference <= seriesTag {
			decoder.ReadBytes()
		}
		if length = decoder.offset; reference == seriesTag {
			return length
		}
	}
	var record Row
	return length + record.DecodeRecord(plain[length:])
}

func appendRun(buffer []byte, length, count int) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(length)), uint64(count))
}

// ExpandPage returns the plain form of a compact page in buffer's memory. It refuses a
// page of over maxBytes.
func (c *PageCodec) ExpandPage(buffer, compact []byte, maxBytes int) ([]byte, error) {
	input := NewDecoder(compact[1:])
	version, pageBytes := input.ReadUvarint(), input.ReadUvarint()
	if version != compactPageVersion || pageBytes > uint64(maxBytes) {
		return buffer, fmt.Errorf("compact page has version %d and %d bytes, expected %d and at most %d: %w",
			version, pageBytes, compactPageVersion, maxBytes, ErrMalformed)
	}
	page := slices.Grow(buffer[:0], int(pageBytes))[:pageBytes]
	for rest := page; len(rest) > 0; {
		size := c.decodeLengths(input.ReadBytes(), min(len(rest), math.MaxUint16))
		if size == 0 || !c.transposer.RestoreGroups(rest, &input) {
			return page, fmt.Errorf("compact page has an invalid section for offset %d: %w", len(page)-len(rest), ErrMalformed)
		}
		rest = rest[size:]
	}
	return page, input.Finish("compact page")
}

// decodeLengths sets the elements of a section and returns its size, or 0 if lengths is
// malformed or the size exceeds maxBytes.
func (c *PageCodec) decodeLengths(lengths []byte, maxBytes int) (size int) {
	c.transposer.Reset()
	for input := NewDecoder(lengths); !input.IsEmpty(); {
		length, count := input.ReadUvarint(), input.ReadUvarint()
		if length == 0 || count == 0 || count > uint64(maxBytes-size)/length {
			return 0
		}
		for range count {
			c.transposer.AddElement(size, int(length))
			size += int(length)
		}
	}
	return size
}
