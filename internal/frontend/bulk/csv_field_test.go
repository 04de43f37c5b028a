package bulk

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOrdinaryWordsNeedNoEscape(t *testing.T) {
	require.True(t, isOrdinaryWord("0000000042#1799160300"))
	for pair := range 1 << 16 {
		for _, value := range [...]string{string([]byte{byte(pair), byte(pair >> 8)}), string([]byte{'a', byte(pair), byte(pair >> 8), '1'})} {
			if EscapeField(value) != escapeAnyField(value) {
				t.Fatalf("value=%q: EscapeField returned %q, expected %q", value, EscapeField(value), escapeAnyField(value))
			}
		}
	}
}
