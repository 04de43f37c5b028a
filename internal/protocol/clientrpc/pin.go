package clientrpc

import (
	"fmt"

	"github.com/kobalt-grid/regiondb/internal/protocol/row"
)

// PinID names a read point that a server holds after rpc.MethodPinRow.
type PinID [16]byte

// CutPinID returns the id with which payload begins, and the rest.
func CutPinID(payload []byte) (id PinID, rest []byte, _ error) {
	if len(payload) < len(id) {
		return id, nil, markInvalid(fmt.Errorf("pin id has %d bytes, expected %d: %w", len(payload), len(id), row.ErrInvalid))
	}
	return PinID(payload), payload[len(id):], nil
}
