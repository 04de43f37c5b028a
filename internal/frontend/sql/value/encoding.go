package value

import (
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
)

// An Encoding is a client's character set of one byte a character. Nil is UTF-8, which needs no conversion.
type Encoding struct {
	// Name is PostgreSQL's.
	Name  string
	table *charmap.Charmap
}

// Encodings holds those that psql takes from a Windows console or a Latin-1 locale, by name.
var Encodings = func() map[string]*Encoding {
	encodings := map[string]*Encoding{}
	for name, table := range map[string]*charmap.Charmap{
		"WIN1250": charmap.Windows1250, "WIN1251": charmap.Windows1251, "WIN1252": charmap.Windows1252, "WIN1253": charmap.Windows1253,
		"WIN1254": charmap.Windows1254, "WIN1256": charmap.Windows1256, "WIN1257": charmap.Windows1257, "WIN1258": charmap.Windows1258,
		"WIN866": charmap.CodePage866, "WIN874": charmap.Windows874, "LATIN1": charmap.ISO8859_1,
	} {
		encodings[name] = &Encoding{name, table}
	}
	return encodings
}()

// DecodeText converts text from the client to UTF-8.
func (e *Encoding) DecodeText(text string) string {
	if e == nil {
		return text
	}
	decoded := make([]byte, 0, len(text))
	for _, code := range []byte(text) {
		character := e.table.DecodeByte(code)
		if character == utf8.RuneError {
			panic(Errorf(UntranslatableCharacter, "the byte %#x is no character of client_encoding %s", code, e.Name))
		}
		decoded = utf8.AppendRune(decoded, character)
	}
	return string(decoded)
}

// EncodeSuffix converts buffer[start:] from UTF-8 in place, and returns the shortened buffer.
func (e *Encoding) EncodeSuffix(buffer []byte, start int) []byte {
	if e == nil {
		return buffer
	}
	encoded := buffer[:start]
	for rest := buffer[start:]; len(rest) > 0; {
		character, byteCount := utf8.DecodeRune(rest)
		code, isDefined := e.table.EncodeRune(character)
		if !isDefined {
			panic(Errorf(UntranslatableCharacter, "the character %U has no equivalent in client_encoding %s; set that to UTF8", character, e.Name))
		}
		encoded, rest = append(encoded, code), rest[byteCount:]
	}
	return encoded
}

// EncodeMessage converts message from UTF-8, with a question mark for each character that the encoding lacks.
func (e *Encoding) EncodeMessage(message string) string {
	if e == nil {
		return message
	}
	return string(e.EncodeSuffix([]byte(strings.Map(func(character rune) rune {
		if _, isDefined := e.table.EncodeRune(character); !isDefined {
			return '?'
		}
		return character
	}, message)), 0))
}
