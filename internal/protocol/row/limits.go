package row

import (
	"errors"
	"fmt"
)

// Limits on requests and replies.
const (
	MaxKeyBytes       = 4 << 10
	MaxFamilyBytes    = 64
	MaxQualifierBytes = 16 << 10
	MaxValueBytes     = 16 << 20
	MaxMutationBytes  = 32 << 20
	MaxFrameBytes     = 64 << 20
	// MaxRowBytes bounds the selected part of one row in a reply. A larger row
	// is read by qualifier range.
	MaxRowBytes = 56 << 20
	// MaxOperationCount bounds each operation list of a mutation.
	MaxOperationCount = 100_000
	// MaxSelectorCount bounds the families, and the columns, of a selection.
	MaxSelectorCount = 10_000
)

// ErrInvalid marks a request that is well formed but violates a limit or rule.
var ErrInvalid = errors.New("invalid argument")

func validateSize(subject string, size, minimum, maximum int) error {
	if size < minimum || size > maximum {
		return newSizeError(subject, size, minimum, maximum)
	}
	return nil
}

// newSizeError is separate so that validateSize, which runs for each field, is inlined.
func newSizeError(subject string, size, minimum, maximum int) error {
	return fmt.Errorf("%s is %d, expected %d to %d: %w", subject, size, minimum, maximum, ErrInvalid)
}

// ValidateKey checks the length of a row key.
func ValidateKey(key []byte) error {
	return validateSize("row key length", len(key), 1, MaxKeyBytes)
}

// ValidateFamily checks the length of a family name.
func ValidateFamily(family []byte) error {
	return validateSize("family name length", len(family), 1, MaxFamilyBytes)
}

func validateColumn(family, qualifier, value []byte) error {
	if err := ValidateFamily(family); err != nil {
		return err
	}
	if err := validateSize("qualifier length", len(qualifier), 0, MaxQualifierBytes); err != nil {
		return err
	}
	return validateSize("value length", len(value), 0, MaxValueBytes)
}
