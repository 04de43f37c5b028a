package reproductions_test

import (
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// findBugIDs returns the sorted, distinct values of the first group of pattern in the files at paths.
func findBugIDs(t *testing.T, pattern string, paths ...string) []string {
	bugIDs, expression := map[string]bool{}, regexp.MustCompile(pattern)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, match := range expression.FindAllStringSubmatch(string(content), -1) {
			bugIDs[match[1]] = true
		}
	}
	return slices.Sorted(maps.Keys(bugIDs))
}

func TestJournalReadmeAndListNameTheSameOpenBugs(t *testing.T) {
	const readmePath = "../../../README.md"
	entryPaths, err := filepath.Glob("../../../journal/bug-*.md")
	require.NoError(t, err)
	openIDs := findBugIDs(t, `\A# (\w+):(?s:.*)\nStatus: open`, entryPaths...)
	require.NotEmpty(t, openIDs)
	unfixableIDs := findBugIDs(t, `\A# (\w+):(?s:.*)\nStatus: unfixable`, entryPaths...)
	require.Equal(t, slices.Sorted(slices.Values(slices.Concat(openIDs, unfixableIDs))), findBugIDs(t, `(?m)^([A-Z]\d+) `, "open-bugs.txt"), "open-bugs.txt")
	require.Equal(t, unfixableIDs, findBugIDs(t, `(?m)^([A-Z]\d+) .* unfixable$`, "open-bugs.txt"), "the marks of open-bugs.txt")
	require.Equal(t, openIDs, findBugIDs(t, `(?m)^\| .* \| \[([A-Z]\d+)\]\(\S+\) \|$`, readmePath), "the table of known issues")
	require.Equal(t, findBugIDs(t, `\A# (\w+):(?s:.*)\nStatus: not reproduced`, entryPaths...),
		findBugIDs(t, `(?m)^- .* \(\[([A-Z]\d+)\]\(\S+\)\)\.$`, readmePath), "the list of suspected bugs")
}
