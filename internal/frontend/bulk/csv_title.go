package bulk

import (
	"bytes"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// fieldKind is the type that the text of a field suggests.
type fieldKind int

const (
	kindMissing fieldKind = iota
	kindText
	kindDate
	kindYear
	kindNumber
)

// maxYearStep bounds the difference between the years that name adjacent columns.
const maxYearStep = 10

var (
	missingFieldPattern = regexp.MustCompile(`(?i)^([-–—.…:?]*|#?n[/.]?a\.?|<na>|na[nt]|-?inf|null|none|\\N|#[a-z/0]+[!?])$`)
	dateFieldPattern    = regexp.MustCompile(`^\d+([-/:]\d|\.\d\d?\.\d\d)`)
	yearFieldPattern    = regexp.MustCompile(`^(19|20)\d\d$`)
	numberFieldPattern  = regexp.MustCompile(`^[-+(\p{Sc}]*[\d.,'\p{Zs}]*\d([eE][-+]?\d+)?[.)%\p{Sc}\p{Zs}]*$`)
	// numberPrefixPattern also matches postal codes and telephone numbers.
	numberPrefixPattern = regexp.MustCompile(`^[-+(\p{Sc}]*\d`)
)

// sampledLine is a record with the kind of each field, up to the last nonempty one.
type sampledLine struct {
	csvHeader
	kinds []fieldKind
}

func (o *ImportOptions) classifyField(text string) fieldKind {
	switch {
	case missingFieldPattern.MatchString(text) || slices.Contains(o.NullTexts, text):
		return kindMissing
	case dateFieldPattern.MatchString(text):
		return kindDate
	case yearFieldPattern.MatchString(text):
		return kindYear
	case numberFieldPattern.MatchString(text):
		return kindNumber
	default:
		return kindText
	}
}

func (l *sampledLine) getKind(index int) fieldKind {
	if index >= len(l.kinds) {
		return kindMissing
	}
	return l.kinds[index]
}

// listLaterLines returns the first nonempty records below h that have no more fields than h.
func (h *csvHeader) listLaterLines(sample []byte, options *ImportOptions) (lines []sampledLine) {
	parser := newCSVParser(newRecordInput(bytes.NewReader(sample), sample), h.delimiter)
	for range maxPreambleCount {
		record, err := parser.Read()
		if err != nil {
			continue
		}
		later := sampledLine{csvHeader: csvHeader{names: parseNames(record)}}
		later.line, _ = parser.FieldPos(0)
		if later.line > h.line && len(later.names) > 0 && len(later.names) <= h.fieldCount {
			for _, name := range later.names {
				later.kinds = append(later.kinds, options.classifyField(name))
			}
			lines = append(lines, later)
		}
	}
	return lines
}

// findLaterHeaderLine returns 0, or a line that may be the header, with h as a title. That line fills more
// fields than h, or declares a key, or h repeats one text, as merged cells do, or begins with a label such as "Exported:".
func (h *csvHeader) findLaterHeaderLine(sample []byte, options *ImportOptions) int {
	lines := h.listLaterLines(sample, options)
	maxNameCount := countNames(h.names)
	hasTitleForm := strings.HasSuffix(h.names[0], ":") || len(slices.Compact(slices.Clone(h.names))) == 1
	for index, later := range lines {
		rows, hasKey := lines[index+1:], findDefaultKeyColumn(later.names) >= 0
		fillsMoreFields := countNames(later.names) > maxNameCount
		// An unnamed first column is common as an index, so it needs more evidence.
		fillsUnnamedColumn := fillsMoreFields && (h.names[0] != "" || len(later.names) > len(h.names))
		switch {
		case len(rows) > 0 && later.getKind(0) == kindDate && rows[0].getKind(0) == kindDate: // Its key is a date.
		case len(rows) > 0 && index > 0 && later.isRowBetween(&lines[index-1], &rows[0]):
		case fillsUnnamedColumn && maxNameCount == countNames(h.names) && !later.hasNumber(),
			(fillsMoreFields || hasKey || hasTitleForm) && later.namesColumnOf(rows, fillsUnnamedColumn),
			hasKey && len(rows) > 0 && later.namesColumnOf(rows[:1], false):
			return later.line
		}
		maxNameCount = max(maxNameCount, countNames(later.names))
	}
	return 0
}

// isRowBetween reports whether l continues a column of numbers or dates of the adjacent lines. If l is
// wider than those, it needs their kind. Two fields are no evidence, as a title has pairs of label and value.
func (l *sampledLine) isRowBetween(previous, next *sampledLine) bool {
	if len(l.names) <= 2 || countNames(previous.names) != countNames(next.names) {
		return false
	}
	for index, name := range l.names {
		kind := next.getKind(index)
		if kind != kindMissing && kind != kindText && kind == previous.getKind(index) &&
			(l.kinds[index] == kind || countNames(l.names) <= countNames(next.names) && numberPrefixPattern.MatchString(name)) {
			return true
		}
	}
	return false
}

// namesColumnOf reports whether l has no number except years, and differs in kind from a column of
// numbers or dates in rows. Unless acceptsSingleYear is set, a year counts only before a close one.
func (l *sampledLine) namesColumnOf(rows []sampledLine, acceptsSingleYear bool) bool {
	if slices.Contains(l.kinds, kindNumber) {
		return false
	}
	for index, kind := range l.kinds {
		if kind == kindMissing || (kind == kindYear && !acceptsSingleYear && !l.hasYearPair(index)) {
			continue
		}
		sameKindCount, otherKindCount := 0, 0
		for _, row := range rows {
			if rowKind := row.getKind(index); rowKind == kind {
				sameKindCount++
			} else if rowKind != kindMissing && rowKind != kindText {
				otherKindCount++
			}
		}
		if otherKindCount > 4*sameKindCount { // A footer or a repeated header may have the kind of l.
			return true
		}
	}
	return false
}

// hasYearPair reports whether the year at index precedes another one within maxYearStep.
func (l *sampledLine) hasYearPair(index int) bool {
	if l.getKind(index+1) != kindYear {
		return false
	}
	year, _ := strconv.Atoi(l.names[index]) // Both match yearFieldPattern.
	nextYear, _ := strconv.Atoi(l.names[index+1])
	return year != nextYear && max(year-nextYear, nextYear-year) <= maxYearStep
}
