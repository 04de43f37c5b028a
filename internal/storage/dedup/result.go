package dedup

import (
	"encoding/binary"
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// Result is the encoded reply to a write and to its duplicates. It is empty for
// the zero row.Result; otherwise its first byte says what follows.
type Result []byte

const (
	resultValue byte = iota
	resultRejection
	// resultReference is followed by the checksum of a result in a ResultStore.
	resultReference
)

// EncodeResult returns the reply to an applied write.
func EncodeResult(result *row.Result) Result {
	if !result.Matched && len(result.Cells) == 0 {
		return nil
	}
	return result.Append([]byte{resultValue})
}

// EncodeRejection returns the reply to a write that its row's content makes invalid.
func EncodeRejection(reason error) Result { return append([]byte{resultRejection}, reason.Error()...) }

// Decode ignores the bytes after a result, which are a wait mark or another mark of release 0.5.0.
func (r Result) Decode() (result row.Result, err error) {
	switch {
	case len(r) == 0:
	case r[0] == resultRejection:
		err = fmt.Errorf("%s: %w", r[1:], row.ErrInvalid)
	default:
		_, err = result.Decode(r[1:])
	}
	return result, err
}

// hasData reports whether r has a cell, or the key of a range deletion.
func (r Result) hasData() bool {
	if len(r) == 0 || r[0] != resultValue {
		return false
	}
	result, err := r.Decode()
	return err != nil || len(result.Cells) > 0
}

// EraseResultData returns the entry without the cells and keys of its result. Its write
// still applies once, and a duplicate has an unknown outcome.
func (e Entry) EraseResultData() Entry {
	if e.result.hasData() {
		e.result = binary.LittleEndian.AppendUint64([]byte{resultReference}, 0)
	}
	return e
}

// HasResultData reports whether EraseResultData may change an entry of the block.
func (b *Block) HasResultData() (hasData bool) {
	err := DecodeBlock(b.Data, 0, func(entry Entry) { hasData = hasData || entry.result.hasData() })
	return hasData || err != nil || b.hasTakenResultData
}
