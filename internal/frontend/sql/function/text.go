package function

import (
	"math"
	"strings"
	"unicode/utf8"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

// MaxTextBytes limits a text that a function builds.
const MaxTextBytes = 16 << 20

func checkTextBytes(byteCount int64) {
	if byteCount > MaxTextBytes {
		panic(value.Errorf(value.ProgramLimitExceeded, "a text of %d bytes exceeds the limit of %d", byteCount, MaxTextBytes))
	}
}

// checkSearchCost bounds the time of one search for a set of characters, which cannot be canceled.
func checkSearchCost(text, pattern string) {
	if len(text)*len(pattern) > 4*MaxTextBytes {
		panic(value.Errorf(value.ProgramLimitExceeded, "a text of %d bytes is too long to search for %d bytes", len(text), len(pattern)))
	}
}

func countCharacters(v value.Value) int64 { return int64(utf8.RuneCountInString(v.GetText())) }

// shiftLetters changes the case of ASCII letters only, as the collation "C" does.
func shiftLetters(text string, from, to rune) string {
	return strings.Map(func(character rune) rune {
		if character >= from && character < from+26 {
			return character - from + to
		}
		return character
	}, text)
}

func joinTexts(values []value.Value, separator string) string {
	var texts []string
	byteCount := -len(separator)
	for _, v := range values {
		if !v.IsNull() {
			texts, byteCount = append(texts, v.GetText()), byteCount+len(separator)+len(v.GetText())
		}
	}
	checkTextBytes(int64(byteCount))
	return strings.Join(texts, separator)
}

func quoteLiteral(text string) string {
	prefix, backslashCount := "'", strings.Count(text, `\`)
	if backslashCount > 0 {
		prefix = "E'"
	}
	checkTextBytes(int64(len(text) + backslashCount + strings.Count(text, "'")))
	return prefix + strings.ReplaceAll(strings.ReplaceAll(text, `\`, `\\`), "'", "''") + "'"
}

func defineText(names string, compute func(text string, a []value.Value) string, furtherParameters ...*value.Type) {
	Define(names, value.Text, func(_ *value.Context, a []value.Value) value.Value {
		return value.NewSubstring(compute(a[0].GetText(), a), a[0].GetText())
	}, append([]*value.Type{value.Text}, furtherParameters...)...)
}

func init() {
	text, integer := value.Text, value.Int4
	defineText("||", func(_ string, a []value.Value) string { return joinTexts(a, "") }, text)
	defineText("quote_literal", func(s string, _ []value.Value) string { return quoteLiteral(s) })
	defineText("lower", func(s string, _ []value.Value) string { return shiftLetters(s, 'A', 'a') })
	defineText("upper", func(s string, _ []value.Value) string { return shiftLetters(s, 'a', 'A') })
	for name, trim := range map[string]func(string, string) string{"btrim": strings.Trim, "ltrim": strings.TrimLeft, "rtrim": strings.TrimRight} {
		defineText(name, func(s string, _ []value.Value) string { return trim(s, " ") })
		defineText(name, func(s string, a []value.Value) string {
			checkSearchCost(s, a[1].GetText())
			return trim(s, a[1].GetText())
		}, text)
	}
	defineText("substring substr", func(s string, a []value.Value) string { return sliceCharacters(s, a[1].GetInteger()-1, math.MaxInt64) }, integer)
	defineText("substring substr", func(s string, a []value.Value) string {
		if a[2].GetInteger() < 0 {
			panic(value.Errorf(value.SubstringError, "negative substring length not allowed"))
		}
		return sliceCharacters(s, a[1].GetInteger()-1, a[1].GetInteger()-1+a[2].GetInteger())
	}, integer, integer)
	Define("substring", text, nil, text, text)
	Define("substring", text, nil, text, text, text)
	countKept := func(a []value.Value) int64 {
		if a[1].GetInteger() < 0 {
			return countCharacters(a[0]) + a[1].GetInteger()
		}
		return a[1].GetInteger()
	}
	defineText("left", func(s string, a []value.Value) string { return sliceCharacters(s, 0, countKept(a)) }, integer)
	defineText("right", func(s string, a []value.Value) string {
		return sliceCharacters(s, countCharacters(a[0])-countKept(a), math.MaxInt64)
	}, integer)
	defineText("replace", replaceText, text, text)
	defineText("split_part", splitPart, text, integer)
	defineText("repeat", func(s string, a []value.Value) string { return repeatText(s, a[1].GetInteger()) }, integer)
	for _, parameters := range [][]*value.Type{{integer}, {integer, text}} {
		defineText("lpad", func(s string, a []value.Value) string {
			return buildPadding(a) + sliceCharacters(s, 0, a[1].GetInteger())
		}, parameters...)
		defineText("rpad", func(s string, a []value.Value) string {
			return sliceCharacters(s, 0, a[1].GetInteger()) + buildPadding(a)
		}, parameters...)
	}
	Define("length char_length character_length", integer, func(_ *value.Context, a []value.Value) value.Value { return value.NewInteger(countCharacters(a[0])) }, text)
	countBytes := func(_ *value.Context, a []value.Value) value.Value {
		return value.NewInteger(int64(len(a[0].GetText())))
	}
	Define("octet_length", integer, countBytes, text)
	Define("length octet_length", integer, countBytes, value.Bytea)
	Define("position strpos", integer, func(_ *value.Context, a []value.Value) value.Value {
		if before, _, isFound := strings.Cut(a[0].GetText(), a[1].GetText()); isFound {
			return value.NewInteger(int64(utf8.RuneCountInString(before)) + 1)
		}
		return value.NewInteger(0)
	}, text, text)
	Define("starts_with", value.Boolean, func(_ *value.Context, a []value.Value) value.Value {
		return value.NewBoolean(strings.HasPrefix(a[0].GetText(), a[1].GetText()))
	}, text, text)
	Register(Function{Name: "concat", Parameters: []*value.Type{AnyFormatted}, Result: text, IsVariadic: true, AcceptsNulls: true,
		Call: func(_ *value.Context, a []value.Value) value.Value { return value.NewText(joinTexts(a, "")) }})
	Register(Function{Name: "concat_ws", Parameters: []*value.Type{text, AnyFormatted}, Result: text, IsVariadic: true, AcceptsNulls: true,
		Call: func(_ *value.Context, a []value.Value) value.Value {
			if a[0].IsNull() {
				return value.Null
			}
			return value.NewText(joinTexts(a[1:], a[0].GetText()))
		}})
	Define("current_setting", text, func(c *value.Context, a []value.Value) value.Value {
		setting, exists := c.Session.GetSetting(a[0].GetText())
		if !exists {
			panic(value.Unsupportedf("configuration parameter %.64q", a[0].GetText()))
		}
		return value.NewText(setting)
	}, text)
	// asyncpg turns jit off before it looks up a type.
	Register(Function{Name: "set_config", Parameters: []*value.Type{text, text, value.Boolean}, Result: text, AcceptsNulls: true,
		Call: func(_ *value.Context, a []value.Value) value.Value {
			value.RefuseIf(a[0].GetText() != "jit" || a[1].GetText() != "off", "set_config of anything but jit=off")
			return a[1]
		}})
}

func repeatText(text string, count int64) string {
	checkTextBytes(int64(len(text)) * count)
	return strings.Repeat(text, int(max(count, 0)))
}

// buildPadding takes the arguments of lpad.
func buildPadding(a []value.Value) string {
	fill, missingCount := value.NewText(" "), a[1].GetInteger()-countCharacters(a[0])
	if len(a) == 3 {
		fill = a[2]
	}
	return strings.Clone(sliceCharacters(repeatText(fill.GetText(), missingCount/max(countCharacters(fill), 1)+1), 0, missingCount))
}

func replaceText(text string, a []value.Value) string {
	if a[1].GetText() == "" {
		return text
	}
	checkTextBytes(int64(len(text) + strings.Count(text, a[1].GetText())*(len(a[2].GetText())-len(a[1].GetText()))))
	return strings.ReplaceAll(text, a[1].GetText(), a[2].GetText())
}

func splitPart(text string, a []value.Value) string {
	separator, position := a[1].GetText(), a[2].GetInteger()
	switch {
	case position == 0:
		panic(value.Errorf(value.InvalidParameterValue, "field position must not be zero"))
	case separator == "" && max(position, -position) == 1:
		return text
	case separator == "":
		return ""
	case position < 0:
		position += int64(strings.Count(text, separator)) + 2
	}
	for part := range strings.SplitSeq(text, separator) {
		if position--; position == 0 {
			return part
		}
	}
	return ""
}
