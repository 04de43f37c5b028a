package columnar

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzSuffixRange checks that a range is exactly that of its valid keys, in any order.
func FuzzSuffixRange(f *testing.F) {
	f.Add([]byte("a#1700000500 a#1700000450 a#1700000950 b#1700000700 b#1700000999 b#1700000400 b#17000000x0 b#1700000100 b#status 7"))
	f.Add([]byte("status 00af1234 00af12c4 00af0999 00af:000 00af9000"))
	f.Add([]byte("m2026-03-05T10:00:00Z m2026-01-05T10:00:00Z m2026-05-05T10:00:00Z m2026-05-06T10:00:00Z m2026-13-01T00:00:00Z m2026-07-01T00:00:00Z"))
	f.Fuzz(func(t *testing.T, text []byte) {
		var builder SuffixRangeBuilder
		var expected SuffixRange
		for key := range bytes.FieldsSeq(text) {
			if builder.AddKey(key); expected.Format == NoSuffix {
				expected = NewSuffixRange(key, key)
			} else if number, isValid := expected.Format.parseKey(key); isValid {
				expected.Lowest, expected.Highest = min(expected.Lowest, number), max(expected.Highest, number)
			}
		}
		if expected.Format == binarySuffix {
			expected = SuffixRange{}
		}
		require.Equal(t, expected, builder.GetRange())
	})
}
