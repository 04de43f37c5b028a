package sql

import (
	"regexp"
	"slices"
	"strings"

	"github.com/multigres/multigres/go/common/parser"
)

var (
	plainNamePattern = regexp.MustCompile(`^[a-z_][a-z0-9_]*$`)
	// namePartPattern matches a quoted or a plain name, and the dot or the end after it.
	namePartPattern = regexp.MustCompile(`^\s*(?:"((?:[^"]|"")+)"|([a-zA-Z_[:^ascii:]][\w$[:^ascii:]]*))\s*(\.|$)`)
)

// QuoteName returns name as a statement must write it.
func QuoteName(name string) string {
	if keyword := parser.LookupKeyword(name); plainNamePattern.MatchString(name) && (keyword == nil || keyword.Category == parser.UnreservedKeyword) {
		return name
	}
	return `"` + strings.ReplaceAll(name, `"`, `""`) + `"`
}

// SplitName returns the parts of a qualified name, or nil if it is invalid or has more than maxDepth parts.
func SplitName(text string) (parts []string) {
	for match := namePartPattern.FindStringSubmatch(text); match != nil && len(parts) < maxDepth; match = namePartPattern.FindStringSubmatch(text) {
		plain := []byte(match[2])
		for index, letter := range plain {
			if letter >= 'A' && letter <= 'Z' {
				plain[index] += 'a' - 'A'
			}
		}
		if parts, text = append(parts, strings.ReplaceAll(match[1], `""`, `"`)+string(plain)), text[len(match[0]):]; match[3] == "" {
			return parts
		}
	}
	return nil
}

// ListKeywords returns the parser's keywords.
func ListKeywords() []string { return parser.GetKeywordNames() }

// ListSettingNames returns the names that SHOW accepts.
func ListSettingNames() (names []string) {
	for _, known := range knownSettings {
		names = append(names, known.name)
	}
	slices.Sort(names)
	return names
}
