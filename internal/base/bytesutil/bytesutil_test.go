package bytesutil

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAppendEqualsTheBuiltIn(t *testing.T) {
	content := make([]byte, 6*StepBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	lengths := []int{0, 1, StepBytes, StepBytes + 1, 3 * StepBytes}
	for _, bufferBytes := range lengths {
		for _, dataBytes := range lengths {
			buffer, data := slices.Clip(bytes.Clone(content[:bufferBytes])), content[bufferBytes:][:dataBytes]
			require.True(t, bytes.Equal(content[:bufferBytes+dataBytes], Append(buffer, data)))
			grown := Grow(buffer, dataBytes)
			require.True(t, bytes.Equal(buffer, grown))
			require.GreaterOrEqual(t, cap(grown), bufferBytes+dataBytes)
		}
	}
}
