package load

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"github.com/kobalt-grid/regiondb/client"
	"github.com/kobalt-grid/regiondb/internal/testing/verify/history"
)

// Store is one client's access to the table. Its errors match the kinds of
// package client: ErrOutcomeUnknown, ErrUnavailable and ErrOverloaded. It is safe
// for concurrent use.
type Store interface {
	// GetRows returns one row per key, by a multi-get if there are several.
	GetRows(ctx context.Context, keys []string) ([]history.Row, error)
	// MutateRows returns one reply per write, by a batch if there are several.
	MutateRows(ctx context.Context, writes []Write) []Reply
	DeleteRange(ctx context.Context, keys history.Range) error
	Scan(ctx context.Context, keys history.Range, visit func(key string, row history.Row)) error
	Close() error
}

// Write is a mutation of the row with Key.
type Write struct {
	Key string
	history.Mutation
	// RequestID, unless it is zero, is the caller's own id for a native write.
	RequestID client.RequestID
	// NamesUnusedFamily makes a native write invalid while unusedFamily is dropped.
	NamesUnusedFamily bool
}

// Reply is the outcome of a Write.
type Reply struct {
	history.Result
	Err error
	// IsOrdered is set for the writes of a call that must apply in their order.
	IsOrdered bool
	// LacksRequestID is as in history.Operation.
	LacksRequestID bool
}

// The families, and the qualifiers of the fields of history.Row.
const (
	leftFamily, rightFamily, pairQualifier = "left", "right", "value"

	stateFamily                                        = "state"
	registerQualifier, counterQualifier, listQualifier = "register", "counter", "list"
)

const (
	paddingSeparator = "|"
	// One value in longValuePeriod has longPaddingBytes. A region's oldest file
	// is then so much larger than a flush that compactions leave it out, and have
	// to keep their tombstones.
	longValuePeriod, longPaddingBytes, maxShortPaddingBytes = 16, 24 << 10, 64
)

// padValue returns the stored form of a value of the history: the value and
// incompressible bytes that follow from it.
func padValue(value string) []byte {
	seed := sha256.Sum256([]byte(value))
	length := int(seed[0] % maxShortPaddingBytes)
	if seed[1]%longValuePeriod == 0 {
		length = longPaddingBytes
	}
	padded := append([]byte(value+paddingSeparator), make([]byte, length)...)
	_, _ = rand.NewChaCha8(seed).Read(padded[len(padded)-length:]) // It never fails.
	return padded
}

// decodeRow fails on any cell that no mutation of the load can have written.
func decodeRow(stored client.Row) (history.Row, error) {
	var decoded history.Row
	for _, cell := range stored.Cells {
		isValid := false
		unpad := func(field *string) {
			value, _, _ := bytes.Cut(cell.Value, []byte(paddingSeparator))
			isValid = *field == "" && bytes.Equal(padValue(string(value)), cell.Value)
			*field = string(value)
		}
		switch string(cell.Family) + ":" + string(cell.Qualifier) {
		case leftFamily + ":" + pairQualifier:
			unpad(&decoded.Left)
		case rightFamily + ":" + pairQualifier:
			unpad(&decoded.Right)
		case stateFamily + ":" + registerQualifier:
			unpad(&decoded.Register)
		case stateFamily + ":" + counterQualifier:
			isValid = decoded.Counter == 0 && len(cell.Value) == 8
			if isValid {
				decoded.Counter = int64(binary.BigEndian.Uint64(cell.Value))
			}
		case stateFamily + ":" + listQualifier:
			isValid = decoded.List == ""
			decoded.List = string(cell.Value)
		}
		if !isValid {
			return history.Row{}, fmt.Errorf("row %q has an invalid or repeated cell %s:%s=%.64q", stored.Key, cell.Family, cell.Qualifier, cell.Value)
		}
	}
	if stored.Exists() && decoded == (history.Row{}) {
		return history.Row{}, fmt.Errorf("row %q has no values", stored.Key)
	}
	return decoded, nil
}

// decodeReply is decodeRow for the reply of a get of key.
func decodeReply(key string, stored client.Row) (history.Row, error) {
	if stored.Exists() && string(stored.Key) != key {
		return history.Row{}, fmt.Errorf("got row %q, expected %q", stored.Key, key)
	}
	return decodeRow(stored)
}
