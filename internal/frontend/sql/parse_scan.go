package sql

import (
	"regexp"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

type tokenKind uint8

const (
	endToken tokenKind = iota
	// wordToken is a keyword or a name without quotes.
	wordToken
	quotedNameToken
	stringToken
	numberToken
	parameterToken
	symbolToken
)

const (
	maxNameBytes = 63
	// maxOperatorBytes bounds the time for a run of operator characters, which is scanned again for each + or - in it.
	maxOperatorBytes   = 32
	operatorCharacters = "+-*/<>=~!@#%^&|`?"
)

// A token's text is its value: a word in lower case, a string or a quoted name without quotes and escapes.
type token struct {
	kind tokenKind
	text string
}

// isSyntax reports whether t is the keyword or symbol text.
func (t token) isSyntax(text string) bool {
	return t.text == text && (t.kind == wordToken || t.kind == symbolToken)
}

// format returns the plainest spelling of t.
func (t token) format() string {
	switch t.kind {
	case quotedNameToken:
		return `"` + strings.ReplaceAll(t.text, `"`, `""`) + `"`
	case stringToken:
		return "'" + strings.ReplaceAll(t.text, "'", "''") + "'"
	case parameterToken:
		return "$" + t.text
	}
	return t.text
}

// A scanner splits text by the lexical rules of PostgreSQL 15. A copy continues independently.
type scanner struct {
	// rest follows the last token, and fromToken starts with it.
	rest, fromToken string
}

var (
	exponentPattern        = regexp.MustCompile(`^[eE][-+]?\d+`)
	extendedEscapePattern  = regexp.MustCompile(`(?s)''|(\\u[[:xdigit:]]{4}|\\U[[:xdigit:]]{8})+|\\[0-7]{1,3}|\\x[[:xdigit:]]{1,2}|\\.`)
	unicodeEscapePattern   = regexp.MustCompile(`(?s)(\\[[:xdigit:]]{4}|\\\+[[:xdigit:]]{6})+|\\.?`)
	dollarDelimiterPattern = regexp.MustCompile(`^\$([a-zA-Z_[:^ascii:]][\w[:^ascii:]]*)?\$`)
)

func isDigit(character rune) bool { return character >= '0' && character <= '9' }

func isSpace(character rune) bool {
	return character == ' ' || character >= '\t' && character <= '\r' && character != '\v'
}

func isLetter(character rune) bool {
	return character >= utf8.RuneSelf || character == '_' || character|0x20 >= 'a' && character|0x20 <= 'z'
}

func convertToLower(character rune) rune {
	if character >= 'A' && character <= 'Z' {
		return character | 0x20
	}
	return character
}

// requireShortName refuses a name that PostgreSQL would truncate. Stored names can be longer, so it might then be another's.
func requireShortName(name string) string {
	refuseIf(len(name) > maxNameBytes, "a name of more than 63 bytes")
	return name
}

// skipSpace removes white space and the comments that end with their line.
func skipSpace(text string) string {
	for text = strings.TrimLeftFunc(text, isSpace); strings.HasPrefix(text, "--"); text = strings.TrimLeftFunc(text, isSpace) {
		text = strings.TrimLeftFunc(text, func(character rune) bool { return character != '\n' && character != '\r' })
	}
	return text
}

func (s *scanner) readBytes(byteCount int) (text string) {
	text, s.rest = s.rest[:byteCount], s.rest[byteCount:]
	return text
}

func (s *scanner) readWhile(isIncluded func(rune) bool) string {
	return s.readBytes(len(s.rest) - len(strings.TrimLeftFunc(s.rest, isIncluded)))
}

func (s *scanner) requireTermination(isTerminated bool) {
	if !isTerminated {
		panic(value.Errorf(value.SyntaxError, "unterminated string, name or comment at %.40q", s.fromToken))
	}
}

func (s *scanner) skipComments() {
	for s.rest = skipSpace(s.rest); strings.HasPrefix(s.rest, "/*"); s.rest = skipSpace(s.rest) {
		s.fromToken, s.rest = s.rest, s.rest[2:]
		for depth := 1; depth > 0; {
			s.requireTermination(len(s.rest) >= 2)
			switch s.rest[:2] {
			case "/*":
				depth, s.rest = depth+1, s.rest[2:]
			case "*/":
				depth, s.rest = depth-1, s.rest[2:]
			default:
				s.rest = s.rest[1:]
			}
		}
	}
	s.fromToken = s.rest
}

func (s *scanner) readToken() token {
	if s.skipComments(); s.rest == "" {
		return token{}
	}
	var lookahead [3]byte
	copy(lookahead[:], s.rest)
	first, second := convertToLower(rune(lookahead[0])), rune(lookahead[1])
	switch {
	case first == '\'' || first == '"':
		return s.readQuoted(false, false)
	case first == 'e' && second == '\'':
		s.readBytes(1)
		return s.readQuoted(true, false)
	case first == 'u' && second == '&' && (lookahead[2] == '\'' || lookahead[2] == '"'):
		s.readBytes(2)
		return s.readQuoted(false, true)
	case isLetter(first):
		word := s.readWhile(func(character rune) bool { return isLetter(character) || isDigit(character) || character == '$' })
		return token{wordToken, requireShortName(strings.Map(convertToLower, word))}
	case isDigit(first) || first == '.' && isDigit(second):
		return s.readNumber()
	case first == '$' && isDigit(second):
		s.readBytes(1)
		return s.finishNumber(parameterToken, s.readWhile(isDigit))
	case first == '$' && dollarDelimiterPattern.MatchString(s.rest):
		delimiter := s.readBytes(len(dollarDelimiterPattern.FindString(s.rest)))
		content, rest, isTerminated := strings.Cut(s.rest, delimiter)
		s.requireTermination(isTerminated)
		s.rest = rest
		return token{stringToken, content}
	case first == ':' && (second == ':' || second == '=') || first == '.' && second == '.':
		return token{symbolToken, s.readBytes(2)}
	case strings.ContainsRune("()[],;:.", first):
		return token{symbolToken, s.readBytes(1)}
	case strings.ContainsRune(operatorCharacters, first):
		return s.readOperator()
	}
	panic(value.Errorf(value.SyntaxError, "syntax error at %.40q", s.rest))
}

func (s *scanner) readNumber() token {
	if s.readWhile(isDigit); strings.HasPrefix(s.rest, ".") {
		s.readBytes(1)
		s.readWhile(isDigit)
	}
	if s.rest != "" && isLetter(rune(s.rest[0])) {
		s.readBytes(len(exponentPattern.FindString(s.rest)))
	}
	return s.finishNumber(numberToken, s.fromToken[:len(s.fromToken)-len(s.rest)])
}

func (s *scanner) finishNumber(kind tokenKind, text string) token {
	refuseIf(s.rest != "" && isLetter(rune(s.rest[0])), "a number with letters or underscores")
	return token{kind, text}
}

func (s *scanner) readOperator() token {
	length := 1
	for length < len(s.rest) && strings.IndexByte(operatorCharacters, s.rest[length]) >= 0 && !strings.HasPrefix(s.rest[length:], "--") && !strings.HasPrefix(s.rest[length:], "/*") {
		if length++; length > maxOperatorBytes {
			panic(value.Errorf(value.StatementTooComplex, "more than %d operator characters follow each other", maxOperatorBytes))
		}
	}
	if !strings.ContainsAny(s.rest[:length], "~!@#%^&|`?") { // Then a final + or - is the sign of the operand.
		length = max(1, len(strings.TrimRight(s.rest[:length], "+-")))
	}
	if operator := s.readBytes(length); operator != "!=" {
		return token{symbolToken, operator}
	}
	return token{symbolToken, "<>"}
}

// readQuoted reads a name in double quotes, or a string with the parts that continue it on later lines.
func (s *scanner) readQuoted(hasBackslashEscapes, hasUnicodeEscapes bool) token {
	quote := s.rest[:1]
	var content strings.Builder
	for {
		end := 1
		for ; end < len(s.rest) && (s.rest[end] != quote[0] || strings.HasPrefix(s.rest[end+1:], quote)); end++ {
			if s.rest[end] == quote[0] || s.rest[end] == '\\' && hasBackslashEscapes {
				end++
			}
		}
		s.requireTermination(end < len(s.rest))
		if part := s.readBytes(end + 1)[1:end]; hasBackslashEscapes {
			content.WriteString(extendedEscapePattern.ReplaceAllStringFunc(part, decodeBackslashEscape))
		} else {
			content.WriteString(strings.ReplaceAll(part, quote+quote, quote))
		}
		next := skipSpace(s.rest)
		if quote != "'" || !strings.HasPrefix(next, "'") || !strings.ContainsAny(s.rest[:len(s.rest)-len(next)], "\n\r") {
			break
		}
		s.rest = next
	}
	text := content.String()
	if hasUnicodeEscapes {
		following := *s
		following.skipComments()
		refuseIf(strings.EqualFold(following.readWhile(isLetter), "uescape"), "UESCAPE")
		text = unicodeEscapePattern.ReplaceAllStringFunc(text, decodeUnicodeEscape)
	}
	if value.Text.Parse(nil, text); quote == "'" {
		return token{stringToken, text}
	}
	return token{quotedNameToken, requireShortName(text)}
}

func decodeBackslashEscape(escape string) string {
	digits, base := escape[1:], 8
	switch index := strings.IndexByte("bfnrt", escape[1]); {
	case index >= 0:
		return "\b\f\n\r\t"[index : index+1]
	case escape[1] == 'u' || escape[1] == 'U':
		return decodeUnicodeEscape(escape)
	case escape[1] == 'x' && len(escape) > 2:
		digits, base = escape[2:], 16
	}
	if number, err := strconv.ParseUint(digits, base, 16); err == nil {
		return string([]byte{byte(number)})
	}
	return escape[1:]
}

// decodeUnicodeEscape takes two backslashes, or a run of code points in which surrogates are paired.
func decodeUnicodeEscape(escapes string) string {
	if escapes == `\\` {
		return `\`
	}
	characters := mapSlice(strings.Split(escapes[1:], `\`), func(escape string) rune {
		if number, err := strconv.ParseInt(strings.TrimLeft(escape, "uU+"), 16, 32); err == nil && len(escape) >= 4 {
			return rune(number)
		}
		return -1
	})
	var decoded []byte
	for ; len(characters) > 0; characters = characters[1:] {
		character := characters[0]
		if len(characters) > 1 && utf16.DecodeRune(character, characters[1]) != utf8.RuneError {
			character, characters = utf16.DecodeRune(character, characters[1]), characters[1:]
		}
		if !utf8.ValidRune(character) {
			panic(value.Errorf(value.SyntaxError, "invalid Unicode escape %.40q", escapes))
		}
		decoded = utf8.AppendRune(decoded, character)
	}
	return string(decoded)
}
