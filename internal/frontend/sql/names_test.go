package sql

import (
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
)

func FuzzSplitName(f *testing.F) {
	for _, text := range []string{"time", `a"b`, `Public . "Meter-Sites"`, "a.", `""`, "ä$1"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		require.NotContains(t, SplitName(text), "")
		if text != "" && utf8.ValidString(text) {
			require.Equal(t, []string{"public", text}, SplitName("PUBLIC."+QuoteName(text)))
		}
	})
}
