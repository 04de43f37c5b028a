package keytemplate

import (
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
)

func TestParseReturnsParts(t *testing.T) {
	for text, expected := range map[string][]Part{
		"id:10":                     {{Columns: []string{"id"}, Width: 10}, {}},
		"{m:x:}":                    {{Columns: []string{"m:x"}}, {}},
		`{size "}#{a"}`:             {{Columns: []string{`size "`}}, {Literal: "#", Columns: []string{`a"`}}, {}},
		`r/{day+"hh:mm":unixms}/e`:  {{Literal: "r/", Columns: []string{"day", "hh:mm"}, Width: 13, TimeUnit: time.Millisecond}, {Literal: "/e"}},
		`{"{a+b}"+"5"" pipe"}{"c"}`: {{Columns: []string{"{a+b}", `5" pipe`}}, {Columns: []string{"c"}}, {}},
	} {
		parts, err := Parse(text)
		require.NoError(t, err, text)
		require.Equal(t, expected, parts, text)
	}
	for text, expectedMessage := range map[string]string{"{a": "unmatched", "{a}}": "unmatched", "{}": "empty", "{hh:mm}": "can be quoted", "{a:65}": "1 to 64"} {
		_, err := Parse(text)
		require.ErrorContains(t, err, expectedMessage, text)
	}
}

func TestPlusJoinsColumnsOnlyIfTheyExist(t *testing.T) {
	names := []string{"day", "t (UTC+1)", "A+", "a", "b", "a+b"}
	for text, expected := range map[string][]string{"day+t (UTC+1)": {"day", "t (UTC+1)"}, "A+": {"A+"}, "a+b": {"a", "b"}, "day+x": {"day", "x"}} {
		require.Equal(t, expected, Part{Columns: ParseColumns(text)}.JoinColumns(func(name string) bool { return slices.Contains(names, name) }).Columns)
	}
}

func FuzzQuotedNamesRoundTrip(f *testing.F) {
	f.Add(`{a+"b":unix}`, `c"}`)
	f.Add("0", "+0")
	f.Fuzz(func(t *testing.T, first, second string) {
		if parts, err := Parse(first); err == nil {
			require.Empty(t, parts[len(parts)-1].Columns)
		}
		if first == "" || second == "" || !utf8.ValidString(first) || !utf8.ValidString(second) {
			return
		}
		quoteName := func(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }
		parts, err := Parse("{" + quoteName(first) + "+" + quoteName(second) + "}#{" + quoteName(second) + ":7}")
		require.NoError(t, err)
		require.Equal(t, []Part{{Columns: []string{first, second}}, {Literal: "#", Columns: []string{second}, Width: 7}, {}}, parts)
	})
}
