package bulk

import (
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// formulaPrefixes are the characters with which a spreadsheet formula can begin.
const formulaPrefixes = "=+-@"

var (
	negativeNumberPattern = regexp.MustCompile(`^-\d+(\.\d+)?([eE][-+]?\d+)?$`)
	// embeddedFormulaPattern matches what becomes a formula if a spreadsheet
	// splits the file at another delimiter than ours.
	embeddedFormulaPattern = regexp.MustCompile(`[,;\t\n][\s"]*[-=+@]`)
)

// EscapeField returns a CSV field that a spreadsheet does not evaluate, and that
// unescapeField maps back to value:
//
//	=SUM(A1)  ->  '=SUM(A1)
//	\xff      ->  '"\xff"    also empty, padded and already escaped values
func EscapeField(value string) string {
	if isOrdinaryWord(value) {
		return value
	}
	return escapeAnyField(value)
}

// isOrdinaryWord is a fast test for most fields that need no escape: visible ASCII without a comma,
// semicolon or apostrophe, that starts no formula.
func isOrdinaryWord(value string) bool {
	for index := range len(value) {
		if character := value[index]; character <= ' ' || character > '~' || character == ',' || character == ';' || character == '\'' {
			return false
		}
	}
	return value != "" && strings.IndexByte(formulaPrefixes, value[0]) < 0
}

func escapeAnyField(value string) string {
	switch {
	case value == "" || !isPlainText(value) || strings.TrimSpace(value) != value || unescapeField(value) != value || strings.HasPrefix(value, byteOrderMark) ||
		(strings.ContainsAny(value, ",;\t\n") && embeddedFormulaPattern.MatchString(value)):
		return quoteField(value)
	case strings.IndexByte(formulaPrefixes, value[0]) >= 0 && !negativeNumberPattern.MatchString(value):
		return "'" + value
	default:
		return value
	}
}

func quoteField(value string) string {
	return "'" + strings.ReplaceAll(strings.ReplaceAll(strconv.Quote(value), ";", `\x3b`), ",", `\x2c`)
}

func isPlainText(value string) bool {
	return !strings.ContainsFunc(value, func(r rune) bool {
		return r == utf8.RuneError || (unicode.IsControl(r) && r != '\n' && r != '\t')
	})
}

// unescapeField changes only what EscapeField can produce, so that a name such
// as 's-Hertogenbosch keeps its apostrophe.
func unescapeField(text string) string {
	if len(text) < 2 || text[0] != '\'' {
		return text
	}
	if strings.IndexByte(formulaPrefixes, text[1]) >= 0 {
		return text[1:]
	}
	if value, err := strconv.Unquote(text[1:]); err == nil && text[1] == '"' {
		return value
	}
	return text
}
