package function

import (
	"regexp"
	"regexp/syntax"
	"strings"
	"unicode/utf8"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

const (
	maxPatternBytes = 1000
	// instructionBytes covers an instruction of a compiled pattern, and its state in a match.
	instructionBytes = 160
	// maxPatternCacheBytes bounds a statement's compiled patterns, unless there is only one.
	maxPatternCacheBytes = 16 << 20
	// maxUncheckedStepCount bounds a match that does not check for a cancellation.
	maxUncheckedStepCount = 4 << 20
)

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

// countInstructions returns an upper bound of the size of tree's program, which nested repetitions multiply.
func countInstructions(tree *syntax.Regexp) int {
	count := 1 + len(tree.Sub)
	if tree.Op == syntax.OpLiteral {
		count = len(tree.Rune)
	}
	for _, operand := range tree.Sub {
		count += countInstructions(operand)
	}
	return count * max(1, tree.Min, tree.Max)
}

// compilePattern reserves the memory of the program, and of a match, before it is built.
func compilePattern(c *value.Context, key [2]string, translate func(pattern string) string) value.Pattern {
	if len(key[1]) > maxPatternBytes {
		panic(value.Errorf(value.ProgramLimitExceeded, "a pattern of %d bytes exceeds the limit of %d", len(key[1]), maxPatternBytes))
	}
	expression := "(?s)" + translate(key[1])
	tree, err := syntax.Parse(expression, syntax.Perl)
	if err != nil {
		panic(value.WrapError(value.InvalidRegularExpression, err))
	}
	pattern := value.Pattern{InstructionCount: countInstructions(tree)}
	// For a program of under 1,000 instructions, package regexp may copy the pattern's character classes into each of them.
	byteCount := instructionBytes*pattern.InstructionCount + 8*len(key[1])*min(pattern.InstructionCount, 1000)
	if len(c.Patterns) == 0 || len(c.Patterns) >= 64 || c.PatternBytes+byteCount > maxPatternCacheBytes {
		c.Memory.ReserveBytes(-c.PatternBytes)
		c.Patterns, c.PatternBytes = map[[2]string]value.Pattern{}, 0
	}
	c.PatternBytes += byteCount
	c.Memory.ReserveBytes(byteCount)
	if pattern.Regexp, err = regexp.Compile(expression); err != nil {
		panic(value.WrapError(value.InvalidRegularExpression, err))
	}
	c.Patterns[key] = pattern
	return pattern
}

// A cancelableReader supplies the text of a long match.
type cancelableReader struct {
	c    *value.Context
	text *strings.Reader
}

func (r cancelableReader) ReadRune() (character rune, byteCount int, err error) {
	r.c.CheckCanceled()
	return r.text.ReadRune()
}

func matchPattern(c *value.Context, pattern value.Pattern, text string) bool {
	if len(text)*pattern.InstructionCount <= maxUncheckedStepCount {
		return pattern.MatchString(text)
	}
	return pattern.MatchReader(cancelableReader{c, strings.NewReader(text)})
}

func defineMatch(operator string, compile func(pattern string) string, normalize func(text string) string) {
	for name, expected := range map[string]bool{operator: true, "!" + operator: false} {
		Define(name, value.Boolean, func(c *value.Context, a []value.Value) value.Value {
			key := [2]string{operator, a[1].GetText()}
			pattern, isCached := c.Patterns[key]
			if !isCached {
				pattern = compilePattern(c, key, compile)
			}
			return value.NewBoolean(matchPattern(c, pattern, normalize(a[0].GetText())) == expected)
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
