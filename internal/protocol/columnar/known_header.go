package columnar

import "bytes"

// knownHeader is the last header that a view has parsed without an error, if it has kept a copy. A view's
// fields follow from the header and the length of its encoding, so consecutive reads of one block parse it once.
type knownHeader struct {
	bytes     []byte
	dataBytes int
	// These restore what Release clears. The shared prefix is at [prefixStart, prefixEnd) of the encoding.
	count, runCount, prefixStart, prefixEnd int
}

// ResetRepeatedly is Reset for a view that often gets the same encoding again. It keeps a copy of the header.
func (k *Keys) ResetRepeatedly(data []byte) error {
	if k.restoreHeader(data) {
		return nil
	}
	err := k.Reset(data)
	if err == nil {
		k.keepHeader()
	}
	return err
}

// ResetRepeatedly is Reset for a view that often gets the same encoding again. It keeps a copy of the header.
func (b *Block) ResetRepeatedly(data []byte) error {
	if b.restoreHeader(data) {
		b.ticks, b.Generation, b.Columns = b.ticks[:0], b.Generation+1, b.Columns[:b.namedCount]
		return nil
	}
	err := b.Reset(data)
	if err == nil {
		b.keepHeader()
	}
	return err
}

func (k *Keys) keepHeader() {
	var input sectionReader
	input.resetInput(k.data)
	known := &k.known
	known.bytes, known.dataBytes, known.count, known.runCount = append(known.bytes[:0], k.data[:input.headerEnd]...), len(k.data), k.count, k.runCount
}

// restoreHeader points k at data if that has the known header. Its payload may be another.
func (k *Keys) restoreHeader(data []byte) bool {
	known := &k.known
	if len(known.bytes) == 0 || len(data) != known.dataBytes || !bytes.HasPrefix(data, known.bytes) {
		return false
	}
	k.data, k.sharedPrefix = data, data[known.prefixStart:known.prefixEnd:known.prefixEnd]
	k.count, k.runCount, k.run.End = known.count, known.runCount, 0
	return true
}
