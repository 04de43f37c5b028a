package region

import (
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// encodedResult is the reply to a write and to its duplicates. It is empty for
// the zero row.Result; otherwise its first byte says what follows.
type encodedResult []byte

const (
	resultValue byte = iota
	resultRejection
	// resultReference is followed by the checksum of a result in the resultCache.
	resultReference
)

func encodeResult(result *row.Result) encodedResult {
	if !result.Matched && len(result.Cells) == 0 {
		return nil
	}
	return result.Append([]byte{resultValue})
}

func encodeRejection(reason error) encodedResult {
	return append([]byte{resultRejection}, reason.Error()...)
}

func (e encodedResult) decodeResult() (result row.Result, err error) {
	switch {
	case len(e) == 0:
	case e[0] == resultRejection:
		err = fmt.Errorf("%s: %w", e[1:], ErrInvalid)
	default:
		_, err = result.Decode(e[1:])
	}
	return result, err
}
