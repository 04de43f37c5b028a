package bulk

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"regexp"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

var encodingsByMark = map[string]string{byteOrderMark: "utf-8", "\xff\xfe": "utf-16le", "\xfe\xff": "utf-16be"}

// openText returns text decoded from its byte-order mark's encoding or the named one. Without either, or
// as UTF-8, which the parsers validate, the bytes are unchanged. A read fails at bytes that the encoding lacks.
func openText(text *bufio.Reader, encodingName string) (io.Reader, error) {
	if _, err := htmlindex.Get(encodingName); err != nil && encodingName != "" {
		return nil, fmt.Errorf("--encoding %q: %w", encodingName, err)
	}
	prefix, err := text.Peek(len(byteOrderMark))
	if err != nil && err != io.EOF {
		return nil, err
	}
	for mark, name := range encodingsByMark {
		if bytes.HasPrefix(prefix, []byte(mark)) {
			_, _ = text.Discard(len(mark)) // It is buffered.
			encodingName = name
		}
	}
	selected, _ := htmlindex.Get(encodingName)
	if selected == nil || selected == unicode.UTF8 {
		return text, nil
	}
	decoder := &strictDecoder{Transformer: selected.NewDecoder(), encoding: selected, name: encodingName}
	if table, isSingleByte := selected.(*charmap.Charmap); isSingleByte && isoNamePattern.MatchString(encodingName) {
		decoder.Transformer = isoDecoder{table: table}
	}
	return transform.NewReader(text, decoder), nil
}

var isoNamePattern = regexp.MustCompile(`(?i)iso|latin|^l\d`)

// An isoDecoder adds the control characters from 0x80 to 0x9f that ISO 8859 has and its table lacks.
type isoDecoder struct {
	transform.NopResetter
	table *charmap.Charmap
}

func (d isoDecoder) Transform(output, input []byte, _ bool) (outputCount, inputCount int, _ error) {
	for index, code := range input {
		character := d.table.DecodeByte(code)
		if character == utf8.RuneError && code <= 0x9f {
			character = rune(code)
		}
		if outputCount+utf8.RuneLen(character) > len(output) {
			return outputCount, index, transform.ErrShortDst
		}
		outputCount += utf8.EncodeRune(output[outputCount:], character)
	}
	return outputCount, len(input), nil
}

// A strictDecoder fails where its Transformer replaces invalid input by U+FFFD.
type strictDecoder struct {
	transform.Transformer
	encoding  encoding.Encoding
	name      string
	lineCount int
}

func (d *strictDecoder) Transform(output, input []byte, isAtEnd bool) (outputCount, inputCount int, err error) {
	outputCount, inputCount, err = d.Transformer.Transform(output, input, isAtEnd)
	decoded := output[:outputCount]
	if before, _, hasReplacement := bytes.Cut(decoded, []byte(string(utf8.RuneError))); hasReplacement {
		// UTF-16 and GB 18030 can have that character itself.
		if encoded, err := d.encoding.NewEncoder().Bytes(decoded); err != nil || !bytes.Equal(encoded, input[:inputCount]) {
			return 0, 0, fmt.Errorf("line %d has bytes that are not valid in the encoding %s; check --encoding, and that the file is complete",
				d.lineCount+bytes.Count(before, []byte("\n"))+1, d.name)
		}
	}
	d.lineCount += bytes.Count(decoded, []byte("\n"))
	return outputCount, inputCount, err
}
