package function

import (
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

// maxPatternBytes bounds the memory of a compiled pattern.
const maxPatternBytes = 1000

const (
	escapeText      = `\\[dswDSW[:punct:] ]`
	bracketItemText = `\[:(?:alnum|alpha|digit|lower|punct|space|upper|xdigit):\]|\\[dw[:punct:]]|[^][\\^-](?:-[^][\\-])?`
	repetitionText  = `(?:[*+?]|\{[1-9]?\d(?:,|,[1-9]?\d)?\})\??`
)

var (
	// portablePattern matches the regular expressions that RE2 either refuses or reads as PostgreSQL does, except for \s and \S.
	portablePattern = regexp.MustCompile(`^(?:\(\?:|[(|^$]|(?:[^[\\(|^${*+?]|` + escapeText + `|\[\^?-?(?:` + bracketItemText + `)+-?\])(?:` + repetitionText + `)?)*$`)
	// spaceReplacer adds the vertical tab, which RE2 does not count as a space.
	spaceReplacer = strings.NewReplacer(`\\`, `\\`, `\s`, `[[:space:]]`, `\S`, `[^[:space:]]`)
)

func translateRegularExpression(pattern string) string {
	if !portablePattern.MatchString(pattern) {
		panic(value.Unsupportedf("the regular expression %.100q", pattern))
	}
	return spaceReplacer.Replace(pattern)
}

func translateLikePattern(pattern string) string {
	var translation strings.Builder
	isEscaped := false
	for _, character := range pattern {
		switch {
		case isEscaped || !strings.ContainsRune(`\%_`, character):
			translation.WriteString(regexp.QuoteMeta(string(character)))
		case character == '%':
			translation.WriteString(".*")
		case character == '_':
			translation.WriteString(".")
		}
		isEscaped = !isEscaped && character == '\\'
	}
	if isEscaped {
		panic(value.Errorf(value.InvalidEscapeSequence, "LIKE pattern must not end with escape character"))
	}
	return "^" + translation.String() + "$"
}

// replaceEscape rewrites a LIKE pattern for the backslash as its escape character.
func replaceEscape(pattern string, a []value.Value) string {
	escape := a[1].GetText()
	if utf8.RuneCountInString(escape) > 1 {
		panic(value.Errorf(value.InvalidEscapeSequence, "invalid escape string %.100q, expected at most one character", escape))
	}
	var rewritten strings.Builder
	isEscaped := false
	for _, character := range pattern {
		startsEscape := !isEscaped && string(character) == escape
		if startsEscape || !isEscaped && character == '\\' {
			rewritten.WriteByte('\\')
		}
		if isEscaped = startsEscape; !isEscaped {
			rewritten.WriteRune(character)
		}
	}
	return rewritten.String()
}

func defineMatch(operator string, compile func(pattern string) string, normalize func(text string) string) {
	for name, expected := range map[string]bool{operator: true, "!" + operator: false} {
		Define(name, value.Boolean, func(c *value.Context, a []value.Value) value.Value {
			key := [2]string{operator, a[1].GetText()}
			checkSearchCost(a[0].GetText(), key[1])
			compiled := c.Patterns[key]
			if compiled == nil {
				if len(key[1]) > maxPatternBytes {
					panic(value.Errorf(value.ProgramLimitExceeded, "a pattern of %d bytes exceeds the limit of %d", len(key[1]), maxPatternBytes))
				}
				var err error
				if compiled, err = regexp.Compile("(?s)" + compile(key[1])); err != nil {
					panic(value.WrapError(value.InvalidRegularExpression, err))
				}
				if len(c.Patterns) == 0 || len(c.Patterns) >= 64 {
					c.Patterns = map[[2]string]*regexp.Regexp{}
				}
				c.Patterns[key] = compiled
			}
			return value.NewBoolean(compiled.MatchString(normalize(a[0].GetText())) == expected)
		}, value.Text, value.Text)
	}
}

func init() {
	keepCase := func(text string) string { return text }
	lowerCase := func(text string) string { return shiftLetters(text, 'A', 'a') }
	defineMatch("~", translateRegularExpression, keepCase)
	// RE2 also folds letters outside ASCII, among them the Kelvin sign and the long s to k and s.
	defineMatch("~*", func(pattern string) string {
		value.RefuseIf(utf8.RuneCountInString(pattern) < len(pattern), "~* with a character outside ASCII")
		return "(?i)" + translateRegularExpression(pattern)
	}, strings.NewReplacer("\u212a", "\ufffd", "\u017f", "\ufffd").Replace)
	defineMatch("~~", translateLikePattern, keepCase)
	defineMatch("~~*", func(pattern string) string { return translateLikePattern(lowerCase(pattern)) }, lowerCase)
	defineText("like_escape", replaceEscape, value.Text)
}
