package row

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
)

const (
	// compactPageVersion follows layoutSwitchTag at the start of a compact page. In a
	// plain page, that would reuse a layout before any is defined.
	compactPageVersion = 1
	// sectionBytes is the size after which a section ends. The rows of a longer one
	// would differ at more offsets.
	sectionBytes = 16 << 10
	// MaxSectionRowBytes of layout and data always fit into a section.
	MaxSectionRowBytes = 40 << 10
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

// StartSection returns GetBuffer, followed by the start of a section of count records: first, and a zero
// mask. The caller sets the mask and appends the planes, as a Transposer does. The records
// have the layout last given to SetLayout, number at least 4, and take less than 64 KiB.
func (p *PageBuilder) StartSection(first []byte, count int) []byte {
	var lengths [2 * binary.MaxVarintLen64]byte
	buffer := append(AppendBytes(p.buffer, appendRun(lengths[:0], len(first), count)), first...)
	return append(buffer, make([]byte, (len(first)+7)/8)...)
}

// FinishSection takes the completed result of StartSection.
func (p *PageBuilder) FinishSection(buffer []byte, count, recordBytes int) {
	p.sections = append(p.sections, [2]int{len(p.buffer) - p.start, len(buffer) - p.start})
	p.ExtendPage(buffer, count, count*recordBytes-(len(buffer)-len(p.buffer)))
}

// HasSections reports whether the page needs AppendCompactPage. Such a page must have no row of over MaxSectionRowBytes.
func (p *PageBuilder) HasSections() bool { return len(p.sections) > 0 }

// AppendCompactPage appends the compact form of the page of source. Unless that has sections, it gives up
// at the first section after which the compact form is not under half of the plain one, so rows
// without fixed-width fields cost little time. The appended bytes are then meaningless.
func (c *PageCodec) AppendCompactPage(buffer []byte, source *PageBuilder) (_ []byte, isComplete bool) {
	start, page, offset := len(buffer), source.GetPage(), 0
	buffer = binary.AppendUvarint(append(buffer, layoutSwitchTag, compactPageVersion), uint64(source.GetSize()))
	for sections := source.sections; offset < len(page); {
		plainEnd := len(page)
		if len(sections) > 0 {
			plainEnd = sections[0][0]
		}
		if offset == plainEnd {
			buffer, offset, sections = append(buffer, page[offset:sections[0][1]]...), sections[0][1], sections[1:]
			continue
		}
		section := c.readSection(page[offset:plainEnd])
		if len(section) > math.MaxUint16 {
			return buffer, false
		}
		buffer, offset = c.transposer.AppendGroups(AppendBytes(buffer, c.lengths), section), offset+len(section)
		if 2*(len(buffer)-start) > offset && !source.HasSections() {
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

// measureElement returns the length of the valid layout switches and the record with which plain starts.
func measureElement(plain []byte) (length int) {
	for length < len(plain) && plain[length] == layoutSwitchTag {
		decoder := Decoder{input: plain, offset: length + 1}
		if decoder.ReadUvarint() == 0 {
			decoder.ReadBytes()
		}
		length = decoder.offset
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
