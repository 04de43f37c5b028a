package bulk

import (
	"bufio"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

func encodeUTF16(text string) string {
	encoded, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	return encoded
}

func TestUndecodableBytesAreRefused(t *testing.T) {
	const refusal = "error: line 2 has bytes that are not valid"
	complete, longPrefix := encodeUTF16("id,x\n1,234"), "id,x\n"+strings.Repeat("1,2\n", sampleBytes)
	for _, testCase := range []struct{ input, encoding, expected string }{
		{complete, "", "1 m:x=234"},
		{complete, "shift_jis", "1 m:x=234"},
		{complete[:len(complete)-1], "", refusal},
		{complete + "\x00\xd8", "", refusal},
		{complete[2:] + "\x00\xdc5\x00", "utf-16le", refusal},
		{"id,x\n1,\xf0\x40", "shift_jis", refusal},
		{"id,x\n1,M\xfcller", "euc-kr", refusal},
		{"id,x\n1,\x81", "windows-1252", refusal},
		{"id,x\n1,\x84\x31\xa4\x37\x81", "gb18030", refusal},
		{longPrefix + "1,\xf0\x40\n", "shift_jis", "error: has bytes that are not valid"},
		{`{"id":1,"x":"2"}` + "\n" + `{"id":2,"x":"` + "\xf0\x40" + `"}`, "shift_jis", refusal},
	} {
		requireOutcome(t, testCase.input, ImportOptions{Encoding: testCase.encoding}, testCase.expected)
	}
}

// FuzzUTF16 requires that decoding loses nothing, and refuses no valid text, also with U+FFFD.
func FuzzUTF16(f *testing.F) {
	for _, seed := range []string{"", "a\x00\xfd\xff", "a", "\x00\xd8\x00\xdc", "\xfd\xff\x00\xd8", strings.Repeat("\xfd\xff\x00\xd8\x00\xdc", 3000)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, units string) {
		input := encodeUTF16("a") + units
		text, err := openText(bufio.NewReader(strings.NewReader(input)), "")
		require.NoError(t, err)
		decoded, err := io.ReadAll(text)
		replaced, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewDecoder().String(input)
		if require.Equal(t, encodeUTF16(replaced) == input, err == nil); err == nil {
			require.Equal(t, replaced, string(decoded))
		}
	})
}

func TestControlCharactersOfISO8859AreDecoded(t *testing.T) {
	for name, expected := range map[string]string{"latin1": "€\u0081\u008dü", "ISO-8859-1": "€\u0081\u008dü", "iso-8859-15": "\u0080\u0081\u008dü"} {
		text, err := openText(bufio.NewReader(strings.NewReader(strings.Repeat("\x80\x81\x8d\xfc", 3000))), name)
		require.NoError(t, err)
		decoded, err := io.ReadAll(text)
		require.NoError(t, err)
		require.Equal(t, strings.Repeat(expected, 3000), string(decoded))
	}
	requireOutcome(t, "id,x\n1,\xa5", ImportOptions{Encoding: "latin3"}, "error: line 2 has bytes that are not valid")
}
